#!/usr/bin/env python3
"""How small, and how quickly, LZ4 and Zstandard make blocks of rows. Needs `pip install lz4 zstandard`."""

import json
import random
import string
import time
from collections.abc import Callable

import lz4.block  # type: ignore[import-not-found]
import zstandard  # type: ignore[import-not-found]

rng = random.Random(1)


def token(prefix: str, length: int) -> str:
    return prefix + "".join(rng.choices(string.ascii_letters + string.digits, k=length))


def payment() -> bytes:
    record = {
        "id": token("pay_", 24),
        "amount": rng.randrange(100, 500_000),
        "currency": rng.choice(["usd", "eur", "gbp", "jpy"]),
        "customer": token("cus_", 14),
        "status": rng.choice(["succeeded", "pending", "failed", "refunded"]),
        "created": 1_790_000_000 + rng.randrange(10**7),
        "card": {
            "brand": rng.choice(["visa", "mastercard", "amex"]),
            "last4": f"{rng.randrange(10_000):04}",
            "exp_month": rng.randrange(1, 13),
            "exp_year": rng.randrange(2027, 2033),
            "country": rng.choice(["US", "DE", "GB", "JP", "FR"]),
        },
        "description": f"Order {rng.randrange(10**8)}",
        "captured": rng.random() < 0.9,
    }
    return json.dumps(record, separators=(",", ":")).encode()


def block_of(value: Callable[[], bytes], size: int) -> bytes:
    block = b""
    while len(block) < size:
        block += rng.randbytes(6) + b"key:%d" % rng.randrange(10**8) + value()
    return block


codecs = {"lz4": (lz4.block.compress, lz4.block.decompress)}
for level in -1, 1:
    codecs[f"zstd {level}"] = (
        zstandard.ZstdCompressor(level).compress,
        zstandard.ZstdDecompressor().decompress,
    )
for kind, value in ("payments", payment), ("random", lambda: rng.randbytes(256)):
    for size in 4096, 8192, 16384:
        blocks = [block_of(value, size) for _ in range((8 << 20) // size)]
        for name, (compress, decompress) in codecs.items():
            began = time.process_time()
            packed = list(map(compress, blocks))
            middle = time.process_time()
            total = sum(len(decompress(block)) for block in packed)
            write, read = (
                1e6 * it / len(blocks)
                for it in (middle - began, time.process_time() - middle)
            )
            print(
                f"{kind} {size} {name}: {sum(map(len, packed)) / total:.3f}, {write:.1f} and {read:.1f} us a block"
            )
