"""Shared by the scenarios: a throwaway home, a small cluster client, and checked load.

Needs $EBB_BIN. Homes go under $TMPDIR. KEEP_LOGS=DIR saves a home's logs before it is removed.
"""

import binascii
import collections
import hashlib
import json
import os
import pathlib
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

EBB = os.path.abspath(os.environ["EBB_BIN"])
MIB = 1 << 20
STAGES = ["marked", "excluded", "drained", "verified", "destroyed"]


def own_mounts():
    """Restarts the script in a private mount namespace, so that nobody else sees its mounts."""
    if not os.environ.get("EBB_OWN_MOUNTS"):
        os.environ["EBB_OWN_MOUNTS"] = "1"
        flags = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-current-user", "--keep-caps"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])


def free_ports(count):
    """A range that is free now, below those that Ebb takes by default."""
    while True:
        first = random.randrange(7000, 9900)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return f"{first}-{first + count - 1}"
        except OSError:
            pass


class Refusal(str):
    """An error reply."""


class Link:
    def __init__(self, address, password, timeout=3):
        self.socket = socket.create_connection(address, timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")
        self.send([("AUTH", password), ("CLIENT", "NO-TIMEOUT", "ON")])
        self.login = self.read()
        if self.login == "OK" or self.login.startswith("WRONGPASS"):
            self.read()

    def send(self, commands):
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            for word in command:
                word = word if isinstance(word, bytes) else str(word).encode()
                parts += [b"$%d\r\n" % len(word), word, b"\r\n"]
        self.socket.sendall(b"".join(parts))

    def read(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            if int(rest) < 0:
                return None
            body = self.file.read(int(rest) + 2)
            if len(body) != int(rest) + 2:
                raise ConnectionError("closed")
            return body[:-2]
        if kind == b"*":
            return [self.read() for _ in range(int(rest))]
        return Refusal(rest.decode()) if kind == b"-" else int(rest) if kind == b":" else rest.decode()

    def call(self, *command):
        self.send([command])
        return self.read()


def slot(key):
    tag = key.partition("{")[2].partition("}")[0]
    return binascii.crc_hqx((tag or key).encode(), 0) % 16384


class Client:
    """Follows MOVED, and resends nothing else."""

    def __init__(self, url, timeout=3):
        url = urllib.parse.urlparse(url)
        self.seed, self.password, self.timeout = (url.hostname, url.port), url.password, timeout
        self.links, self.owners = {}, {}

    def link(self, address):
        if address not in self.links:
            self.links[address] = Link(address, self.password, self.timeout)
        return self.links[address]

    def batch(self, commands):
        replies, groups = [None] * len(commands), collections.defaultdict(list)
        for index, command in enumerate(commands):
            groups[self.owners.get(slot(command[1]) // 16, self.seed)].append(index)
        for address, indexes in groups.items():
            try:
                link = self.link(address)
                link.send([commands[index] for index in indexes])
                got = [link.read() for _ in indexes]
            except OSError as error:
                self.links.pop(address, None)
                got = [Refusal(f"UNCERTAIN {error}")] * len(indexes)
            for index, reply in zip(indexes, got):
                replies[index], part = reply, slot(commands[index][1]) // 16
                if isinstance(reply, Refusal) and reply.startswith("MOVED"):
                    host, port = reply.split()[2].rsplit(":", 1)
                    self.owners[part] = (host, int(port))
                elif isinstance(reply, Refusal) and not reply.startswith("OOM"):
                    self.owners.pop(part, None)
        return replies

    def call(self, *command):
        for _ in range(4):
            reply = self.batch([command])[0]
            if not (isinstance(reply, Refusal) and reply.startswith("MOVED")):
                break
        return reply

    def insist(self, commands, deadline):
        """For commands that are safe to resend. Those that never succeed keep their last refusal."""
        replies, left = [None] * len(commands), range(len(commands))
        while True:
            for index, reply in zip(left, self.batch([commands[index] for index in left])):
                replies[index] = reply
            left = [index for index in left if isinstance(replies[index], Refusal)]
            if not left or time.monotonic() > deadline:
                return replies
            if not all(replies[index].startswith("MOVED") for index in left):
                time.sleep(0.05)


def value_of(key, size):
    return hashlib.shake_128(key.encode()).digest(size // 32 * 32)


def stripes(pages: int) -> int:
    return max(1, pages // 64)


def pages_of_table(path: pathlib.Path) -> int | None:
    """How many pages its body has. A table that is still being written has none yet."""
    size = path.stat().st_size
    return next((n for n in range(size // 4096, 0, -1) if (n + stripes(n)) * 4096 + n * 8 + 62 == size), None)


def spoil_table(path: pathlib.Path, at: int, nearby: bool = False) -> None:
    """Flips a bit of a table, and another that keeps it from being repaired: in its parity, or the stripe's next page."""
    pages = pages_of_table(path)
    assert pages, f"{path} is not a whole table"
    # What follows the body is computed from it again, unless the body's own end is bad too.
    in_body = min(at, pages * 4096 - 1)
    in_parity = (pages + in_body // 4096 % stripes(pages)) * 4096 + in_body % 4096
    with path.open("r+b") as file:
        for offset in {in_body + stripes(pages) * 4096 if nearby else in_parity, in_body, at}:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class Writer(threading.Thread):
    """Writes new keys, and overwrites and rereads 200 keys of its own."""

    def __init__(self, url, prefix):
        super().__init__(daemon=True)
        self.client, self.prefix, self.stop = Client(url), prefix, threading.Event()
        self.acked, self.unsure = {}, collections.defaultdict(set)
        self.errors, self.stale, self.count, self.stall = collections.Counter(), [], 0, 0.0
        self.start()

    def allows(self, key, value):
        return value == self.acked[key] or value in self.unsure[key]

    def run(self):
        turn, last = 0, time.monotonic()
        while not self.stop.wait(0.004):
            turn += 1
            key = f"{self.prefix}:new:{turn}" if turn % 2 else f"{self.prefix}:old:{random.randrange(200)}"
            value = b"%d" % turn
            reply = self.client.call("SET", key, value)
            self.stall = max(self.stall, time.monotonic() - last)
            if reply == "OK":
                self.acked[key], self.count, last = value, self.count + 1, time.monotonic()
            else:
                self.errors[reply.split()[0]] += 1
                if reply.startswith("UNCERTAIN"):
                    self.unsure[key].add(value)
            key = f"{self.prefix}:old:{random.randrange(200)}"
            if key in self.acked:
                seen = self.client.call("GET", key)
                if not isinstance(seen, Refusal) and not self.allows(key, seen):
                    self.stale.append((key, seen, self.acked[key]))


class Lab:
    """`with Lab() as lab:` ends by reading everything back, printing the figure and exiting."""

    def __init__(self):
        self.root = pathlib.Path(tempfile.mkdtemp(prefix="ebb-bug-"))
        self.home = self.root / "home"
        self.homes, self.children, self.mounts, self.writers = [self.home], [], [], []
        self.filled, self.failures, self.figure, self.began = {}, [], "no figure", time.monotonic()
        self.env = dict(os.environ)

    def __enter__(self):
        def give_up(*_):
            raise TimeoutError("the script ran out of time, or was stopped")

        signal.signal(signal.SIGALRM, give_up)
        signal.signal(signal.SIGTERM, give_up)
        signal.alarm(150)
        return self

    def __exit__(self, kind, error, trace):
        data = "data not read back"
        try:
            if error:
                traceback.print_exception(error)
                self.failures.append(f"{kind.__name__}: {error}")
            signal.alarm(25)
            data = self.read_back() if self.writers else data
        except Exception as trouble:
            self.failures.append(f"the read-back did not finish: {trouble}")
        finally:
            signal.alarm(0)
            self.clean()
        for failure in self.failures:
            print("FAILED:", failure)
        print(f"{'FAIL' if self.failures else 'PASS'}: {self.figure}; {data}")
        sys.exit(1 if self.failures else 0)

    def clean(self):
        for child in self.children:
            child.kill()
            child.wait()
        for home in reversed(self.homes):
            self.ebb("down", home=home, check=False)
        if os.environ.get("KEEP_LOGS"):
            for log in self.root.rglob("*log"):
                if log.is_file() and "volumes" not in str(log):
                    kept = pathlib.Path(os.environ["KEEP_LOGS"], pathlib.Path(sys.argv[0]).stem)
                    kept.mkdir(parents=True, exist_ok=True)
                    shutil.copy(log, kept / "_".join(log.relative_to(self.root).parts))
        for path in reversed(self.mounts):
            subprocess.run(["umount", "--lazy", path])
        shutil.rmtree(self.root, ignore_errors=True)

    def say(self, text):
        print(f"[{time.monotonic() - self.began:5.1f}s] {text}", flush=True)

    def expect(self, held, what):
        self.say(f"{'ok' if held else 'NOT SO'}: {what}")
        if not held:
            self.failures.append(what)
        return held

    def ebb(self, *words, home=None, check=True, stdin=None):
        done = subprocess.run(
            [EBB, "--home", home or self.home, *map(str, words)],
            env=self.env,
            input=stdin,
            capture_output=True,
            text=True,
        )
        if check and done.returncode:
            raise RuntimeError(f"ebb {' '.join(map(str, words))}: exit {done.returncode}: {done.stderr}")
        return done

    def recovery(self, *flags, give_up=(), switched_off=False, check=True):
        """Runs `ebb recover`. It adds `--give-up unknown`, and `--switched-off` if that is true, once a refusal asks."""
        words, names = ["recover", "db", *(flags or ["--accept-data-loss", "db"])], list(give_up)
        while True:
            done = self.ebb(*words, *(["--give-up", ",".join(names)] if names else []), check=False)
            if done.returncode == 3 and "unknown`" in done.stderr and "unknown" not in names:
                names.append("unknown")
            elif done.returncode == 3 and "--switched-off`" in done.stderr and switched_off:
                words, switched_off = [*words, "--switched-off"], False
            elif check and done.returncode:
                raise RuntimeError(f"ebb recover: exit {done.returncode}: {done.stderr}")
            else:
                return done

    def recover(self, give_up=(), switched_off=False):
        """Names these members as given up, if it is refused without. With none, the store must list every member."""
        done = self.recovery(switched_off=not give_up, check=not give_up)
        if done.returncode and done.returncode != 3:
            raise RuntimeError(f"ebb recover: exit {done.returncode}: {done.stderr}")
        return self.recovery(give_up=give_up, switched_off=switched_off) if done.returncode else done

    def json(self, *words):
        return json.loads(self.ebb(*words, "-o", "json").stdout)

    def spec(self, name="db", **spec):
        return json.dumps({"apiVersion": "ebb/v1", "kind": "Cluster", "metadata": {"name": name}, "spec": spec})

    def create(self, name="db", **spec):
        self.ebb("apply", "-f", "-", stdin=self.spec(name, **spec))
        self.ebb("wait", name, "--timeout", "40s")

    def start(self, *up, mib=16, **spec):
        """Starts a home and the cluster `db`, fills it, and starts the writers."""
        self.ebb("up", *up)
        self.create(**{"members": 15, **spec})
        self.load(mib)

    def load(self, mib):
        self.url = self.json("endpoint", "db")["url"]
        self.fill(mib)
        self.writers += [Writer(self.url, f"w{number}") for number in range(2)]
        time.sleep(1)

    def fill(self, mib, prefix="base", size=8192, patience=30):
        """Returns how many writes were still refused after `patience` seconds."""
        client, deadline, refused = Client(self.url, 10), time.monotonic() + patience, 0
        keys, step = [f"{prefix}:{n}" for n in range(int(mib * MIB) // size)], max(1, 2 * MIB // size)
        for at in range(0, len(keys), step):
            lot = keys[at : at + step]
            replies = client.insist([("SET", key, value_of(key, size)) for key in lot], deadline)
            self.filled.update((key, size) for key, reply in zip(lot, replies) if reply == "OK")
            refused += sum(reply != "OK" for reply in replies)
        return refused

    def errors(self):
        return dict(sum((writer.errors for writer in self.writers), collections.Counter()))

    def acked(self):
        return sum(writer.count for writer in self.writers)

    def read_back(self):
        for writer in self.writers:
            writer.stop.set()
        for writer in self.writers:
            writer.join()
        checks = [(key, lambda key, seen: seen == value_of(key, self.filled[key])) for key in self.filled]
        checks += [(key, writer.allows) for writer in self.writers for key in writer.acked]
        client, deadline, wrong, unread, at = Client(self.url, 5), time.monotonic() + 12, 0, 0, 0
        while at < len(checks):
            lot = checks[at : at + (4 if self.filled.get(checks[at][0], 0) > 65536 else 500)]
            at += len(lot)
            if unread and time.monotonic() > deadline:
                unread += len(lot)
                continue
            for (key, allows), seen in zip(lot, client.insist([("GET", key) for key, _ in lot], deadline)):
                unread += isinstance(seen, Refusal)
                wrong += not isinstance(seen, Refusal) and not allows(key, seen)
        stale = [one for writer in self.writers for one in writer.stale]
        self.expect(
            self.acked() > 0 and not (wrong or unread or stale),
            f"every acknowledged write reads back, and no read was stale {stale[:3] or ''}".strip(),
        )
        return (
            f"{len(checks)} keys, {wrong} wrong, {unread} unreadable, {len(stale)} stale reads, longest write "
            f"stall {max(writer.stall for writer in self.writers):.1f} s, client errors {self.errors()}"
        )

    def status(self):
        return self.json("status", "db")

    def show(self):
        self.say("ebb status db\n" + self.ebb("status", "db").stdout.split("\n\n")[0])

    def complaints(self):
        status = self.status()
        return json.dumps([status["waitingOn"], status["blockers"], status["warnings"]])

    def members(self):
        return {member["name"]: member for member in self.status()["members"]}

    def get(self, kind):
        return {row["name"]: row for row in self.json("get", kind)}

    def stages(self):
        stages = collections.defaultdict(list)
        for record in self.json("ledger", "db"):
            stages[record["member"]].append(record["stage"])
        return stages

    def shards_of(self, member):
        return {
            shard["id"]
            for shard in self.json("shards", "db")
            if any(replica["member"] == member for replica in shard["replicas"])
        }

    def short_without(self, gone):
        """Shards that lack 3 full copies in 3 zones on other members."""
        zones = lambda shard: {r["zone"] for r in shard["replicas"] if r["full"] and r["member"] not in gone}
        return [shard["id"] for shard in self.json("shards", "db") if len(zones(shard)) < 3]

    def scale(self, members, *flags):
        """Returns the leavers."""
        return [
            one["member"] for one in self.json("scale", "db", "--members", members, *flags)["clusters"][0]["leaving"]
        ]

    def until(self, test, seconds, step=0.1):
        deadline = time.monotonic() + seconds
        while not (held := test()) and time.monotonic() < deadline:
            time.sleep(step)
        return held

    def converges(self, seconds, members=None):
        done = self.ebb("wait", "db", "--timeout", f"{seconds}s", check=False)
        if done.returncode:
            self.show()
        held = done.returncode == 0 and members in (None, len(self.get("volumes")))
        return self.expect(held, f"it converges within {seconds} s" + (f", with {members} volumes" if members else ""))

    def stop_unnoticed(self, *hosts):
        """Stops hosts. They count as ready for 5 s more, so a new pod is put there and stays pending."""
        if self.get("pods")["ebb-operator"]["host"] in hosts:
            self.ebb("maintenance", *hosts, "--for", "1m")
            self.until(lambda: (pod := self.get("pods")["ebb-operator"])["pid"] and pod["host"] not in hosts, 10)
            self.ebb("maintenance", *hosts, "--for", "0s")
        self.ebb("chaos", "down", *hosts)

    def mount(self, path, *options):
        path.mkdir(parents=True, exist_ok=True, mode=0o700)
        subprocess.run(["mount", *options, path], check=True)
        self.mounts.append(path)

    def disk(self, host, mib):
        """Gives a host a disk of its own for its volumes. Call it before `ebb up`."""
        self.mount(self.home / "hosts" / host / "volumes", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs")

    def agent(self, machine, name, zone, ip="127.0.0.1"):
        """Runs `ebb agent` in the home `machine`, as another machine would. Its output is in `child.log`."""
        home = self.root / machine
        self.homes += [home] * (home not in self.homes)
        url = "https://" + (self.home / "orchestrator" / "address").read_text().strip()
        log = self.root / f"{machine}-{len(self.children)}.log"
        child = subprocess.Popen(
            [
                EBB,
                "--home",
                home,
                "agent",
                "--join",
                url,
                "--token-file",
                self.home / "token",
                "--name",
                name,
                "--zone",
                zone,
                "--advertise",
                ip,
            ],
            env=self.env,
            stdout=log.open("w"),
            stderr=subprocess.STDOUT,
        )
        child.log, child.home = log, home
        self.children.append(child)
        return child

    def served_from(self):
        """The IP addresses that clients may be sent to."""
        client = Client(self.url)
        return {it.decode().rpartition(":")[0] for it in client.link(client.seed).call("CLUSTER", "GATEWAYS")}

    def member_processes(self, member):
        """The command lines of this lab's processes that run as this member."""
        lines = subprocess.run(["ps", "-ww", "-eo", "args"], capture_output=True, text=True).stdout.splitlines()
        return [
            line for line in lines if "internal member" in line and str(self.root) in line and f"pods/{member}/" in line
        ]
