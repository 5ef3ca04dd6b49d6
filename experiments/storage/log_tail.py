#!/usr/bin/env python3
"""Compares four places for a log's unfinished block. See journal/log-never-rewrites.md.

Usage: log_tail.py FOLDER. Each of several processes writes frames over zeros, with one sync for each.
"""

import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Any

BLOCK, LOGS, SYNCS = 4096, 16, 400
# For each frame, the runs of blocks that its sync writes: the first, and how many.
Writes = Iterator[list[tuple[int, int]]]
Layout = Callable[[list[int]], Writes]


def blocks(length: int) -> int:
    return -(-length // BLOCK)


def in_place(frames: list[int]) -> Writes:
    end = 0
    for frame in frames:
        yield [(end // BLOCK, blocks(end % BLOCK + frame))]
        end += frame


def padded(frames: list[int]) -> Writes:
    fresh = 0
    for frame in frames:
        yield [(fresh, blocks(frame))]
        fresh += blocks(frame)


def fixed_slots(frames: list[int]) -> Writes:
    end = 2 * BLOCK
    for turn, frame in enumerate(frames):
        full = (end % BLOCK + frame) // BLOCK
        yield [(turn % 2, 1)] + [(end // BLOCK, full)] * bool(full)
        end += frame


def neighbours(frames: list[int]) -> Writes:
    fresh, used, is_ahead = 0, 0, False
    for frame in frames:
        if is_ahead and used + frame <= BLOCK:
            first, used, is_ahead = fresh - 2, used + frame, False
        elif used and used + 2 * frame <= BLOCK:
            first, used, is_ahead = fresh, used + frame, True
        else:
            first, used, is_ahead = fresh, frame, False
        fresh = first + blocks(used)
        yield [(first, blocks(used))]


def run(layout: Layout, mean: int, seed: int) -> tuple[float, int, int, int]:
    draw = random.Random(seed)
    writes = list(
        layout([draw.randint(mean // 2, mean * 3 // 2) for _ in range(SYNCS)])
    )
    runs = [one for sync in writes for one in sync]
    length = max(first + count for first, count in runs)
    with tempfile.TemporaryFile(dir=sys.argv[1]) as file:
        for block in range(0, length, 4):
            os.pwrite(file.fileno(), bytes(4 * BLOCK), block * BLOCK)
        os.fsync(file)
        began = time.monotonic()
        for sync in writes:
            for first, count in sync:
                os.pwrite(file.fileno(), b"x" * (count * BLOCK), first * BLOCK)
            os.fdatasync(file)
        return (
            time.monotonic() - began,
            len(runs),
            sum(count for _, count in runs) * BLOCK,
            length * BLOCK,
        )


if __name__ == "__main__":
    with multiprocessing.Pool(LOGS) as pool:
        for mean in 400, 1500, 5000, 50000:
            rounds: dict[Any, list[list[float]]] = {
                layout: [] for layout in (in_place, padded, fixed_slots, neighbours)
            }
            for _ in range(5):
                for layout, results in rounds.items():
                    each = pool.starmap(
                        run, [(layout, mean, seed) for seed in range(LOGS)], 1
                    )
                    results.append(
                        [sum(column) / LOGS / SYNCS for column in zip(*each)]
                    )
            for layout, results in rounds.items():
                times = sorted(round(result[0] * 1e6) for result in results)
                requests, written, room = results[0][1:]
                print(
                    f"{mean} B {layout.__name__}: {times} us, {requests:.2f} runs, {written:.0f} B, {room:.0f} B of file"
                )
