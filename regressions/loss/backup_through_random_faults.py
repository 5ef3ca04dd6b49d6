#!/usr/bin/env python3
"""A backup's span stays unbroken while a small cluster is resized back and forth, faster than the backup's steps, and its
processes are killed and frozen. Random instants of it restore to just what the clients' history allows.

SEED repeats a choice of faults, and --control only resizes.
"""

from restores import *

SEED = int(os.environ.get("SEED", random.randrange(1000)))

with Lab() as lab:
    signal.alarm(280)
    place, dice = f"file://{lab.root}/backups", random.Random(SEED)
    lab.start(mib=4, members=5, backup={"to": place, "every": "10s"})
    latest, filled = lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)), time.time()
    assert lab.until(lambda: latest() > filled, 30), "the backup did not begin"
    historians, began = [Historian(lab.url, f"h{number}") for number in range(3)], time.time()
    for members in itertools.takewhile(lambda _: time.time() < began + 60, itertools.cycle([15, 5])):
        lab.scale(members)
        for fault in dice.choices(["all", "operator", "kill", "freeze"], k=0 if "--control" in sys.argv else 2):
            time.sleep(dice.random())
            lab.say(f"on the way to {members} members: {fault}")
            pod = dice.choice([pod for pod in lab.get("pods").values() if pod["cluster"]] or [None])
            if fault in ("all", "operator"):
                lab.ebb("delete", "pods", "--all" if fault == "all" else "ebb-operator")
            elif pod and fault == "kill":
                lab.ebb("chaos", "kill", pod["name"], check=False)
            elif pod:
                lab.ebb("chaos", "freeze", pod["name"], check=False)
                time.sleep(3)
                lab.ebb("chaos", "thaw", pod["name"], check=False)
        lab.converges(60)
    for historian in historians:
        historian.stop.set()
        historian.join()
    ended = time.time()
    lab.expect(lab.until(lambda: latest() > ended, 20), "the backup has the last write")
    spans = lab.json("backup", "list", place)
    lab.expect(len(spans) == 1, f"there is one span: {spans}")
    lab.ebb("backup", "verify", place)
    for number, at in enumerate([dice.uniform(began, ended) for _ in range(4)] + [None]):
        check_restore(lab, lab.home, f"copy{number}", place, historians, 5 + number, at)
    lab.figure = f"seed {SEED}"
