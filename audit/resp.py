"""A Redis Cluster client that never resends, so that each attempt is one operation."""

import binascii
import socket
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlparse

from record import now

SLOTS = 16384
Address = tuple[str, int]
Command = list[bytes]


@dataclass
class Error:
    text: str

    @property
    def code(self) -> str:
        return self.text.split(" ")[0]


def slot_of(tag: str) -> int:
    return binascii.crc_hqx(tag.encode(), 0) % SLOTS


class Connection:
    def __init__(self, address: Address, login: Command, timeout: float) -> None:
        self.opened = now()
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        if login and self.call([b"AUTH", *login]) != b"OK":
            raise ConnectionError("the password was refused")

    def send(self, commands: list[Command]) -> None:
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            parts += [b"$%d\r\n%b\r\n" % (len(word), word) for word in command]
        self.socket.sendall(b"".join(parts))

    def read(self) -> Any:
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest
        if kind == b"-":
            return Error(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if kind not in (b"$", b"*"):
            return Error(f"MALFORMED {line[:80]!r}")
        size = int(rest)
        if size < 0:
            return None
        if kind == b"*":
            return [self.read() for _ in range(size)]
        body = self.reader.read(size + 2)
        if len(body) < size + 2:
            raise ConnectionError("closed")
        return body[:-2]

    def call(self, command: Command) -> Any:
        self.send([command])
        return self.read()

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


class Router:
    """One client's own map. It stays stale until that client is told otherwise."""

    def __init__(self, url: str, timeout: float, library: bytes = b"") -> None:
        parts, self.library = urlparse(url), library
        self.endpoint = (parts.hostname or "", parts.port or 0)
        self.login = [(parts.password or "").encode()]
        self.timeout = timeout
        self.ranges: list[tuple[int, int, Address]] = []
        self.connections: dict[Address, Connection] = {}

    def connection(self, slot: int) -> tuple[Address, Connection]:
        if not self.ranges:
            self.discover()
        for first, last, address in self.ranges:
            if first <= slot <= last:
                return address, self.connection_to(address)
        raise ConnectionError(f"nobody serves slot {slot}")

    def connection_to(self, address: Address) -> Connection:
        if address not in self.connections:
            self.connections[address] = self.open(address)
        return self.connections[address]

    def addresses(self) -> list[Address]:
        self.discover()
        return sorted({address for _, _, address in self.ranges})

    def gateways(self) -> list[Address]:
        """Those of every host, whereas a map has one."""
        front = Connection(self.endpoint, self.login, self.timeout)
        try:
            listed = front.call([b"CLUSTER", b"GATEWAYS"])
        finally:
            front.close()
        if not isinstance(listed, list):
            return []
        pairs = (address.decode().rsplit(":", 1) for address in listed)
        return [(host, int(port)) for host, port in pairs]

    def open(self, address: Address) -> Connection:
        if address[0].split(".")[:3] != self.endpoint[0].split(".")[:3]:
            raise ConnectionError(f"{address} is not on the story's own network")
        connection = Connection(address, self.login, self.timeout)
        # How long a gateway waits for a shard depends on it.
        if self.library:
            connection.call([b"CLIENT", b"SETINFO", b"LIB-NAME", self.library])
        else:
            connection.call([b"CLIENT", b"NO-TIMEOUT", b"ON"])
        return connection

    def discover(self) -> None:
        front = Connection(self.endpoint, self.login, 1.0)
        try:
            rows = front.call([b"CLUSTER", b"SLOTS"])
        finally:
            front.close()
        if isinstance(rows, list):
            self.ranges = [(r[0], r[1], (r[2][0].decode(), r[2][1])) for r in rows]

    def follow(self, moved: Error) -> None:
        _, slot, target = moved.text.split(" ")
        host, port = target.rsplit(":", 1)
        self.ranges = [
            (first, last, (host, int(port)) if first <= int(slot) <= last else address)
            for first, last, address in self.ranges
        ]

    def reset(self) -> None:
        for connection in self.connections.values():
            connection.close()
        self.connections, self.ranges = {}, []


class Pinned(Router):
    """Sends everything to one address, whatever it is told."""

    def __init__(
        self, url: str, timeout: float, address: Address | None = None
    ) -> None:
        super().__init__(url, timeout)
        self.address = address or self.endpoint

    def discover(self) -> None:
        self.ranges = [(0, SLOTS - 1, self.address)]

    def follow(self, moved: Error) -> None:
        pass


class Proxied(Pinned):
    """Logs in as `proxy`, at the endpoint or a host's gateway, with the timeout that the docs ask for."""

    def __init__(self, url: str, address: Address | None = None) -> None:
        super().__init__(url, 40.0, address)
        self.login = [b"proxy", *self.login]
