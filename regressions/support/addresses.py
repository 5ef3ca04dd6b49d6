"""Clients at loopback addresses of their own."""

import contextlib
import socket
import threading
import time
from collections.abc import Iterator

from harness import Client, Link

Node = tuple[str, int]


class LinkFrom(Link):
    def __init__(self, source: str, node: Node, url: str, timeout: float = 10) -> None:
        self.socket = socket.create_connection(node, timeout, (source, 0))
        self.file = self.socket.makefile("rb")
        self.login = self.call("AUTH", Client(url).password)


def gateway_of(source: str, url: str, asked: Node | None = None) -> Node:
    """The one that the endpoint shows that address, or else the node that is asked."""
    link = LinkFrom(source, asked or Client(url).seed, url)
    with contextlib.closing(link.socket):
        ip, port = link.call("CLUSTER", "SLOTS")[0][2][:2]
    return ip.decode(), port


def all_gateways(url: str) -> list[Node]:
    seed = Client(url)
    listed = (it.decode().rpartition(":") for it in seed.link(seed.seed).call("CLUSTER", "GATEWAYS"))
    return [(ip, int(port)) for ip, _, port in listed]


@contextlib.contextmanager
def flood(source: str, node: Node, url: str, reads_a_second: float) -> Iterator[None]:
    stop, link = threading.Event(), LinkFrom(source, node, url)

    def read() -> None:
        began, sent = time.monotonic(), 0
        while not stop.wait(0.01):
            due = min(int((time.monotonic() - began) * reads_a_second) - sent, 10_000)
            link.socket.sendall(b"*2\r\n$3\r\nGET\r\n$5\r\nflood\r\n" * due)
            for _ in range(due):
                link.file.readline()
            sent += due

    (thread := threading.Thread(target=read, daemon=True)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        link.socket.close()
