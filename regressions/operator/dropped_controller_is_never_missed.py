#!/usr/bin/env python3
"""One of three control machines dies, and `ebb status` warns of it. Then another of them reboots.

The two must wait for a person, and say why. After that the installation can't lose one more controller, so `ebb status` must go on warning.
With `--control` that controller restarts without a reboot.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, shards=4)
    second, third = others = [lab.root / name for name in ("second", "third")]
    lab.homes += others
    for number, home in enumerate(others, 2):
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--advertise", f"127.0.0.{number}", home=home)

    def warnings():
        done = lab.ebb("status", "db")
        return [line for line in (done.stdout + done.stderr).splitlines() if "controller" in line]

    lab.ebb("down", home=third)
    assert lab.until(warnings, 10)
    lab.ebb("down", home=second)
    if "--control" not in sys.argv:
        drop_marks(second)
        # Its disk could be an old snapshot, so the two wait for the third, or for a person.
        boot = subprocess.Popen([EBB, "--home", second, "up"], stdout=subprocess.DEVNULL)
        lab.children.append(boot)
        status = lambda: lab.ebb("status", "db", check=False)
        time.sleep(5)
        lab.expect(not lab.until(lambda: not status().returncode, 25, 1), "no timer ends the wait")
        reason = status().stderr
        advice = "after a power cut one more", "Bring them back", "ebb up --recover-controllers"
        lab.expect(all(words in reason for words in advice), f"`ebb status` says why they wait: {reason}")
        boot.kill()
        assert lab.until(lambda: lab.ebb("up", "--recover-controllers", check=False).returncode == 0, 20)
    lab.ebb("up", home=second)
    lab.ebb("up")
    time.sleep(8)
    key = (lab.home / "viewer-key").read_text().strip()
    with socket.create_connection(("127.0.0.1", 7400)) as link:
        link.sendall(f"GET /metrics HTTP/1.0\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {key}\r\n\r\n".encode())
        lab.say("".join(line for line in link.makefile() if line.startswith(("HTTP", "ebb_controller_ready"))))
    lab.figure = (
        f"{sum(row['ready'] for row in lab.json('get', 'controllers'))} controllers run; warnings: {warnings()}"
    )
    lab.expect(warnings(), "`ebb status` warns that a controller is missing")
