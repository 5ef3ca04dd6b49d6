#!/usr/bin/env python3
"""Hands busy stock clients over again and again, and counts what doubles, loses its order or fails.

Each library runs with its defaults, and without its name. Its workers send lone writes, pipelines, transactions, scans, and short
bursts on one key, with and without `ONCE`. Where it can, it also sends a stream that never waits, and a write right behind a transaction.
The rounds go through each cause of a move, with the clients busy or idle. The seed decides their order and the workers' pauses.

A wrong order or count fails it, and so does a worker that doesn't go on. Errors are only counted, as the moves of each kind of client
that had any. So are scans with every key and some twice, for the libraries in MAY_REPEAT: by default those that docs/clients.md names.
The counts are printed even if the run ends early.

SEED, ROUNDS, COPIES (of each client), CLIENTS, WAYS, CAUSES and STATES may be set, and more than 5 rounds need a longer TIMEOUT.
The cause `overload` is run only if CAUSES names it, and no other: a busier address at their gateway has the table move the clients.
A round in which it doesn't, as when the two loads differ too much, fails the run.
The cause `starvation` is run alone too, and for one round: their gateway keeps SHARE of the processor time that it used, while another
address is served well elsewhere. It needs the first version's `cpu` cgroup.
LINK, such as "delay 1ms rate 100mbit", slows every link. RATE, such as "30mbit", does so in a kernel without netem.
With TLS=1 the clients use rediss://.
With LOCAL=1 each library with its defaults also runs as KIND/local, through an `ebb gateway` that upgrades itself in each round.
No hand-over moves those, so they are counted apart.
"""

import contextlib
import itertools

from addresses import flood, gateway_of
from harness import *
from processors import Processors, seconds_used
from stock_clients import PROGRAMS, VARIANTS

KINDS = PROGRAMS | VARIANTS
SEED, ROUNDS, COPIES = (int(os.environ.get(*pair)) for pair in [("SEED", 1), ("ROUNDS", 5), ("COPIES", 1)])
CLIENTS = os.environ.get("CLIENTS", ",".join(KINDS)).split(",")
LOCAL = [f"{kind}/local" for kind in CLIENTS if kind in PROGRAMS and "LOCAL" in os.environ]
WAYS = os.environ.get("WAYS", "lone,lone,lone,pipeline,pipeline,transaction,scan,stream,burst,once,mixed")
CAUSES = os.environ.get("CAUSES", "maintenance,reboot,retirement,rebalance").split(",")
STATES = os.environ.get("STATES", "busy,idle").split(",")
MAY_REPEAT = os.environ.get("MAY_REPEAT", "valkey-glide,node-redis").split(",")
SCANNED, LONGEST_CALL = 1000, 6
mishaps, heard, hand_overs = [], {}, ["before any move"]


def listen(kind, name, child):
    """A client prints a line for each call that went wrong, and now and then for one that went well."""
    for line in child.stdout:
        report = json.loads(line)
        if "calls" in report:
            mishaps.append({"kind": kind, "name": name, "hand_over": len(hand_overs) - 1, **report})
            lab.say(f"{name} {json.dumps(report | {'calls': None})[:400]}")
        if not report.get("error") or report["worker"].startswith("stream"):
            heard[name, report["worker"]] = time.monotonic()


def start_local_gateway():
    """Returns its URL and its process."""
    made = lab.json("token", "create", "app", "--role", "gateway", "--cluster", "db", "--user", "default")
    (token := lab.root / "app.token").write_text(made["tokenFile"])
    words = "gateway", "db", "--connect", lab.json("get", "controllers")[0]["address"], "--token-file", token
    command = ["setpriv", "--pdeathsig=KILL", EBB, "--home", lab.root / "application", *words]
    gateway = subprocess.Popen(command, stderr=subprocess.PIPE, start_new_session=True)
    assert b"serving" in (line := gateway.stderr.readline()), line
    threading.Thread(target=gateway.stderr.read, daemon=True).start()
    return f"redis://:{urllib.parse.urlparse(lab.url).password}@127.0.0.1:6379", gateway


def busiest_host():
    return max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]


def is_accepted(words):
    """On a busy machine a member may be sidelined, and the cluster then can't spare another zone. Any other refusal fails."""
    is_any_sidelined = lambda: any(member["sidelined"] for member in lab.members().values())
    was_sidelined, done = is_any_sidelined(), lab.ebb(*words, check=False)
    if done.returncode:
        lab.say(done.stderr.strip())
        assert words[0] == "maintenance" and done.returncode == 3 and (was_sidelined or is_any_sidelined()), done.stderr
    return not done.returncode


def all_go_on():
    since = time.monotonic()
    if not lab.until(lambda: min(heard.values()) > since, 20):
        lab.expect(False, f"all go on within 20 s, but not {[worker for worker, at in heard.items() if at < since]}")


@contextlib.contextmanager
def moving(cause, state):
    if state == "idle":
        rest.touch()
        time.sleep(LONGEST_CALL)
    hand_overs.append(f"{state} in a {cause}")
    lab.say(f"hand-over {len(hand_overs) - 1}: {hand_overs[-1]}")
    yield
    if state == "idle":
        time.sleep(2 + 6 * choices.random())
        rest.unlink()
    all_go_on()


def judge():
    wrong, reader = collections.defaultdict(set), Client(lab.url)
    counted = {
        what: {kind: set() for kind in CLIENTS + LOCAL} for what in ("failed write", "failed scan", "repeated key")
    }
    for mishap in mishaps.copy():
        calls, move = mishap["calls"], (mishap["name"], mishap["hand_over"])
        values = reader.insist([("GET", key) for key in calls], time.monotonic() + 10)
        is_doubled = any(int(value or 0) > calls[key] for key, value in zip(calls, values))
        if mishap.get("error"):
            counted["failed write" if calls else "failed scan"][mishap["kind"]].add(move)
        elif mishap["kind"].split("/")[0] in MAY_REPEAT and not calls and mishap["got"][0] == SCANNED:
            counted["repeated key"][mishap["kind"]].add(move)
            continue
        if is_doubled or mishap.get("fell") or not mishap.get("error"):
            outcome = "doubled" if is_doubled else "reordered" if calls else "miscounted"
            wrong[mishap["kind"], mishap["worker"].split(".")[0], outcome, hand_overs[move[1]]].add(move)
    for what, moves in sorted(wrong.items()):
        lab.say(f"{', '.join(what)}: {len(moves)}")
    count = (len(hand_overs) - 1) * COPIES
    for what, kinds in counted.items():
        lab.say(f"moves with a {what}, of {count} each: { {kind: len(moves) for kind, moves in kinds.items()} }")
    scans, writes = (
        set().union(*(moves for what, moves in wrong.items() if (what[1] == "scan") == is_scan))
        for is_scan in (True, False)
    )
    lab.figure = (
        f"of {count * len(CLIENTS)} moves of a client, and {count * len(LOCAL)} times that one was at a local gateway, "
        f"{len(writes)} doubled or reordered a write, {len(scans)} had a wrong scan, "
        f"and {sum(map(len, counted['failed write'].values()))} a failed write"
    )
    lab.expect(not wrong, "each write counts once and in its order, and each scan is whole")


with Lab() as lab, contextlib.ExitStack() as ending:
    signal.alarm(150 + 60 * ROUNDS)
    choices, rest = random.Random(SEED), lab.root / "rest"
    processors = Processors(lab) if "starvation" in CAUSES else None
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2")
    lab.create(members=4, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    Client(lab.url).insist([("SET", f"scanned:{n}", n) for n in range(SCANNED)], time.monotonic() + 20)
    spares = [f"127.0.1.{n}" for n in range(1, 20) if {"overload", "starvation"} & {*CAUSES}]
    homes = {gateway_of(source, lab.url): source for source in spares}
    if "LINK" in os.environ:
        subprocess.run(
            f"ip link set lo mtu 1500 && tc qdisc add dev lo root netem limit 100000 {os.environ['LINK']}",
            shell=True,
            check=True,
        )
    elif "RATE" in os.environ:
        shaping = f"tc qdisc add dev lo root handle 1: htb default 1 && tc class add dev lo classid 1:1 htb rate {os.environ['RATE']}"
        subprocess.run(f"ip link set lo mtu 1500 && {shaping}", shell=True, check=True)
    url = lab.json("endpoint", "db", *["--tls"] * ("TLS" in os.environ))["url"]
    (authority := lab.root / "ca.pem").write_text(lab.ebb("ca").stdout)
    os.environ |= {"SSL_CERT_FILE": str(authority), "NODE_EXTRA_CA_CERTS": str(authority), "REST": str(rest)}
    local_url, local_gateway = start_local_gateway() if LOCAL else (None, None)
    for kind in CLIENTS + LOCAL:
        program = [*KINDS[kind.removesuffix("/local")], local_url if kind in LOCAL else url]
        for name in (f"{kind}.{copy}" for copy in range(COPIES)):
            words = [*program, name, WAYS, str(choices.randrange(1, 1 << 30)), str(SCANNED)]
            # Linux shares a busy machine among sessions, so in one the clients would starve.
            lab.children.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True, start_new_session=True))
            threading.Thread(target=listen, args=(kind, name, lab.children[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len({name for name, _ in list(heard)}) == len(lab.children), 30), "all have begun")
    lab.children += filter(None, [local_gateway])
    time.sleep(2)
    ending.callback(judge)
    rounds = list(itertools.product(CAUSES, STATES))
    choices.shuffle(rounds)
    for cause, state in itertools.islice(itertools.cycle(rounds), ROUNDS):
        time.sleep(choices.random())
        if local_gateway:
            assert local_gateway.poll() is None
            local_gateway.send_signal(signal.SIGUSR2)
        if cause == "overload":
            # A rebalance waits this long after the last move.
            time.sleep(21)
            gateway, rows = gateway_of("127.0.0.1", lab.url), lab.json("clients", "db", "--by-address")
            with flood(homes[gateway], gateway, lab.url, 1.6 * rows[0]["requestsPerSecond"]):
                time.sleep(6)
                with moving(cause, "busy"):
                    lab.ebb("rebalance", "db")
                    lab.expect(lab.until(lambda was=gateway: gateway_of("127.0.0.1", lab.url) != was, 10), "they move")
                    time.sleep(4)
            continue
        host = busiest_host()
        if cause == "starvation":
            processors.cap("clients", [it.pid for it in lab.children], 3)
            gateway, rows = gateway_of("127.0.0.1", lab.url), lab.json("clients", "db", "--by-address")
            host = dict(zip(rows[0]["servedAt"], rows[0]["hosts"]))[rows[0]["belongsAt"]]
            other, pids = min(homes.keys() - {gateway}), processors.of_host(host, "gateway")
            with flood(homes[other], other, lab.url, rows[0]["requestsPerSecond"]):
                before = seconds_used(pids)
                time.sleep(6)
                with moving(cause, "busy"):
                    processors.cap(
                        "gateway", pids, float(os.environ.get("SHARE", 0.4)) * (seconds_used(pids) - before) / 6
                    )
                    lab.expect(lab.until(lambda was=gateway: gateway_of("127.0.0.1", lab.url) != was, 20), "they move")
                    time.sleep(8)
            rows = [it for it in lab.json("clients", "db", "--by-address") if it["address"] == "127.0.0.1"]
            lab.say(f"they are now served so: {rows}")
            processors.cap("gateway", [], None)
            break
        leave, back = (
            (["retire", host], ["retire", host, "--undo"])
            if cause == "retirement"
            else (["maintenance", host, "--for", "10m"], ["maintenance", host, "--for", "0s"])
        )
        is_switched_off = cause in ("reboot", "retirement")
        # A rebalance moves only the clients that something else has displaced.
        with moving("maintenance", "busy") if cause == "rebalance" else moving(cause, state):
            assert lab.until(lambda words=leave: is_accepted(words), 90, 1), "a member stays sidelined"
            lab.ebb("wait", "--hosts", host, "--timeout", "40s")
            if is_switched_off:
                lab.ebb("chaos", "down", host)
        if is_switched_off:
            lab.ebb("chaos", "revive", host)
        lab.ebb(*back)
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(1.5)
        if cause != "retirement":
            with moving("rebalance", state if cause == "rebalance" else "busy"):
                lab.ebb("rebalance", "db")
                time.sleep(3.5)
