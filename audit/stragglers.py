"""Clients that each keep to one member's address, and never reload their map."""

import random

from load import READ_ALL, Client, Load
from resp import Pinned, Router
from workers import Workers


class Stragglers(Workers):
    def __init__(self, load: Load, groups: list[str]) -> None:
        self.record, self.groups = load.record, groups
        self.clients = [
            Client(
                f"straggler{next(load.serial)}",
                Pinned(load.url, 15, address),
                load.record,
            )
            for address in Router(load.url, 15).gateways()
        ]
        super().__init__(self.work, [(client,) for client in self.clients])

    def work(self, client: Client) -> None:
        rng = random.Random(client.name)
        while not self.stopping.wait(0.03):
            self.knock(client, rng.choice(self.groups), "a connection in a shrink")

    def knock(self, client: Client, group: str, through: str) -> None:
        ops = client.attempt(group, [[READ_ALL]], "straggle")
        error = ops[0].get("error") if ops else "CLOSED it took no connection"
        self.record.add(
            "knock", through=through, error=error, port=ops[0]["port"] if ops else None
        )

    def read_everything(self, through: str) -> None:
        for client in self.clients:
            for group in self.groups:
                self.knock(client, group, through)

    def hang_up(self) -> None:
        for client in self.clients:
            client.router.reset()
