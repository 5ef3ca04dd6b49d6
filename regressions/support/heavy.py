"""Shared by the scenarios about heavy requests: connections that are never redirected, and a watch on memory."""

from crowds import processes
from harness import *

CONTROL = "--control" in sys.argv
MEMBER_BOUND_MIB, GATEWAY_GROWTH_MIB = 64 + 256, 512


def proxy(lab, timeout=60):
    """A connection of the user `proxy`, which the gateway holds for 30 s at most."""
    url = urllib.parse.urlparse(lab.url)
    link = Link((url.hostname, url.port), url.password, timeout)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    return link


def calls(link, commands):
    link.send(commands)
    return [link.read() for _ in commands]


def store(link, commands):
    """For commands that are safe to resend."""
    for _ in range(60):
        commands = [one for one, reply in zip(commands, calls(link, commands)) if isinstance(reply, Refusal)]
        if not commands:
            return
        time.sleep(0.3)
    raise RuntimeError(f"{len(commands)} writes were refused: {link.call(*commands[0])}")


def transaction(link, commands):
    return calls(link, [("MULTI",), *commands, ("EXEC",)])[-1]


def kind_of(reply):
    return reply[:90] if isinstance(reply, Refusal) else "done"


def together(count, work):
    threads = [threading.Thread(target=work, args=(number,), daemon=True) for number in range(count)]
    [thread.start() for thread in threads]
    return threads


def finish(threads):
    [thread.join() for thread in threads]


class Memory(threading.Thread):
    """The peaks of this lab's members and gateways, without the pages of files. It kills one that passes `most_mib`."""

    def __init__(self, lab, most_mib=3000):
        super().__init__(daemon=True)
        self.lab, self.most_mib, self.peaks, self.pids = lab, most_mib, {}, collections.defaultdict(set)
        self.start()

    def run(self):
        for turn in range(10**9):
            if turn % 25 == 0:
                known = {
                    pid: it
                    for pid, it in processes(self.lab).items()
                    if it.startswith(("member", "gateway", "endpoint"))
                }
            for pid, name in known.items():
                try:
                    mib = int(pathlib.Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
                except (OSError, IndexError):
                    continue
                self.pids[name].add(pid)
                self.peaks[name] = max(mib, self.peaks.get(name, 0))
                if mib > self.most_mib:
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.02)

    def highest(self, role="member"):
        return max(
            [mib for name, mib in list(self.peaks.items()) if name.startswith("member") == (role == "member")],
            default=0,
        )

    def reset(self):
        self.peaks = {}

    def __str__(self):
        return f"members peaked at {self.highest()} MiB, and gateways at {self.highest('gateway')}"


def small_cluster(lab, hosts="a=1,b=1,c=1", **spec):
    lab.ebb("up", "--hosts", hosts)
    lab.create(**{"members": 3, "coordinators": 3, **spec})
    lab.url = lab.json("endpoint", "db")["url"]


def delete_every_pod(lab):
    lab.ebb("delete", "pods", "--all")
    lab.ebb("wait", "db", "--timeout", "60s")


def shrink_and_delete_every_pod(lab, members, seconds, *flags):
    """Deletes the pods once a quarter of the bytes have moved."""
    began = time.monotonic()
    total = lab.json("scale", "db", "--members", members, "--force", *flags)["clusters"][0]["bytesToMove"]
    lab.until(lambda: lab.status()["drain"]["bytesMoved"] >= total / 4, min(20, seconds / 3), 0.05)
    lab.ebb("delete", "pods", "--all")
    lab.converges(seconds, members)
    return f"the shrink took {time.monotonic() - began:.0f} s"


class Load:
    """Clients that each call `step(link, number)` again and again, and pause after a refusal. It returns a list of replies."""

    def __init__(self, lab, clients, step, gap=0):
        self.lab, self.step, self.gap, self.stop, self.replies = (
            lab,
            step,
            gap,
            threading.Event(),
            collections.Counter(),
        )
        self.threads = together(clients, self.run)

    def run(self, number):
        link = proxy(self.lab)
        while not self.stop.wait(self.gap):
            replies = self.step(link, number)
            self.replies.update(map(kind_of, replies))
            self.stop.wait(0.2 if isinstance(replies[-1], Refusal) else 0)

    def end(self):
        self.stop.set()
        finish(self.threads)
        return dict(self.replies)


def used_mib(lab):
    """By all volumes."""
    return int(subprocess.getoutput(f"du -smc {lab.home}/hosts/*/volumes 2>/dev/null").split()[-2])


def files_mib(lab, host):
    """By their endings."""
    sizes = collections.Counter()
    for path in (lab.home / "hosts" / host / "volumes").rglob("*.*"):
        try:
            sizes[path.suffix] += path.stat().st_blocks * 512
        except OSError:
            pass
    return {suffix: size // MIB for suffix, size in sizes.items() if size > MIB}


def capped_machines(lab, hosts):
    """Starts a machine for each host. Returns a function that caps what each of them sends."""
    from machines import CONTROL_IP, Machines, run

    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in hosts:
        (machines.add(host) / "token").write_text(token)
    machines.acquaint()
    for host in hosts:
        machines.agent(host)
    assert lab.until(lambda: len(lab.get("hosts")) == len(hosts), 30)
    shape = "tc qdisc replace dev own root tbf rate {} burst 200k latency 20ms"
    return lambda rate: [run(" ".join([*machines.entries[host], shape.format(rate)])) for host in hosts]
