"""Shared by the scenarios about one request that holds a member up: a small cluster, and a client with other keys."""

from harness import *

# The manual's worst case is 0.5 s. The rest is room for a crowded machine.
MOST_WAIT = 1.5


def small_cluster(lab, **spec):
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**{"members": 3, "coordinators": 3, "shards": 4, **spec})


def connect(lab, timeout=90, password=None):
    """As `proxy`, which is never redirected."""
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), password or url.password, timeout)
    assert link.call("AUTH", "proxy", password or url.password) == link.call("CLIENT", "NO-TIMEOUT", "ON") == "OK"
    return link


def transaction(link, commands):
    """The reply to EXEC."""
    commands = [("MULTI",), *commands, ("EXEC",)]
    for at in range(0, len(commands), 1000):
        link.send(lot := commands[at : at + 1000])
        replies = [link.read() for _ in lot]
    return replies[-1]


class Bystander(threading.Thread):
    """Writes keys of its own, which are in every shard, and notes its longest wait."""

    def __init__(self, lab):
        super().__init__(daemon=True)
        self.link, self.stop, self.longest, self.errors = connect(lab), threading.Event(), 0.0, 0
        self.start()

    def run(self):
        while not self.stop.wait(0.01):
            began = time.monotonic()
            self.errors += self.link.call("SET", f"bystander:{random.randrange(100)}", 1) != "OK"
            self.longest = max(self.longest, time.monotonic() - began)


def judge(lab, request):
    """Makes the request, and expects that neither it nor anybody else waits long."""
    bystander, began = Bystander(lab), time.monotonic()
    reply = request()
    took = time.monotonic() - began
    bystander.stop.set()
    bystander.join()
    lab.say(f"after {took:.1f} s: {str(reply)[:150]}")
    troubles = [
        line for line in lab.ebb("events", "db").stdout.splitlines() if "reads only" in line or "is down" in line
    ]
    lab.figure = (
        f"the request took {took:.1f} s, another client waited {bystander.longest:.1f} s and got {bystander.errors} errors, "
        f"and {len(troubles)} events tell of an outage"
    )
    lab.expect(not str(reply).startswith("UNCERTAIN"), "the request gets its reply, or the error of a limit")
    lab.expect(bystander.longest < MOST_WAIT and not bystander.errors, "a client with other keys is served meanwhile")
