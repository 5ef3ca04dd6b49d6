"""Hosts that each have a network namespace, joined by a bridge, so that all of their traffic is between machines."""

from harness import *

CONTROL_IP = "10.9.0.1"


def run(command):
    subprocess.run(command, shell=True, check=True)


def card(number):
    return f"02:00:00:00:00:{number:02x}"


class Machines:
    """The script's own namespace is the control machine's. Needs root."""

    def __init__(self, lab):
        self.lab, self.entries = lab, {}
        # A bridge with no card of its own takes its lowest port's. A new port would then cut earlier machines off from it.
        run(f"ip link add lan address {card(1)} up type bridge && ip address add {CONTROL_IP}/24 dev lan")

    def add(self, name):
        holder, number = subprocess.Popen(["unshare", "--net", "sleep", "900"]), len(self.entries) + 2
        self.lab.children.append(holder)
        self.lab.until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.002)
        self.entries[name] = entry = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        run(f"ip link add to{number} master lan up type veth peer name own address {card(number)} netns {holder.pid}")
        setup = f"ip address add 10.9.0.{number}/24 dev own && ip link set own up && ip link set lo up"
        subprocess.run([*entry, "sh", "-c", setup], check=True)
        (home := self.lab.root / name).mkdir(mode=0o700)
        self.lab.homes.append(home)
        return home

    def acquaint(self):
        """Tells each machine the others' cards. The kernel learns only 1,024 of those, over all namespaces."""
        lines = "".join(f"neigh replace 10.9.0.{n} lladdr {card(n)} dev own\n" for n in range(2, len(self.entries) + 2))
        for entry in self.entries.values():
            subprocess.run([*entry, "ip", "-batch", "-"], input=lines, text=True, check=True)

    def start(self, name, *words, program=EBB):
        words = [*self.entries[name], program, "--home", self.lab.root / name, *words]
        log = (self.lab.root / f"{name}.log").open("a")
        self.lab.children.append(subprocess.Popen(words, env=self.lab.env, stdout=log, stderr=log))
        return self.lab.children[-1]

    def agent(self, name, program=EBB):
        """As the manual's unit runs it, with the token in its home. Its zone is its name's first letter."""
        flags = ["--token-file", self.lab.root / name / "token", "--name", name, "--zone", name[0]]
        return self.start(name, "agent", "--join", f"https://{CONTROL_IP}:7400", *flags, program=program)

    def convert(self, hosts, *up):
        """Converts an installation from before 0.4.0, whose hosts need the flag too. `up` is the control machine's command."""
        started = [self.start(name, "up", "--convert") for name in hosts]
        self.lab.ebb(*up, "--convert")
        assert all(it.wait() == 0 for it in started)
        for name in hosts:
            self.lab.ebb("down", home=self.lab.root / name)
            self.agent(name)


class Capture:
    """Looks for some words in every packet that crosses the bridge."""

    def __init__(self, lab, words):
        self.child = subprocess.Popen(
            [sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        lab.children.append(self.child)
        self.ask(json.dumps(words))

    def ask(self, line=""):
        """Returns, since the last call, the packets and bytes between hosts, any that it missed, and the words seen."""
        print(line, file=self.child.stdin, flush=True)
        return json.loads(self.child.stdout.readline())


def capture(words):
    import select
    import struct

    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    run("ip link set lan promisc on")
    tap.bind(("lan", 0))
    tap.setsockopt(socket.SOL_SOCKET, 33, 256 * MIB)  # SO_RCVBUFFORCE
    packets, size, seen = 0, 0, set()
    while True:
        missed = struct.unpack("II", tap.getsockopt(263, 6, 8))[1]  # SOL_PACKET, PACKET_STATISTICS
        print(json.dumps({"packets": packets, "bytes": size, "missed": missed, "seen": sorted(seen)}), flush=True)
        packets, size, seen = 0, 0, set()
        # Once it is asked, it goes on until it has caught up, or for 3 s.
        end = float("inf")
        while tap in (ready := select.select([tap, sys.stdin], [], [])[0]) and time.monotonic() < end:
            end = min(end, time.monotonic() + 3) if sys.stdin in ready else end
            packet = tap.recv(1 << 17)
            if socket.inet_aton(CONTROL_IP) not in (packet[26:30], packet[30:34]):
                packets, size = packets + 1, size + len(packet)
            seen.update(word for word in words if word.encode() in packet)
        if not sys.stdin.readline():
            return


if __name__ == "__main__":
    capture(json.loads(sys.stdin.readline()))
