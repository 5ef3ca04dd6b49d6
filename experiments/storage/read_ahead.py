#!/usr/bin/env python3
"""Times a log's syncs beside a merge's reads of cold files: read_ahead.py FOLDER"""

import multiprocessing
import os
import statistics
import sys
import tempfile
import time

FILES, FILE_BYTES, BYTES_A_SECOND = 7, 64 << 20, 150e6


def merge(folder: str, mode: str) -> None:
    """Reads all the files in step, as a merge of runs with hashed keys does."""
    files = [os.open(f"{folder}/{name}", os.O_RDONLY) for name in range(FILES)]
    for file in files:
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        if mode == "small reads":
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
    piece = bytearray(256 << 10 if mode == "small reads" else 32 << 10)
    began, read = time.time(), 0
    while read < FILES * FILE_BYTES:
        for file in files:
            read += len(piece) if mode == "no reads" else os.readv(file, [piece])
        if (early := began + read / BYTES_A_SECOND - time.time()) > 0.002:
            time.sleep(early)


def main(folder: str) -> None:
    for name in [*range(FILES), "log"]:
        with open(f"{folder}/{name}", "wb") as file:
            file.write(os.urandom(FILE_BYTES))
            os.fsync(file.fileno())
    log = os.open(f"{folder}/log", os.O_RDWR)
    os.posix_fadvise(log, 0, 0, os.POSIX_FADV_DONTNEED)
    for mode in ["no reads", "read-ahead", "small reads"] * 3:
        reader = multiprocessing.Process(target=merge, args=(folder, mode))
        reader.start()
        syncs: list[float] = []
        while reader.is_alive():
            began = time.time()
            os.pwrite(log, bytes(4096), len(syncs) % 256 * 4096)
            os.fdatasync(log)
            syncs.append((time.time() - began) * 1000)
        slow = sum(sync for sync in syncs if sync > 15) / sum(syncs)
        print(
            f"{mode}: median {statistics.median(syncs):.2f} ms, longest {max(syncs):.0f} ms, "
            f"{slow:.0%} of the time in syncs over 15 ms"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        main(scratch)
