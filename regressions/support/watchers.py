"""Shared by the scenarios in which a library's connections come and go around its watches."""

import socket
import struct

from harness import Client, Lab, Link


class Watchers:
    def __init__(self, lab: Lab) -> None:
        lab.ebb("up", "--hosts", "a=1,b=1,c=1")
        lab.create(members=3, coordinators=3)
        self.client = Client(lab.json("endpoint", "db")["url"], 10)
        self.address = self.client.seed

    def connect(self, *watched: str) -> Link:
        link = Link(self.address, self.client.password, 10)
        link.call("AUTH", "proxy", self.client.password)
        link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
        assert all(link.call("WATCH", key) == "OK" for key in watched)
        return link


def end(link: Link, by_reset: bool = False) -> None:
    link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", by_reset, 0))
    link.file.close()
    link.socket.close()


def runs(link: Link, *command: object) -> bool:
    """Sends it as a transaction, and closes the connection."""
    link.send([("MULTI",), command, ("EXEC",)])
    reply = [link.read() for _ in range(3)][-1]
    end(link)
    return isinstance(reply, list) and len(reply) == 1
