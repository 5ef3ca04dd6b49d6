"""A cluster whose hosts and applications each have a network namespace, and whose links can be cut one by one."""

from harness import *
from machines import CONTROL_IP, Machines, card


class Network(Machines):
    def __init__(self, lab, hosts, apps=(), **spec):
        super().__init__(lab)
        self.hosts, self.apps, self.cuts, self.agents = list(hosts), list(apps), set(), {}
        for name in self.hosts + self.apps:
            self.add(name)
        self.numbers = {"control": 1} | {name: n for n, name in enumerate(self.entries, 2)}
        self.acquaint()
        lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
        for name in self.hosts:
            shutil.copy(lab.home / "token", lab.root / name / "token")
            self.agents[name] = self.agent(name)
        lab.until(lambda: len(lab.get("hosts")) == len(self.hosts), 30)
        lab.create(**{"members": len(self.hosts), **spec})
        lab.url = lab.json("endpoint", "db")["url"]
        self.password = Client(lab.url).password

    def ip(self, name):
        return f"10.9.0.{self.numbers[name]}"

    def name_of(self, ip):
        return next(name for name in self.numbers if self.ip(name) == ip)

    def _address(self, pairs, is_cut):
        for source in {source for source, _ in pairs}:
            device = "lan" if source == "control" else "own"
            lines = "".join(
                f"neigh replace {self.ip(to)} lladdr {card(250 if is_cut else self.numbers[to])} dev {device}\n"
                for it, to in pairs
                if it == source
            )
            subprocess.run([*self.entries.get(source, []), "ip", "-batch", "-"], input=lines, text=True, check=True)

    def cut(self, these, those, one_way=False):
        """Packets go to a card that nobody has, so they are lost in silence."""
        pairs = {(a, b) for a in these for b in those if a != b}
        pairs |= set() if one_way else {(b, a) for a, b in pairs}
        self.cuts |= pairs
        self._address(pairs, True)

    def heal(self):
        self._address(self.cuts, False)
        self.cuts = set()

    def local_gateway(self, app, *flags, token="app"):
        file, log = self.lab.root / f"{token}.token", self.lab.root / f"{app}.log"
        if not file.exists():
            made = self.lab.json("token", "create", token, "--role", "gateway", "--cluster", "db", "--user", "default")
            file.write_text(made["tokenFile"])
        earlier = log.stat().st_size if log.exists() else 0
        words = ["gateway", "db", "--connect", f"https://{CONTROL_IP}:7400", "--token-file", file, *flags]
        child = self.start(app, *words)
        self.lab.until(lambda: b"serving" in log.read_bytes()[earlier:], 20, 0.02)
        return child

    def inside(self, name, make):
        """Calls `make` in a thread on that machine. The sockets that it opens stay there."""
        made = []

        def enter():
            with open(self.entries[name][1].partition("=")[2]) as namespace:
                import ctypes

                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            try:
                made.append(make())
            except Exception as error:
                made.append(error)

        (thread := threading.Thread(target=enter)).start()
        thread.join()
        if isinstance(made[0], Exception):
            raise made[0]
        return made[0]

    def gateway_of(self, app):
        """The hosts of its gateway and its standby."""
        slots = self.inside(app, lambda: Link(Client(self.lab.url).seed, self.password).call("CLUSTER", "SLOTS"))
        return [self.name_of(node[0].decode()) for node in slots[0][2:]]

    def pids(self, host, role=""):
        lines = subprocess.run(["ps", "-ww", "-eo", "pid=,args="], capture_output=True, text=True).stdout.splitlines()
        home = f"{self.lab.root / host}"
        return [int(line.split()[0]) for line in lines if f"internal {role}" in line and home in line]
