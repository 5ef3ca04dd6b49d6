#!/usr/bin/env python3
# Expected to fail
"""Three hosts joined with a token file outside their homes, which is still there. Their disks fill up, and they restart.

Their agents must start, and reads must go on, as they do with 735e710f. With `--control` the file has been deleted.
"""

from harness import *

own_mounts()
with Lab() as lab:
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    token, homes = shutil.copy(lab.home / "token", lab.root / "token"), [lab.root / zone for zone in "abc"]

    def start_agents():
        for home in homes:
            flags = [
                "--join",
                "https://127.0.0.1:7400",
                "--token-file",
                token,
                "--name",
                home.name,
                "--zone",
                home.name,
            ]
            lab.children.append(subprocess.Popen([EBB, "--home", home, "agent", *flags]))

    for home in homes:
        lab.mount(home, "-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs")
    lab.homes += homes
    start_agents()
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    lab.load(1)
    time.sleep(2)
    if "--control" in sys.argv:
        token.unlink()
    for home in homes:
        lab.ebb("down", home=home)
        subprocess.run(["cp", "/dev/zero", "--sparse=never", home / "junk"], capture_output=True)
    start_agents()
    reads = lab.until(lambda: Client(lab.url).call("GET", "base:0") == value_of("base:0", 8192), 30)
    lab.figure = f"{sum(child.poll() is not None for child in lab.children[-3:])} of 3 agents exited"
    lab.expect(reads, "reads go on")
    for home in homes:
        lab.ebb("down", home=home)
        (home / "junk").unlink()
    start_agents()
    lab.converges(40)
