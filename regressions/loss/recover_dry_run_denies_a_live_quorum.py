#!/usr/bin/env python3
"""`ebb recover --dry-run` must say what the real run would do, and must not say that a quorum is lost while it serves.

The orchestrator can't reach the coordinators' leader (a firewall rule drops packets between the two). The other four coordinators
answer it and follow that leader, and clients write. The dry run must then be refused as the real run is, with exit 3.

--control leaves the rule out. Needs root and nft, and runs in a network namespace of its own.
"""

from harness import *

if not os.environ.get("EBB_OWN_NETWORK"):
    os.environ["EBB_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

with Lab() as lab:
    # The orchestrator gets a group of its own, by which the rule knows its packets.
    os.setegid(4242)
    lab.ebb("up", "--hosts", "none")
    os.setegid(0)
    for index, zone in enumerate("abcde"):
        lab.agent(zone, f"{zone}-1", zone, f"127.0.1.{index + 1}")
    lab.until(lambda: sum(host["ready"] for host in lab.json("get", "hosts")) == 5, 20)
    lab.create(members=10)
    lab.load(2)
    leader = lab.status()["coordinatorHealth"]["leader"]
    ip, port = lab.get("pods")[leader]["address"].split(":")
    if "--control" not in sys.argv:
        rule = f"meta skgid 4242 ip daddr {ip} tcp dport {port} drop"
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table ip cut {{\n chain out {{ type filter hook output priority 0; {rule}; }}\n}}\n",
        )
    time.sleep(6)
    acked = lab.acked()
    dry = lab.ebb("recover", "db", "--dry-run", check=False)
    lab.say(f"dry run: exit {dry.returncode}: {dry.stdout}{dry.stderr}".strip())
    real = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(f"real run: exit {real.returncode}: {real.stdout}{real.stderr}".strip())
    lab.expect("no quorum" not in dry.stdout and dry.returncode == real.returncode, "the dry run is true")
    lab.figure = f"dry run exit {dry.returncode}, real run exit {real.returncode}; {lab.acked() - acked} writes acknowledged meanwhile"
    subprocess.run(["nft", "flush", "ruleset"], check=True)
