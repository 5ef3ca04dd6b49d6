#!/usr/bin/env python3
"""A backup that ran through a shrink, with every pod deleted midway, has one unbroken span. In an empty installation it
restores to any instant of that, at other sizes, with just what the clients' history allows.

FULL=1 makes it the main job: 90 members to 54, under 150,000 writes a second. FOLDER=1 uses no S3 server, and --control
deletes no pod.
"""

from restores import *
from s3 import S3

FULL = "FULL" in os.environ
BEFORE, AFTER, RATE, DATA, DRAIN = (90, 54, 150_000, "2GiB", "auto") if FULL else (15, 9, 2000, "32MiB", "2MiB")
RATE, DATA = os.environ.get("RATE", RATE), os.environ.get("DATA", DATA)

with Lab() as lab, tempfile.TemporaryDirectory(dir="/dev/shm") as store:
    signal.alarm(280)
    if "FOLDER" in os.environ:
        place = f"file://{store}"
    else:
        place, server = "s3://backups/db", S3(lab, pathlib.Path(store))
    lab.ebb("up", "--hosts", ",".join(f"{zone}={BEFORE // 5}" for zone in "abcde"))
    lab.create(members=BEFORE, drainRate=DRAIN, backup={"to": place, "every": "15s"})
    lab.load(8)
    assert lab.until(lambda: lab.status()["backup"]["latest"], 30), "the backup did not begin"
    load = ["bench", "db", "--rate", RATE, "--data", DATA, "--mix", "set=1", "--duration", "4m"]
    bench = subprocess.Popen([EBB, "--home", lab.home, *map(str, load)], env=lab.env, stderr=subprocess.DEVNULL)
    lab.children.append(bench)
    historians, lags = [Historian(lab.url, f"h{number}") for number in range(6)], []

    def watch(seconds, is_over=lambda status: False):
        def look():
            status = lab.status()
            lags.append(status["backup"]["lagSeconds"])
            return is_over(status)

        first, held = len(lags), lab.until(look, seconds, 0.25)
        lab.say(f"the lag reached {max(lags[first:])} s")
        return held

    time.sleep(20 * FULL)
    watch(10 if FULL else 5)
    instants = [time.time()]
    lab.scale(AFTER)
    assert watch(60, lambda status: status["drain"]["bytesMoved"] > status["drain"]["bytesLeft"] / 2)
    instants.append(time.time())
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", "--all")
    instants.append(time.time() + 3)
    lab.expect(watch(90, lambda status: status["converged"]), "the shrink ends")
    instants.append(time.time())
    watch(5)
    bench.send_signal(signal.SIGINT)
    for historian in historians:
        historian.stop.set()
        historian.join()
    ended = time.time()
    lab.expect(bench.wait() == 0, "the load got only right answers")
    lab.expect(watch(20, lambda status: unix(status["backup"]["latest"]) > ended), "the backup has the last write")
    lab.say(lab.read_back())
    lab.writers.clear()
    lab.ebb("down")

    spans = lab.json("backup", "list", place)
    lab.expect(len(spans) == 1 and unix(spans[0]["earliest"]) < instants[0], f"there is one span: {spans}")
    lab.say(lab.ebb("backup", "verify", place).stdout)
    empty = lab.root / "empty"
    lab.homes.append(empty)
    lab.ebb("up", "--hosts", "x=4,y=4,z=4", home=empty)
    for number, (at, members) in enumerate(zip([*instants, None], [12, 30, 9, 20, 6] if FULL else [3, 7, 4, 12, 6])):
        instant = check_restore(lab, empty, f"copy{number}", place, historians, members, at)
        lab.say(f"that cut was {(at or instant) - instant:.1f} s before the time asked for")
    lab.figure = f"lag of {sorted(lags)[len(lags) // 2]} s at the median, and {max(lags)} s at most"
