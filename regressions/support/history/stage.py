"""The installation under test, and the steps that scenes share."""

import contextlib
import json
import random
import ssl
import subprocess
import threading
import time
import urllib.parse

from backups import Image

from .gateways import PORTS, LocalGateway, certificate
from .record import now, value_of
from .session import Connection, Session, port_of

ZONES = "abcde"
HOSTS = [f"{zone}-{number}" for zone in ZONES for number in (1, 2)]
BASE = [f"base:{number}" for number in range(1500)]
LASTING = [f"lasting:{number}" for number in range(100)]


class Stage:
    def __init__(self, lab, record, seed, pretended=()):
        self.lab, self.record, self.rng, self.pretended = lab, record, random.Random(seed), pretended
        self.size, self.leavers, self.store = 10, [], f"file://{lab.home}/archive"
        self.disk = Image(lab, lab.home, mib=32768)
        lab.home.chmod(0o700)
        lab.ebb("up", "--hosts", ",".join(f"{zone}=2" for zone in ZONES))
        self.apply()
        lab.ebb("wait", "db", "--timeout", "90s")
        self.url = lab.json("endpoint", "db")["url"]
        self.password = urllib.parse.urlparse(self.url).password
        self.certificate = certificate(lab)
        self.tls = ssl.create_default_context(cadata=lab.ebb("ca").stdout + self.certificate[1])
        self.gateways = [LocalGateway(self, port) for port in PORTS]
        self.find_ports()
        writes = [("SET", key, value_of(key)) for key in BASE]
        self.session().insist(writes + [("SET", key, value_of(key), "EX", 7200) for key in LASTING])
        for key in BASE + LASTING:
            record.add("insert", key=key, start=0, end=now(), outcome="ok", reply="OK", port=0)

    def run(self, *words, **options):
        """Runs `ebb`. A pretended command only seems to succeed, which the checks must notice."""
        for flag in {*self.pretended} & {*words}:
            words = words[: words.index(flag)] + words[words.index(flag) + 2 :]
        line, start = " ".join(map(str, words)), now()
        if any(it in line + (options.get("stdin") or "") for it in self.pretended):
            return subprocess.CompletedProcess(words, 0, "", "")
        self.lab.say(f"ebb {line}")
        done = self.lab.ebb(*words, **options)
        self.record.add("command", line=line, start=start, end=now(), code=done.returncode, said=done.stderr[-500:])
        return done

    def apply(self, check=True, **more):
        spec = self.lab.spec(members=self.size, drainRate="1MiB", backup={"to": self.store, "every": "1m"}, **more)
        return self.run("apply", "--force", "-f", "-", "-o", "json", stdin=spec, check=check)

    def observe(self, promise, what, got, expected):
        self.record.add("observation", promise=promise, what=what, got=got, expected=expected, at=now())

    def find_ports(self):
        self.ports = [port_of(url) for url in self.lab.json("endpoint", "db", "--all")["urls"]]

    def gateway_of(self, host):
        served = self.lab.home / "hosts" / host / "gateway/served.json"
        return json.loads(served.read_text())["clusters"].get("db", {}).get("port")

    def members(self):
        return sorted(name for name, pod in self.lab.get("pods").items() if pod["cluster"] == "db")

    def session(self, is_local=False, **options):
        ports = lambda: PORTS if is_local else self.ports
        return Session(ports, self.password, random.Random(self.rng.random()), **options)

    def session_at(self, cluster):
        url = urllib.parse.urlparse(self.lab.json("endpoint", cluster)["url"])
        return Session(lambda: [url.port], url.password, random.Random(0))

    def logs_in(self, port, *login):
        with contextlib.suppress(OSError):
            return Connection(port, *login).login == "OK"
        return False

    def resize(self, size=None, *flags, **options):
        """Shrinks a large cluster, or grows a small one. Returns the reply."""
        size = size or self.rng.choice([5, 6, 7] if self.size > 7 else [9, 10])
        return self.follow(self.run("scale", "db", "--members", size, *flags, "-o", "json", **options), size)

    def follow(self, done, size):
        """Notes what an accepted request must lead to. Returns its reply."""
        self.size, reply = size, json.loads(done.stdout)
        self.leavers += [it["member"] for cluster in reply["clusters"] for it in cluster["leaving"]]
        return reply

    def grow(self):
        if self.size < 9:
            self.resize()
            self.settle()

    def settle(self):
        done = self.run("wait", "db", "--timeout", "120s", check=False)
        members = [pod for pod in self.lab.json("get", "pods") if pod["cluster"] == "db"]
        volumes = [volume for volume in self.lab.json("get", "volumes") if volume["cluster"] == "db"]
        got = [done.returncode, len(members), len(volumes)]
        self.observe("converges", "wait's exit code, pods and volumes", got, [0, self.size, self.size])
        if done.returncode:
            self.lab.show()
        stages = self.lab.stages()
        while self.leavers:
            since_cancel = " ".join(stages[member := self.leavers.pop()]).rpartition("cancelled")[2].split()
            self.record.add("removal", member=member, stages=since_cancel)
        self.find_ports()

    @contextlib.contextmanager
    def window(self, name, **fields):
        start = now()
        yield
        self.record.add("window", name=name, start=start, end=now(), **fields)

    @contextlib.contextmanager
    def sampling(self):
        """Meanwhile records the coordinators' zones."""
        ending = threading.Event()

        def sample():
            while not ending.wait(0.5):
                done = self.lab.ebb("status", "db", "-o", "json", check=False)
                status = json.loads(done.stdout) if done.returncode == 0 else {}
                if (status.get("shards") or {}).get("writable"):
                    zones = {it["name"]: it["zone"] for it in status["members"]}
                    if set(status["coordinators"]) <= set(zones):
                        self.record.add("seats", at=now(), zones=[zones[it] for it in status["coordinators"]])

        (thread := threading.Thread(target=sample, daemon=True)).start()
        try:
            yield
        finally:
            ending.set()
            thread.join()
