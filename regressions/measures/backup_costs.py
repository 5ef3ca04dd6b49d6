#!/usr/bin/env python3
"""What a backup costs clients, and how fast a restore is. PART chooses `throughput`, `latency` or `restore`.

The store is in memory, as a real one wouldn't share the members' disk. SCALE=0.1 fits a small machine.
"""

from restores import *
from s3 import KEY, S3, SECRET

PART, SCALE = os.environ.get("PART", "restore"), float(os.environ.get("SCALE", 1))
RATE = os.environ.get("RATE", int(150_000 * SCALE))


def catch_up(lab):
    now = time.time()
    assert lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 120, 0.2)


def processor_seconds(lab):
    """Of the members and the operator."""
    stats = [pathlib.Path(f"/proc/{pod['pid']}/stat").read_text().split() for pod in lab.get("pods").values()]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def alternate(lab, store, members, *load):
    lab.ebb("up", "--hosts", ",".join(f"{zone}={members // 5}" for zone in "abcde"))
    lab.create(members=members)
    lab.ebb("bench", "db", "--duration", "5s", *load)
    for turn in range(8):
        is_on = turn % 4 in (1, 2)
        lab.create(members=members, **({"backup": {"to": f"file://{store}/{turn}"}} if is_on else {}))
        if is_on:
            catch_up(lab)
        before = processor_seconds(lab)
        writes = lab.json("bench", "db", "--duration", "8s", *load)["writes"]
        figures = f"{writes['perSecond']:.0f}/s, p50 {writes['p50Ms']:.1f} ms, p99 {writes['p99Ms']:.1f} ms"
        lab.say(f"{'with' if is_on else 'without'}: {figures}, {processor_seconds(lab) - before:.1f} s of processor")


def download(lab, server, prefix):
    """Fetches every object to the members' disk, 16 at a time, and syncs."""
    curl = ["curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY}:{SECRET}"]
    curl += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    listing = subprocess.check_output([*curl, f"{server.url}/backups?max-keys=10000&prefix={prefix}"], env=lab.env)
    urls = [f"{server.url}/backups/{key}" for key in re.findall("<Key>(.*?)</Key>", listing.decode())]
    with tempfile.TemporaryDirectory(dir=lab.root) as folder:
        os.sync()
        began = time.monotonic()
        subprocess.run(
            [*curl, "-Z", "--parallel-max", "16", "--remote-name-all", *urls],
            cwd=folder,
            env=lab.env,
            check=True,
            capture_output=True,
        )
        os.sync()
        return time.monotonic() - began, sum(file.stat().st_size for file in pathlib.Path(folder).iterdir()) / 1e6


def restore(lab, server, prefix, members):
    seconds, megabytes = download(lab, server, prefix)
    began, most = time.monotonic(), 0
    lab.ebb("restore", "copy", "--from", f"s3://backups/{prefix}", "--members", members)
    while lab.json("status", "copy")["restore"]:
        for pod in lab.get("pods").values():
            if pod["cluster"] == "copy" and pod["pid"]:
                memory = re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{pod['pid']}/status").read_text())
                most = max(most, int(memory[1]) >> 10)
        time.sleep(0.1)
    took = time.monotonic() - began
    lab.say(
        f"{prefix}: {megabytes:.0f} MB to {members} members in {took:.1f} s, at most {most} MiB each; a download takes {seconds:.1f} s"
    )
    lab.ebb("delete", "cluster", "copy", "--destroy-data", "copy")


with Lab() as lab, tempfile.TemporaryDirectory(dir="/dev/shm") as store:
    signal.alarm(290)
    if PART == "throughput":
        alternate(lab, store, 15, "--clients", 64, "--pipeline", 64, "--mix", "set=1")
    elif PART == "latency":
        alternate(lab, store, 5 * math.ceil(18 * SCALE), "--rate", RATE, "--mix", "set=1")
    else:
        server = S3(lab, pathlib.Path(store))
        lab.ebb("up")
        for name, megabytes in ("small", 200 * SCALE), ("large", 2000 * SCALE):
            lab.create(members=5, backup={"to": f"s3://backups/{name}-log"})
            catch_up(lab)
            lab.ebb("bench", "db", "--data", f"{megabytes:.0f}MB", "--rate", 1, "--duration", "1s")
            catch_up(lab)
            began = time.monotonic()
            lab.ebb("backup", "create", "db", "--to", f"s3://backups/{name}-tables")
            lab.say(f"the tables were uploaded in {time.monotonic() - began:.1f} s")
            lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
            for kind, members in ("log", 3), ("tables", 3), ("tables", 15):
                restore(lab, server, f"{name}-{kind}", members)
    lab.figure = PART
