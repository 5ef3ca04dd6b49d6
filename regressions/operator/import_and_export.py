#!/usr/bin/env python3
"""Moves in from a Valkey server and a Valkey cluster, undoes a bad deploy from an export, and reads a stopped volume.

Every pod is deleted during the first import, unless --control is given.
"""

import atexit

import redis
from harness import *

KEYS = int(os.environ.get("KEYS", "60000"))


def valkey(port, *flags):
    folder = tempfile.mkdtemp(dir=lab.root)
    words = ["valkey-server", "--port", port, "--dir", folder, "--requirepass", "p@ss", "--save", "", *flags]
    servers.append(subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL))
    time.sleep(0.5)
    return redis.Redis(port=port, password="p@ss")


def imported(*words, code=0):
    done = lab.ebb("import", "db", *words, "-o", "json", check=False)
    assert done.returncode == code, done.stderr
    return json.loads(done.stdout) | {"said": done.stderr}


def exported(name, *words):
    with open(lab.root / name, "wb") as file:
        subprocess.run([EBB, "--home", lab.home, "export", *words], stdout=file, check=True)
    return lab.root / name


def has(values):
    pipeline = db.pipeline(transaction=False)
    [pipeline.get(key) for key in values]
    return pipeline.execute() == list(values.values())


servers = []
atexit.register(lambda: [server.kill() for server in servers])
with Lab() as lab:
    lab.ebb("up")
    lab.create(members=3, coordinators=3, shards=4)
    url = lab.json("endpoint", "db")["url"].replace("//:", "//proxy:")
    db = redis.Redis.from_url(url, socket_timeout=60)
    values = {f"key{n}".encode(): random.randbytes(n % 300) for n in range(KEYS)}
    values |= {b"\xff\r\n": b"\r\n", b"": b"", b"large": random.randbytes(8 << 20)}
    source = valkey(7000)
    lab.expect(imported("--from", "redis://:p%40ss@127.0.0.1:7000")["loaded"] == 0, "an empty server is no error")
    [source.xadd(f"stream{n}", {"name": "x"}) for n in range(3000)]
    lab.expect(
        imported("--from", "redis://:p%40ss@127.0.0.1:7000", code=1)["skipped"] == 3000,
        "a page with no string doesn't end the scan",
    )
    source.flushall()
    source.mset(values), source.set("session", "x", ex=1000)
    source.xadd("user\x1b", {"name": "x"}), source.set("huge", bytes(9 << 20))
    lab.expect(
        imported("--from", "redis://:p%40ss@127.0.0.1:7000", "--dry-run", code=1)["loaded"] and not db.dbsize(),
        "a dry run writes nothing",
    )
    if "--control" not in sys.argv:
        threading.Timer(0.2, lab.ebb, ["delete", "pods", "--all"]).start()
    began = time.time()
    report = imported("--from", "redis://:p%40ss@127.0.0.1:7000", code=1)
    lab.figure = f"{KEYS / (time.time() - began):.0f} keys/s"
    lab.expect(
        (report["loaded"], report["skipped"]) == (len(values) + 1, 2), "it counts what it took and what it couldn't"
    )
    lab.expect('"user\\x1b"' in report["said"] and '"huge"' in report["said"], "and names the latter")
    lab.ebb("wait", "db")
    lab.expect(has(values) and 900 < db.ttl("session") <= 1001, "values and deadlines arrive")

    nodes = [valkey(port, "--cluster-enabled", "yes") for port in (7001, 7002)]
    for number, node in enumerate(nodes):
        node.execute_command("CLUSTER", "ADDSLOTSRANGE", 8192 * number, 8192 * number + 8191)
    nodes[0].execute_command("CLUSTER", "MEET", "127.0.0.1", 7002)
    assert lab.until(lambda: all(b"state:ok" in it.execute_command("CLUSTER", "INFO") for it in nodes), 20)
    spread = {f"spread{n}".encode(): b"v" for n in range(100)}
    [nodes[slot(key.decode()) // 8192].set(key, value) for key, value in spread.items()]
    imported("--from", "redis://:p%40ss@127.0.0.1:7001")
    lab.expect(has(spread), "a cluster's keys come from all its primaries")

    whole = exported("whole", "db")
    db.delete("key1", "session"), db.set("key2", "newer")
    values[b"key2"] = b"newer"
    lab.expect(
        imported("-f", whole, "--only-missing")["loaded"] == 2 and has(values) and db.ttl("session") > 0,
        "only the lost keys are put back",
    )
    cut = exported("cut", "db", "--match", "spread*")
    cut.write_bytes(cut.read_bytes().rpartition(b"*2\r\n")[0][:-1])
    report = imported("-f", cut, code=1)
    lab.expect(
        report["loaded"] == 99 and "command 101, at byte" in report["said"],
        "a cut file says where, and what was loaded",
    )

    lab.ebb("down")
    folder = next(lab.home.glob("hosts/*/volumes/*/data"))
    before = {path: path.read_bytes() for path in folder.iterdir()}
    from_folder = exported("folder", "--from", folder)
    lab.expect(
        before == {path: path.read_bytes() for path in folder.iterdir()}, "reading a folder changes nothing in it"
    )
    lab.ebb("up")
    lab.ebb("wait", "db")
    live = exported("live", "db").read_bytes()
    lab.expect(
        sorted(from_folder.read_bytes().split(b"\r\n")) == sorted(live.split(b"\r\n")), "and gives what the cluster has"
    )
