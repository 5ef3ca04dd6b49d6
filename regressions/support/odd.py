"""Two ways to change a value on one member: in its memory, which it notices, and beneath all its checks."""

import ctypes
import os
import pathlib
import re
import signal
import struct
import zlib

# Debian's `apt` and `rsync` both bring it.
XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits_withSeed.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
XXHASH.XXH3_64bits_withSeed.restype = ctypes.c_uint64
# See crates/files/src/log/frame.rs.
MAGIC, FIELDS, HEADER_BYTES = b"\xebBL\x02", struct.Struct("<4sIQQI"), 36


def xxh3(data: bytes, seed: int = 0) -> int:
    return XXHASH.XXH3_64bits_withSeed(bytes(data), len(data), seed)


def changed(value: bytes, digit: bytes) -> bytes:
    """The value with another digit, fourth from its end."""
    return value[:-4] + digit + value[-3:]


def flip_in_memory(lab, member: str, value: bytes) -> None:
    """Changes every copy of the value in the member's process."""
    pid = lab.get("pods")[member]["pid"]
    os.kill(pid, signal.SIGSTOP)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, rights, *_, inode = line.split()[:5]
            start, end = (int(it, 16) for it in span.split("-"))
            for at in range(start, end if (rights, inode) == ("rw-p", "0") else start, 1 << 24):
                chunk = os.pread(memory.fileno(), min(end - at, (1 << 24) + len(value)), at)
                for found in re.finditer(re.escape(value), chunk):
                    os.pwrite(memory.fileno(), changed(value, b"9"), at + found.start())
    os.kill(pid, signal.SIGCONT)


def make_odd(lab, member: str, value: bytes, digit: bytes = b"9") -> None:
    """Changes the value in the member's log, under sound checksums as a bug might, and has it start again from there."""
    pid = lab.get("pods")[member]["pid"]
    data = pathlib.Path(lab.get("volumes")[member]["path"]) / "data"
    os.kill(pid, signal.SIGSTOP)
    files = [*data.glob("*.log"), *data.glob("*.mirror")]
    assert sum(rewrite_frames(path, value, changed(value, digit)) for path in files), "its log lacks the value"
    os.kill(pid, signal.SIGKILL)
    is_back = lambda: lab.get("pods")[member]["pid"] not in (None, pid) and lab.members()[member]["up"]
    assert lab.until(is_back, 30), f"{member} did not start again"


def rewrite_frames(path: pathlib.Path, old: bytes, new: bytes) -> int:
    """Returns how many frames had the old bytes."""
    content, count = path.read_bytes(), 0
    salt = xxh3(struct.pack("<Q", int(path.stem, 16)), first_disk_id(path.parent))
    with path.open("r+b") as file:
        for start in (found.start() for found in re.finditer(re.escape(MAGIC), content)):
            _, length, number, checksum, _ = FIELDS.unpack_from(content, start)
            payload = content[start + HEADER_BYTES : start + HEADER_BYTES + length]
            if old in payload and xxh3(payload) == checksum:
                payload, count = payload.replace(old, new), count + 1
                fields = FIELDS.pack(MAGIC, length, number, xxh3(payload), zlib.crc32(payload))
                os.pwrite(file.fileno(), fields + struct.pack("<Q", xxh3(fields, salt)) + payload, start)
    return count


def first_disk_id(data: pathlib.Path) -> int:
    """The identity's last varint, after a block's header of 16 bytes."""
    *_, varint = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", (data / "identity").read_bytes()[16:])
    return sum((byte & 0x7F) << 7 * place for place, byte in enumerate(varint))
