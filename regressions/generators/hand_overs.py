#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""Hands busy stock clients over again and again, and counts what doubles, loses its order or fails.

Each client has default settings, and is shared by workers that send lone writes, pipelines, transactions and scans. In Node.js and Rust
one more sends a stream that never waits. Each round seals the clients' gateway, switches its host off, and then has
`ebb rebalance` bring them back. The seed decides the rounds and the workers' pauses.

SEED, ROUNDS, COPIES (of each client), CLIENTS and WAYS may be set. LINK, such as "delay 1ms rate 100mbit", slows every link.
With TLS=1 the clients use rediss://.
"""

from harness import *
from stock_clients import PROGRAMS

SEED, ROUNDS, COPIES = (int(os.environ.get(*pair)) for pair in [("SEED", 1), ("ROUNDS", 5), ("COPIES", 1)])
CLIENTS = os.environ.get("CLIENTS", ",".join(PROGRAMS)).split(",")
WAYS = os.environ.get("WAYS", "lone,lone,lone,pipeline,pipeline,transaction,scan,stream")
SCANNED = 1000
mishaps, heard, hand_overs = [], {}, []


def listen(kind, name, child):
    """A client prints a line for each call that went wrong, and now and then for one that went well."""
    for line in child.stdout:
        report = json.loads(line)
        if "calls" in report:
            mishaps.append({"kind": kind, "name": name, "hand_over": len(hand_overs), **report})
            lab.say(f"{name} {json.dumps(report | {'calls': None})[:400]}")
        else:
            heard[name, report["worker"]] = time.monotonic()


def busiest_host():
    return max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]


def all_go_on():
    since = time.monotonic()
    if not lab.until(lambda: min(heard.values()) > since, 20):
        raise RuntimeError(f"stuck: {[worker for worker, at in heard.items() if at < since]}")


def hand_over(*words):
    hand_overs.append(words[0])
    lab.say(f"hand-over {len(hand_overs)}: ebb {' '.join(words)}")
    lab.ebb(*words)


with Lab() as lab:
    signal.alarm(60 + 40 * ROUNDS)
    choices, waits = random.Random(SEED), []
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2")
    lab.create(members=4, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    Client(lab.url).insist([("SET", f"scanned:{n}", n) for n in range(SCANNED)], time.monotonic() + 20)
    if "LINK" in os.environ:
        subprocess.run(
            f"ip link set lo mtu 1500 && tc qdisc add dev lo root netem limit 100000 {os.environ['LINK']}",
            shell=True,
            check=True,
        )
    url = lab.json("endpoint", "db", *["--tls"] * ("TLS" in os.environ))["url"]
    (authority := lab.root / "ca.pem").write_text(lab.ebb("ca").stdout)
    os.environ |= {"SSL_CERT_FILE": str(authority), "NODE_EXTRA_CA_CERTS": str(authority)}
    for kind in CLIENTS:
        for name in (f"{kind}.{copy}" for copy in range(COPIES)):
            words = [*PROGRAMS[kind], url, name, WAYS, str(choices.randrange(1, 1 << 30)), str(SCANNED)]
            lab.children.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
            threading.Thread(target=listen, args=(kind, name, lab.children[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len({name for name, _ in list(heard)}) == len(lab.children), 30), "all have begun")
    time.sleep(2)
    for _ in range(ROUNDS):
        time.sleep(choices.random())
        host, is_retired, began = busiest_host(), choices.random() < 0.2, time.monotonic()
        hand_over(*(["retire", host] if is_retired else ["maintenance", host, "--for", "10m"]))
        lab.ebb("wait", "--hosts", host, "--timeout", "40s")
        waits += [time.monotonic() - began] * (not is_retired)
        lab.ebb("chaos", "down", host)
        all_go_on()
        lab.ebb("chaos", "revive", host)
        lab.ebb(*(["retire", host, "--undo"] if is_retired else ["maintenance", host, "--for", "0s"]))
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(1.5)
        if not is_retired:
            hand_over("rebalance", "db")
            time.sleep(3.5)
            if not lab.until(lambda host=host: busiest_host() == host, 10):
                raise RuntimeError(f"the clients have not come back to {host}")
            all_go_on()

    outcomes, reader = collections.defaultdict(set), Client(lab.url)
    for mishap in mishaps.copy():
        calls = mishap["calls"]
        values = reader.insist([("GET", key) for key in calls], time.monotonic() + 10)
        is_doubled = any(int(value or 0) > calls[key] for key, value in zip(calls, values))
        outcome = "doubled" if is_doubled else "failed" if mishap.get("error") else "reordered" if calls else "wrong"
        outcomes[mishap["kind"], mishap["worker"].split(".")[0], outcome].add((mishap["name"], mishap["hand_over"]))
    counts = {" ".join(what): len(cases) for what, cases in sorted(outcomes.items())}
    lab.figure = (
        f"{len(hand_overs)} hand-overs of {COPIES} x {len(CLIENTS)} clients, safe to stop in {min(waits, default=0):.1f} to "
        f"{max(waits, default=0):.1f} s: {counts or 'no mishap'}"
    )
    # valkey-glide gives up on a request after 250 ms.
    lab.expect(all((kind, outcome) == ("valkey-glide", "failed") for kind, _, outcome in outcomes), "no client notices")
