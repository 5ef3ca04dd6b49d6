"""Clients that list every key, over and over and slowly enough for shards to move meanwhile."""

import random

from record import Event, Record, now
from resp import Address, Error, Pinned, Proxied, Router
from workers import Workers

RECONNECTS = 20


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
            scan: Event = {"start": now(), "all_asked": 0, "keys": [], "error": None}
            try:
                self.scan(router, rng.choice([b"20", b"100", b"1000"]), scan)
            except OSError as failure:
                scan["error"] = str(failure) or "failed"
            self.record.add("scan", where=where, **scan)
            router.reset()

    def scan(self, router: Router, count: bytes, scan: Event) -> None:
        """Takes a page from each address in turn, as redis-py does."""
        cursors = dict.fromkeys(router.addresses(), b"0")
        if not cursors:
            raise ConnectionError("there is no map")
        while cursors:
            for address, cursor in list(cursors.items()):
                cursors[address], page = self.page(router, address, cursor, count)
                scan["keys"] += [key.decode("latin-1") for key in page]
                if cursors[address] == b"0":
                    del cursors[address]
                self.stopping.wait(0.015)
            scan["all_asked"] = scan["all_asked"] or now()

    def page(
        self, router: Router, address: Address, cursor: bytes, count: bytes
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
                self.stopping.wait(0.1)
                continue
            if isinstance(reply, Error):
                raise ConnectionError(reply.text)
            return reply[0], reply[1]
        raise ConnectionError(f"{address} stayed away")
