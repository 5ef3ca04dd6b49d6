#!/usr/bin/env python3
"""Times a shrink from 15 members to 9, with 4 million JSON payment records.

With --control the values are random, and of the same sizes. Run it with `regressions/run`, and with TMPDIR on a disk.
"""

import multiprocessing
import string

from harness import *

LOTS, IN_A_LOT = int(os.environ.get("LOTS", 4000)), 1000


def payment(draw: random.Random) -> bytes:
    letters = "".join(draw.choices(string.ascii_letters + string.digits, k=38))
    record = {
        "id": f"pay_{letters[:24]}",
        "amount": draw.randrange(500_000),
        "currency": draw.choice(["usd", "eur", "jpy"]),
        "customer": f"cus_{letters[24:]}",
        "status": draw.choice(["succeeded", "pending", "failed"]),
        "created": 1_790_000_000 + draw.randrange(10_000_000),
        "card": {
            "brand": draw.choice(["visa", "mastercard", "amex"]),
            "last4": f"{draw.randrange(10_000):04}",
            "exp_month": draw.randrange(1, 13),
            "country": draw.choice(["US", "DE", "JP"]),
        },
        "description": f"Order {draw.randrange(100_000_000)}",
    }
    return json.dumps(record, separators=(",", ":")).encode()


def rows(kind: str, lot: int) -> dict[str, bytes]:
    draw = random.Random(lot)
    records = {f"payment:{lot * IN_A_LOT + n}": payment(draw) for n in range(IN_A_LOT)}
    return records if kind == "records" else {key: draw.randbytes(len(value)) for key, value in records.items()}


def write(url: str, kind: str, lots: range) -> None:
    client = Client(url, 30)
    for lot in lots:
        commands = [("SET", *row) for row in rows(kind, lot).items()]
        assert set(client.insist(commands, time.monotonic() + 60)) == {"OK"}


kind = "random" if "--control" in sys.argv else "records"
with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15)
    url = lab.json("endpoint", "db")["url"]
    with multiprocessing.get_context("fork").Pool(16) as pool:
        pool.starmap(write, [(url, kind, range(first, LOTS, 16)) for first in range(16)])
        pool.close()
        pool.join()
    time.sleep(10)
    began = time.monotonic()
    lab.ebb("scale", "db", "--members", 9)
    moved = lab.json("wait", "db")["drain"]["bytesMoved"]
    lab.figure = f"{kind}: {moved / 1e6:.0f} MB in {time.monotonic() - began:.2f} s"
    sample = rows(kind, LOTS // 2)
    found = Client(url, 30).insist([("GET", key) for key in sample], time.monotonic() + 60)
    lab.expect(found == list(sample.values()), "a sample reads back")
