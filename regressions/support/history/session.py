"""A client that never resends, so that each attempt is one event."""

import contextlib
import socket
import time

from harness import Link, Refusal

from .record import now

LOOPBACK = "127.0.0.1"


class Connection(Link):
    def __init__(self, port, user, password, tls=None, timeout=40):
        opened = now()
        self.socket = socket.create_connection((LOOPBACK, port), 10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=LOOPBACK)
        self.port, self.file = port, self.socket.makefile("rb")
        self.sender = {"port": port, "user": user, "has_tls": bool(tls), "opened": opened}
        self.login = self.call("AUTH", user, password)
        self.socket.settimeout(timeout)

    def exchange(self, commands):
        """Sends one pipeline. Returns the fields of an event for each command."""
        start, got = now(), []
        try:
            self.send(commands)
            while len(got) < len(commands):
                got.append((text(self.read()), now()))
        except OSError as error:
            word = "TIMEOUT" if isinstance(error, TimeoutError) else "CLOSED"
            got += [(Refusal(f"{word} {error}"), now())] * (len(commands) - len(got))
        return [{"start": start, "end": end, **self.sender, "reply": it, "outcome": outcome(it)} for it, end in got]


def text(reply):
    if isinstance(reply, list):
        return [text(it) for it in reply]
    return reply.decode("latin-1") if isinstance(reply, bytes) else reply


def outcome(reply):
    """By the table of errors in docs/clients.md."""
    if not isinstance(reply, Refusal):
        return "ok"
    if reply.startswith(("CLOSED", "TIMEOUT")):
        return "unanswered"
    return "uncertain" if reply.startswith("UNCERTAIN") and not reply.startswith("UNCERTAIN not run") else "refused"


def port_of(address):
    return int(address.rpartition(":")[2])


class Session:
    """Stays at one of `ports()` until it is redirected or cut off."""

    def __init__(self, ports, password, rng, user="proxy", tls=None, is_patient=True, timeout=40):
        self.ports, self.rng, self.login, self.is_patient = ports, rng, (user, password, tls, timeout), is_patient
        self.connection = self.redirected = None

    def connect(self):
        deadline = now() + 150
        while now() < deadline:
            port, self.redirected = self.redirected or self.rng.choice(self.ports()), None
            with contextlib.suppress(OSError):
                connection = Connection(port, *self.login)
                if connection.login == "OK":
                    if self.is_patient:
                        connection.call("CLIENT", "NO-TIMEOUT", "ON")
                    return connection
            time.sleep(0.1)
        raise RuntimeError("no port took a login for 150 s")

    def exchange(self, *commands):
        self.connection = self.connection or self.connect()
        results = self.connection.exchange(commands)
        for result in results:
            if result["outcome"] == "unanswered":
                self.connection = None
            elif result["outcome"] == "refused" and result["reply"].startswith(("MOVED", "ASK")):
                self.connection, self.redirected = None, port_of(result["reply"])
        return results

    def insist(self, commands):
        """The replies to commands that are safe to resend."""
        replies, deadline = [], now() + 120
        while lot := commands[len(replies) : len(replies) + 500]:
            results = self.exchange(*lot)
            if not (errors := [it["reply"] for it in results if it["outcome"] != "ok"]):
                replies += [it["reply"] for it in results]
            elif now() > deadline:
                raise RuntimeError(f"still refused after 120 s: {errors[0]}")
            else:
                time.sleep(0.2)
        return replies

    def scan(self, pattern):
        """The keys, or None if the scan failed. Every gateway takes any cursor, so it changes gateways as it goes."""
        keys, cursor = [], "0"
        while True:
            (page,) = self.exchange(("SCAN", cursor, "MATCH", pattern, "COUNT", 1000))
            if page["outcome"] != "ok":
                return None
            cursor, found = page["reply"]
            keys += found
            if cursor == "0":
                return keys
            if self.rng.random() < 0.05:
                self.connection = None
