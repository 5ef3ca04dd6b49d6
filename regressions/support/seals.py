"""Times a gateway's seal. With --untimed the seal need only come before a client's or a shard's own patience could end."""

import datetime
import sys

LIMIT = 15 if "--untimed" in sys.argv else 5


def expect_seal(lab):
    """Goes by the events' times, so the request's reply and the script's own polls don't count."""

    def first(reason):
        times = (event["at"] for event in lab.json("events") if event["reason"] == reason)
        return next(map(datetime.datetime.fromisoformat, times), None)

    sealed = lab.until(lambda: first("GatewaySealed"), 40)
    assert sealed, "the gateway was never sealed"
    took = (sealed - first("Maintenance")).total_seconds()
    lab.figure = f"sealed in {took:.2f} s"
    lab.expect(took < LIMIT, f"it is sealed within {LIMIT} s")
