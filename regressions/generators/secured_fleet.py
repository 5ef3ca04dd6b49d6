#!/usr/bin/env python3
"""Stock clients over rediss:// notice no upgrade and no hand-over, the network shows nothing, and a forgotten host opens nothing.

Five machines serve two clusters that require TLS. They are upgraded, rolled back, upgraded and finalized, with every pod
deleted in each move. Then the authority is rotated, the clients' host is sealed, and it is switched off, replaced and forgotten.
EBB_NEXT is as for upgrades.py. CLIENTS and WAYS may be set. With --control no pod is deleted.
"""

import ssl

from harness import *
from machines import CONTROL_IP, Capture, Machines
from stock_clients import PROGRAMS

NEXT = os.path.abspath(os.environ["EBB_NEXT"])
CLIENTS = os.environ.get("CLIENTS", "redis-py,asyncio,ioredis,node-redis,redis-rs").split(",")
WAYS = os.environ.get("WAYS", "lone,lone,pipeline,transaction,scan,stream")
NAMES, HOSTS, SCANNED, VALUE = ["db", "db2"], ["a-1", "b-1", "c-1", "d-1", "e-1"], 1000, "a value for no stranger"
mishaps, heard, clients = [], {}, []


def listen(name, child):
    for line in child.stdout:
        report = json.loads(line)
        if "calls" in report:
            mishaps.append(f"{name} {report['worker'].split('.')[0]} {'failed' if report.get('error') else 'is wrong'}")
            lab.say(f"{name} {json.dumps(report | {'calls': None})[:400]}")
        else:
            heard[name, report["worker"]] = time.monotonic()


def all_go_on():
    since = time.monotonic()
    lab.expect(lab.until(lambda: min(heard.values()) > since, 20), "every worker goes on")


def connections():
    lines = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True).stdout.splitlines()
    return {tuple(line.split()[2:4]) for line in lines if any(f"pid={child.pid}," in line for child in clients)}


def move(program, *flags):
    version = subprocess.run([program, "--version"], capture_output=True, text=True).stdout.split()[1]
    lab.say(f"ebb upgrade {' '.join(flags)}")
    lab.ebb("upgrade", *flags)
    if "--control" not in sys.argv:
        shown = lambda: lab.ebb("get", "pods", check=False).stdout
        lab.expect(lab.until(lambda: shown().count(version) > 1, 90), "a cluster has moved")
        lab.until(lambda: lab.ebb("delete", "pods", "--all", check=False).returncode == 0, 10)
    lab.ebb("wait", "--all", "--timeout", "120s")
    runs = {row["version"] for kind in ("hosts", "pods", "controllers") for row in lab.json("get", kind)}
    lab.expect(runs == {version}, f"everything runs {version}")
    all_go_on()


def what_opens(home):
    """The API, if it takes the machine's certificate, and any of its files that has a token or a password."""
    holders = subprocess.run(["grep", "-rlsF", "\n".join(secrets), home], capture_output=True, text=True).stdout
    opened = set(holders.splitlines())

    identity = json.loads(next(home.glob("hosts/*/identity.json")).read_text())
    (pem := lab.root / "own.pem").write_text(identity["certificates"]["forPeers"] + identity["key"])
    context = ssl.create_default_context(cafile=authority)
    context.load_cert_chain(pem)
    with context.wrap_socket(socket.create_connection((CONTROL_IP, 7400), 10), server_hostname="api.ebb") as api:
        api.sendall(b"GET /rpc/v1/programs/0 HTTP/1.0\r\n\r\n")
        opened |= {"the API"} if b" 401 " not in api.recv(100) else set()
    return opened


with Lab() as lab:
    signal.alarm(int(os.environ.get("TIMEOUT", 300)) - 20)
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--controllers", "3", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    secrets = [token.split()[1], (lab.home / "token").read_text().split()[1]]
    joins = Capture(lab, [*secrets, "PRIVATE KEY", "peerKey"])
    for host in HOSTS:
        machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    for cluster in NAMES:
        lab.create(cluster, members=5, coordinators=3)
    urls = [lab.json("endpoint", cluster, "--all")["urls"][-1] for cluster in NAMES]
    secrets += [Client(url).password for url in urls]
    words = ["scanned:", VALUE, *secrets[2:]]
    capture = Capture(lab, [*words, *secrets, "INCR\r\n", "LETTER"])
    for url in urls:
        Client(url).insist([("SET", f"scanned:{n}", VALUE) for n in range(SCANNED)], time.monotonic() + 20)
    lab.expect(capture.ask()["seen"] == sorted(words), "the capture shows a plain client's keys, values and passwords")
    lab.expect(not joins.ask()["seen"], "it showed no secret while hosts joined and clusters were made")
    joins.child.kill()

    (authority := lab.root / "ca.pem").write_text(lab.ebb("ca").stdout)
    trusting = os.environ | {"SSL_CERT_FILE": str(authority), "NODE_EXTRA_CA_CERTS": str(authority)}
    for cluster in NAMES:
        lab.create(cluster, members=5, coordinators=3, tls={"clients": "required"})
        url = lab.json("endpoint", cluster, "--tls")["url"]
        cli = ["redis-cli", "-c", "-u", url, "--cacert", authority, "SET", "scanned:1", VALUE]
        lab.expect(subprocess.run(cli, capture_output=True, text=True).stdout.strip() == "OK", "redis-cli writes")
        for kind in CLIENTS:
            words = [*PROGRAMS[kind], url, f"{cluster}.{kind}", WAYS, "1", str(SCANNED)]
            clients.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True, env=trusting))
            lab.children.append(clients[-1])
            threading.Thread(target=listen, args=(f"{cluster}.{kind}", clients[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len({name for name, _ in list(heard)}) == len(clients), 30), "all have begun")
    time.sleep(2)
    before = connections()
    for program, *flags in (NEXT, "--to", NEXT), (EBB, "--rollback"), (NEXT, "--to", NEXT), (NEXT, "--finalize"):
        move(program, *flags)
    lab.expect(not mishaps, f"no client notices the upgrades {mishaps or ''}")
    kept = len(before & connections())

    lab.ebb("ca", "--rotate")
    lab.expect(lab.until(lambda: "old key" not in lab.complaints(), 20), "the rotation finishes")
    host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
    lab.expect(what_opens(lab.root / host) == {"the API"}, f"the files of {host} open only the API, as that host")
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "60s")
    all_go_on()
    # Known issues, which hand_over_fails_node_redis_scans.py and hand_overs.py show.
    others = [it for it in mishaps if not it.endswith(("node-redis scan failed", "ioredis scan failed"))]
    lab.expect(not others, f"nor the rotation or the hand-over {others or ''}")
    lab.ebb("down", home=lab.root / host)
    (machines.add(spare := f"{host[0]}-2") / "token").write_text(token)
    machines.agent(spare)
    lab.until(lambda: spare in lab.get("hosts"), 20)
    lab.ebb("forget", host)
    lab.ebb("wait", "--all", "--timeout", "120s")
    all_go_on()
    # A scan stays at its gateway, so it fails if that is switched off. node-redis fails its own when it moves.
    others = [mishap for mishap in mishaps if not mishap.endswith("scan failed")]
    lab.expect(not others, f"nor that the host is switched off {others or ''}")

    lab.expect(not what_opens(lab.root / host), "once it is forgotten, they open nothing")
    machines.agent(host)
    said = lambda: (lab.root / f"{host}.log").read_text()
    lab.expect(lab.until(lambda: "was forgotten" in said(), 20), "its agent is told why it can't join")
    time.sleep(5)
    links = subprocess.run([*machines.entries[host], "ss", "-Htn", "state", "established"], capture_output=True)
    time.sleep(3)
    later = subprocess.run(links.args, capture_output=True)
    ends = [{tuple(line.split()[2:4]) for line in done.stdout.decode().splitlines()} for done in (links, later)]
    lasting = [far for _, far in ends[0] & ends[1] if far.split(":")[0] not in (CONTROL_IP, _.split(":")[0])]
    lab.expect(not lasting and host not in lab.get("hosts"), f"its members and gateway keep no link {lasting or ''}")

    found = capture.ask()
    lab.expect(found["bytes"] > MIB and not found["seen"], f"the capture shows no key, value or password {found}")
    lab.figure = (
        f"{kept} of {len(before)} connections kept through the upgrades; nothing readable in {found['packets']} packets "
        "between hosts "
        f"({found['bytes'] / MIB:.0f} MiB, {found['missed']} missed)"
    )
