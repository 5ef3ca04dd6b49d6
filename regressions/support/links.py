"""Shared by the scenarios about one bad link: a host behind a firewall, and a plain client of its gateway."""

import harness
from harness import *

FAR = "10.9.0.2"


def run(command, **more):
    return subprocess.run(command, shell=True, check=True, text=True, **more)


def ports_from(main):
    """All of a gateway's, as nft writes a range."""
    return f"{main}-{main + 11}"


class FarHost:
    """Starts a cluster of five, with host e-1 in a network namespace of its own. Needs root and nft."""

    def __init__(self, lab, others="a=1,b=1,c=1,d=1", **spec):
        lab.children.append(holder := subprocess.Popen(["unshare", "--net", "sleep", "200"]))
        lab.until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        self.inside = f"nsenter --net=/proc/{holder.pid}/ns/net"
        run(f"ip link add near type veth peer name far netns {holder.pid}")
        run("ip address add 10.9.0.1/24 dev near && ip link set near up")
        run(f"{self.inside} sh -c 'ip address add {FAR}/24 dev far && ip link set far up && ip link set lo up'")
        lab.ebb("up", "--hosts", others, "--listen", "10.9.0.1:7000")
        wrapper = lab.root / "ebb-inside"
        wrapper.write_text(f'#!/bin/sh\nexec {self.inside} {EBB} "$@"\n')
        wrapper.chmod(0o700)
        harness.EBB = str(wrapper)
        lab.agent("e", "e-1", "e", FAR)
        harness.EBB = EBB
        lab.until(lambda: len(lab.get("hosts")) == 5, 10)
        lab.create(members=5, **spec)
        lab.load(1)

        self.gateway = urllib.parse.urlparse(next(u for u in lab.json("endpoint", "db", "--all")["urls"] if FAR in u))
        self.gateway_ports = ports_from(self.gateway.port)
        self.link = Link((FAR, self.gateway.port), self.gateway.password, 30)
        self.keys = [f"count:{n}" for n in range(200)]
        self.done, self.unsure = collections.Counter(), collections.Counter()
        leader, pods = lab.status()["coordinatorHealth"]["leader"], lab.get("pods")
        others = (pod for name, pod in pods.items() if pod["address"] and name != leader and pod["host"] != "e-1")
        self.member = next(others)["address"]
        lab.expect(self.increments_all(), "every key can be written at first")

    def attract_clients(self, url):
        """Gives new connections an address that belongs at this host's gateway."""
        for source in (f"10.9.0.{n}" for n in range(3, 100)):
            run(f"ip address add {source}/24 dev near && ip route change 10.9.0.0/24 dev near src {source}")
            run(f"ip route change local 10.9.0.1 dev near table local src {source}")
            seed = Client(url)
            if seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2][0].decode() == FAR:
                return
        raise RuntimeError("no address belongs there")

    def increments_all(self):
        self.link.send([("INCR", key) for key in self.keys])
        replies = {key: self.link.read() for key in self.keys}
        self.done.update(key for key, reply in replies.items() if isinstance(reply, int))
        self.unsure.update(key for key, reply in replies.items() if str(reply).startswith("UNCERTAIN"))
        return all(isinstance(reply, int) for reply in replies.values())

    def filter(self, rule, hook="input"):
        """Does nothing under --control."""
        if "--control" not in sys.argv:
            run("nft -f -", input=f"table ip cut {{\n chain c {{ type filter hook {hook} priority 0; {rule}; }}\n}}\n")

    def spoil_link(self, verdict):
        """For what this host sends to one member."""
        self.filter(f"ip saddr {FAR} tcp dport {self.member.split(':')[1]} {verdict}")
