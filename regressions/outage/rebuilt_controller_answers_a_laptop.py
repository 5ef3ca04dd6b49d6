#!/usr/bin/env python3
"""The first of three controllers loses its machine, and is rebuilt from a `recovery` file of before `ebb ca --rotate`.

The other two lead throughout, and a laptop knows all three. Its commands must work, and get no answer from the empty store.
With --control there is no rotation.
"""

from harness import *

with Lab() as lab:
    laptop, up = (
        lab.root / "laptop",
        ("up", "--hosts", "none", "--listen", "127.0.0.1:7400"),
    )
    url = lab.json(*up)["url"]
    for zone in "abc":
        lab.agent(zone, f"{zone}-1", zone)
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    for number in (2, 3):
        lab.homes.append(home := lab.root / f"controller-{number}")
        lab.ebb(
            "up",
            "--join",
            url,
            "--token-file",
            lab.home / "token",
            "--advertise",
            f"127.0.0.{number}",
            home=home,
        )
    assert lab.until(lambda: sum(row["ready"] for row in lab.json("get", "controllers")) == 3, 30)
    lab.create(members=3, coordinators=3, shards=4)
    lab.ebb("connect", url, "--token-file", lab.home / "token", home=laptop)
    copy = (lab.home / "recovery").read_bytes()
    if "--control" not in sys.argv:
        lab.ebb("ca", "--rotate")
        assert lab.until(lambda: "old key" not in lab.complaints(), 20)
    time.sleep(3)

    lab.ebb("down")
    shutil.rmtree(lab.home)
    lab.home.mkdir(mode=0o700)
    (lab.home / "recovery").write_bytes(copy)
    lab.ebb(*up, check=False)
    time.sleep(5)

    answers = collections.Counter()
    commands = [
        ("get", "clusters"),
        ("status",),
        ("status", "db"),
        ("wait", "--all", "--timeout", "20s"),
    ] * 25
    for words in commands + [("scale", "db", "--members", count) for count in (4, 5, 6)]:
        done = lab.ebb(*words, home=laptop, check=False)
        is_right = done.returncode == 0 and "db" in done.stdout
        answers["right" if is_right else f"{words[:2]}: exit {done.returncode}: {done.stdout}{done.stderr}"] += 1
    for answer, count in answers.items():
        lab.say(f"{count} times {answer.strip()}")
    lab.expect(set(answers) == {"right"}, "every command works, and knows the cluster")
    lab.figure = f"{answers['right']} of {answers.total()} commands were answered rightly"
