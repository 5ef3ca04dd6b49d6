"""Shared by the c scenarios: crowds of connections, a watch on Ebb's processes, and measured drains.

Each scenario takes `--control`, which leaves out its fault to show that the rest of it can pass.
"""

import heapq
import resource
import selectors

from harness import *

CONTROL = "--control" in sys.argv
PER_PROCESS = 2100


def own_ip():
    """A loopback address for one lab, so that a client with an old address can reach nobody else's process."""
    return f"127.{random.randrange(100, 250)}.{random.randrange(256)}.{random.randrange(2, 250)}"


def limit_open_files(count):
    """`ulimit -n`, for this script and all that it starts."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (count, count))


def address_of(text):
    host, port = text.strip().rsplit(":", 1)
    return host, int(port)


def member_addresses(lab):
    return {name: address_of(pod["address"]) for name, pod in lab.get("pods").items() if pod["role"] == "member"}


def password(lab):
    return urllib.parse.urlparse(lab.url).password


def bench(lab, *flags):
    """Starts `ebb bench` on `db`, as load only."""
    child = subprocess.Popen(
        [EBB, "--home", lab.home, "bench", "db", *map(str, flags)],
        env=lab.env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    lab.children.append(child)
    return child


def end(*children):
    for child in children:
        child.kill()
    for child in children:
        child.wait()


def processes(lab):
    """The lab's long-lived processes, as {pid: "member db-3"}."""
    found = {}
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            words = (path / "cmdline").read_text().split("\0")
        except (OSError, UnicodeError):
            continue
        if len(words) > 3 and words[1] == "internal" and words[3].startswith(f"{lab.root}/"):
            owner = pathlib.Path(words[3]).parent.name if words[3].endswith(".json") else ""
            found[int(path.name)] = f"{words[2]} {owner}".strip()
    return found


def died(lab, before):
    now = processes(lab)
    return sorted(name for pid, name in before.items() if pid not in now)


def ask(lab, *words, seconds=5):
    """A command's answer, or None if it fails or takes too long."""
    try:
        done = subprocess.run(
            [EBB, "--home", lab.home, *words, "-o", "json"],
            env=lab.env,
            capture_output=True,
            text=True,
            timeout=seconds,
        )
    except subprocess.TimeoutExpired:
        return None
    return None if done.returncode else json.loads(done.stdout)


def newcomer_writes(lab, prefix="newcomer", seconds=5):
    """Whether a new client can ask `ebb endpoint` for the URL and write 8 keys in time. It may retry."""
    deadline = time.monotonic() + seconds
    endpoint = ask(lab, "endpoint", "db", seconds=seconds)
    if not endpoint:
        return False
    writes = [("SET", f"{prefix}:{random.randrange(1000)}", "x") for _ in range(8)]
    return Client(endpoint["url"], 2).insist(writes, deadline) == ["OK"] * 8 and time.monotonic() <= deadline


class Repeat(threading.Thread):
    """Tries something again and again until `finish`, and counts how often it fails."""

    def __init__(self, attempt, gap=0.3):
        super().__init__(daemon=True)
        self.attempt, self.gap, self.stop, self.tries, self.failed = attempt, gap, threading.Event(), 0, 0
        self.start()

    def run(self):
        while not self.tries or not self.stop.wait(self.gap):
            try:
                self.failed += not self.attempt()
            except Exception:
                traceback.print_exc()
                self.failed += 1
            self.tries += 1

    def __str__(self):
        return f"{self.failed} of {self.tries}"


def finish(*repeats):
    for repeat in repeats:
        repeat.stop.set()
    for repeat in repeats:
        repeat.join()


class Drain:
    """Replaces a member, and compares the bytes moved with the least, which is what the dry run gives."""

    def __init__(self, lab, member, seconds=None):
        """With `seconds`, it sets the cap at which the least would take that long."""
        self.lab, self.member, self.moved, self.done = lab, member, 0, False
        self.least = lab.json("replace", "db", member, "--dry-run")["clusters"][0]["bytesToMove"]
        if seconds:
            lab.scale(len(lab.members()), "--drain-rate", self.least // seconds)
            lab.ebb("wait", "db", "--timeout", "10s")
        self.began = time.monotonic()
        self.generation = lab.json("replace", "db", member)["clusters"][0]["generation"]
        lab.say(f"replacing {member}, which holds {self.least / MIB:.1f} MiB")

    def look(self):
        status = self.lab.status()
        self.took = time.monotonic() - self.began
        if status["generation"] >= self.generation:
            self.moved = status["drain"]["bytesMoved"]
            self.done = status["converged"] and all(one["name"] != self.member for one in status["members"])
        return self.done

    def reaches_half(self, seconds):
        self.lab.until(lambda: self.look() or self.moved >= self.least / 2, seconds, 0.2)
        return self.lab.expect(not self.done and 0.5 <= self.moved / self.least < 0.8, f"the drain is midway: {self}")

    def ends(self, seconds, most):
        """Expects the end within `seconds` of the request, with at most `most` times the least moved."""
        self.lab.until(self.look, self.began + seconds - time.monotonic(), 0.25)
        if not self.done:
            self.lab.show()
        self.lab.expect(self.done, f"the drain ends within {seconds:.0f} s")
        self.lab.expect(self.moved <= most * self.least, f"it moves at most {most} times the least")
        if self.done:
            self.lab.expect(self.moved >= 0.8 * self.least, "status has not lost count of the bytes moved")
        self.lab.figure = str(self)

    def __str__(self):
        return (
            f"{self.moved / self.least:.2f} times the least moved ({self.moved / MIB:.1f} MiB for "
            f"{self.least / MIB:.1f}), {'done' if self.done else 'not done'} after {self.took:.0f} s"
        )


class Crowd:
    """Holds `each` connections to each address, from a loopback address that no other client uses.

    Idle ones send only the password, if given, and stay closed once closed. Busy ones also send a GET every second,
    ignore MOVED, and reconnect to the same address within a second of being closed.
    """

    def __init__(self, lab, addresses, each, password=None, busy=False):
        targets, source, self.workers = list(addresses) * each, own_ip(), []
        count = -(-len(targets) // PER_PROCESS)
        for number in range(count):
            worker = subprocess.Popen(
                [sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            lab.children.append(worker)
            self.workers.append(worker)
            print(json.dumps([targets[number::count], source, password, busy]), file=worker.stdin, flush=True)
        self.wanted, self.opened = len(targets), sum(int(worker.stdout.readline()) for worker in self.workers)
        lab.say(f"{self.opened} of {self.wanted} connections were opened")

    def leave(self):
        """Returns whether the crowd was there to the end."""
        stayed = all(worker.poll() is None for worker in self.workers)
        end(*self.workers)
        return stayed


def hold(targets, source, password, busy):
    """One process of a crowd. It ends with its parent, or after 100 s."""
    encode = lambda *words: b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in words)
    selector, began, links, ready, settled, opened = (
        selectors.DefaultSelector(),
        time.monotonic(),
        {},
        set(),
        set(),
        set(),
    )
    selector.register(sys.stdin, selectors.EVENT_READ)
    due, told = [(began + 2 * index / len(targets), index) for index in range(len(targets))], False

    def drop(index):
        selector.unregister(links[index])
        links.pop(index).close()
        ready.discard(index)
        settled.add(index)

    while (now := time.monotonic()) < began + 100:
        while due and due[0][0] <= now:
            _, index = heapq.heappop(due)
            if busy:
                heapq.heappush(due, (now + 1, index))
            if index not in links:
                link = links[index] = socket.socket()
                link.setblocking(False)
                link.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
                link.bind((source, 0))
                link.connect_ex(tuple(targets[index]))
                selector.register(link, selectors.EVENT_WRITE, index)
            elif index in ready:
                try:
                    links[index].send(encode("GET", f"crowd:{index}"))
                except OSError:
                    drop(index)
        for key, _ in selector.select(0.02):
            index, link = key.data, key.fileobj
            if index is None:
                return
            try:
                if index not in ready:
                    link.getpeername()
                    link.send(encode("AUTH", password) if password else b"")
                    selector.modify(link, selectors.EVENT_READ, index)
                    for group in (ready, settled, opened):
                        group.add(index)
                elif not link.recv(65536):
                    drop(index)
            except OSError:
                drop(index)
        if not told and (len(settled) == len(targets) or now > began + 6):
            told = True
            print(len(opened), flush=True)


if __name__ == "__main__":
    hold(*json.loads(sys.stdin.readline()))
