"""Clients that list every key, slowly enough for shards to move meanwhile."""

import random
import time

from record import Record, now
from resp import Address, Error, Pinned, Proxied, Router
from workers import Workers

RECONNECTS = 20


def page(
    router: Router, address: Address, cursor: bytes, count: bytes
) -> tuple[bytes, list[bytes]]:
    """A cursor is sent again after a closed connection, as stock clients do."""
    for _ in range(RECONNECTS):
        try:
            reply = router.connection_to(address).call(
                [b"SCAN", cursor, b"COUNT", count]
            )
        except OSError:
            if broken := router.connections.pop(address, None):
                broken.close()
            time.sleep(0.1)
            continue
        if isinstance(reply, Error):
            raise ConnectionError(reply.text)
        return reply[0], reply[1]
    raise ConnectionError(f"{address} stayed away")


def scan(
    router: Router,
    count: bytes,
    where: str,
    record: Record,
    old_map: list[Address] | None = None,
) -> bool:
    """Takes a page from each address in turn, as redis-py does."""
    start, keys, error = now(), [], None
    try:
        cursors = dict.fromkeys(old_map or router.addresses(), b"0")
        if not cursors:
            raise ConnectionError("there is no map")
        while cursors:
            for address, cursor in list(cursors.items()):
                cursors[address], found = page(router, address, cursor, count)
                keys += [key.decode("latin-1") for key in found]
                if cursors[address] == b"0":
                    del cursors[address]
                time.sleep(0 if old_map else 0.015)
    except OSError as failure:
        error = str(failure) or "failed"
    record.add("scan", where=where, start=start, keys=keys, error=error)
    router.reset()
    return not error


def scan_with_map(url: str, addresses: list[Address], record: Record) -> None:
    """On new connections. A scan may fail, so it has three tries to get to its end."""
    ended = any(
        scan(Router(url, 15), b"1000", "old map", record, addresses) for _ in range(3)
    )
    record.add("sweep", phase="old map", asked=1, unanswered=[] if ended else ["SCAN"])


class Scanners(Workers):
    def __init__(self, url: str, record: Record, seed: int) -> None:
        self.record, self.seed = record, seed
        routers = {
            "endpoint": Pinned(url, 15),
            "proxy": Proxied(url),
            "members": Router(url, 15),
        }
        super().__init__(self.work, routers.items())

    def work(self, where: str, router: Router) -> None:
        rng = random.Random(f"{self.seed}/scan/{where}")
        while not self.stopping.wait(0.2):
            scan(router, rng.choice([b"20", b"100", b"1000"]), where, self.record)
