"""Programs that each keep one stock client at work. They take URL NAME WAYS SEED SCANNED, and print lines of JSON.

redis-rs's needs `cargo build --example busy_client`, in the profile of $EBB_BIN.
"""

import pathlib
import sys

from harness import EBB

HERE = pathlib.Path(__file__).resolve().parent
PROGRAMS = {
    "redis-py": [sys.executable, HERE / "clients/python.py", "blocking"],
    "asyncio": [sys.executable, HERE / "clients/python.py", "asyncio"],
    "ioredis": ["node", HERE / "clients/node.js", "ioredis"],
    "node-redis": ["node", HERE / "clients/node.js", "redis"],
    "redis-rs": [pathlib.Path(EBB).parent / "examples/busy_client"],
    "valkey-glide": [sys.executable, HERE / "clients/python.py", "glide"],
}
