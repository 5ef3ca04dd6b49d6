#!/usr/bin/env python3
"""What GATEWAYS processes of `ebb gateway` cost three members and the orchestrator. Each write must count once.

Every gateway links to every member. They then raise one counter while its primary is killed, and at last write to
keys of many slots. With --control one gateway carries all the connections. GATEWAYS=2000 takes a whole idle machine.
"""

from harness import *

CONNECTIONS = int(os.environ.get("GATEWAYS", 200))
GATEWAYS = 1 if "--control" in sys.argv else CONNECTIONS
IDLE_SECONDS, HOT_ROUNDS, SPREAD_ROUNDS, AT_ONCE = 10, 6, 50, 250


def usage(pids: list[int]) -> tuple[float, float, float]:
    """Processor seconds, private MiB and MiB written, in all."""
    seconds = memory = written = 0.0
    for pid in pids:
        stat = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        words = (pathlib.Path(f"/proc/{pid}/status").read_text() + pathlib.Path(f"/proc/{pid}/io").read_text()).split()
        seconds += (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
        memory += int(words[words.index("RssAnon:") + 1]) / 1024
        written += int(words[words.index("write_bytes:") + 1]) / 2**20
    return seconds, memory, written


def members() -> list[int]:
    return [pod["pid"] for pod in lab.json("get", "pods") if pod["role"] == "member"]


def note_idle(name: str, groups: dict[str, list[int]]) -> None:
    before = {group: usage(pids) for group, pids in groups.items()}
    time.sleep(IDLE_SECONDS)
    for group, pids in groups.items():
        seconds, memory, _ = usage(pids)
        share = (seconds - before[group][0]) / IDLE_SECONDS / len(pids)
        figures.append(f"{name}, {group}: {100 * share:.2f}% of a core, {memory / len(pids):.1f} MiB")


def call_each(command, meanwhile=lambda: None) -> list:
    replies = []
    for first in range(0, len(links), AT_ONCE):
        for link in links[first : first + AT_ONCE]:
            link.send([command()])
        if first == 0:
            meanwhile()
        replies += [link.read() for link in links[first : first + AT_ONCE]]
    return replies


def set_any_key() -> tuple[str, str, str]:
    return "SET", f"key{random.getrandbits(48)}", "v" * 100


with Lab() as lab:
    signal.alarm(330)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=6)
    token, home = lab.root / "app.token", lab.root / "application"
    token.write_text(
        lab.json("token", "create", "app", "--role", "gateway", "--cluster", "db", "--user", "default")["tokenFile"]
    )
    controller = lab.json("get", "controllers")[0]
    password = urllib.parse.urlparse(lab.json("endpoint", "db")["url"]).password
    figures, gateways, links = [], [], []
    note_idle("before", {"a member": members(), "the orchestrator": [controller["pid"]]})
    try:
        for number in range(CONNECTIONS):
            place = number % GATEWAYS
            address = f"127.1.{place // 250}.{place % 250 + 1}", 6379
            if number < GATEWAYS:
                words = "gateway", "db", "--listen", f"{address[0]}:{address[1]}", "--connect", controller["address"]
                # None may outlive a script that is stopped.
                command = ["setpriv", "--pdeathsig=KILL", EBB, "--home", home, *words, "--token-file", token]
                gateway = subprocess.Popen(command, stderr=subprocess.PIPE)
                gateways.append(gateway)
                assert b"serving" in (line := gateway.stderr.readline()), line
            links.append(Link(address, password, 60))
        for _ in range(12):
            call_each(lambda: ("GET", f"key{random.getrandbits(48)}"))
        groups = {
            "a member": members(),
            "the orchestrator": [controller["pid"]],
            "a gateway": [it.pid for it in gateways],
        }
        note_idle("linked", groups)
        lab.expect(len(lab.json("clients", "db")) >= min(CONNECTIONS, 1000), "`ebb clients` lists them")

        before = usage(members())
        replies = [reply for _ in range(SPREAD_ROUNDS) for reply in call_each(set_any_key)]
        seconds, memory, written = (after - was for after, was in zip(usage(members()), before))
        lab.expect(not any(isinstance(it, Refusal) for it in replies), "every write is taken")
        figures.append(
            f"a write to a new slot, at the three members: {1e6 * seconds / len(replies):.0f} µs, "
            f"{2**20 * memory / len(replies):.0f} B of memory, {2**20 * written / len(replies):.0f} B written"
        )

        counts = []
        for round in range(HOT_ROUNDS):
            shard = next(it for it in lab.json("shards", "db") if it["slots"][0] <= slot("hot") <= it["slots"][1])
            pid = next(pod["pid"] for pod in lab.json("get", "pods") if pod["name"] == shard["primary"])
            began = time.monotonic()
            counts += call_each(lambda: ("INCR", "hot"), lambda: round % 2 and os.kill(pid, signal.SIGKILL))
            figures.append(f"one key{', with a kill' * (round % 2)}: {time.monotonic() - began:.2f} s")
            lab.ebb("wait", "db")
        errors = [it for it in counts if isinstance(it, Refusal)]
        lab.expect(not errors, f"no increment gets an error: {len(errors)} did {errors[:1]}")
        lab.expect(errors or sorted(counts) == list(range(1, len(counts) + 1)), "each increment counts once")
    finally:
        lab.figure = "; ".join(figures)
        for gateway in gateways:
            gateway.kill()
        for gateway in gateways:
            gateway.wait()
