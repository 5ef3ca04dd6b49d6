"""Programs that each keep one stock client at work. They take URL NAME WAYS SEED SCANNED, and print lines of JSON.

They begin no call while the file $REST exists. redis-rs's needs `cargo build --example busy_client`, in the profile of $EBB_BIN.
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
# The same libraries, where a gateway can't tell them or send them a notice.
VARIANTS = {
    **{
        f"{kind}/nameless": [*PROGRAMS[kind][:2], f"{PROGRAMS[kind][2]}/nameless"]
        for kind in ["redis-py", "asyncio", "ioredis", "node-redis"]
    },
    **{f"{kind}/resp2": [*PROGRAMS[kind][:2], f"{PROGRAMS[kind][2]}/resp2"] for kind in ["redis-py", "node-redis"]},
    "ioredis-5": ["node", HERE / "clients/node.js", "ioredis-5"],
}
