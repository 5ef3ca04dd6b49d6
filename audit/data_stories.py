"""Stories aimed at a request's path and at a shard's copies."""

import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from signal import SIGKILL

from changes import FIRST_SPEC
from home import HOSTS, Home
from load import READ_ALL, Client, Load, Step, at_once
from record import CLUSTER, Event, Record, now
from resp import Pinned, Proxied, Router
from scans import scan_with_map
from short_stories import cast, members
from stage import busy, create, until, watched
from workers import Workers

# More than a gateway takes from one connection at a time.
LONG_PIPELINE = 1100


def holders(shard: Event) -> list[str]:
    return [replica["member"] for replica in shard["replicas"]]


def dying_gateways(home: Home, seed: int) -> None:
    """First only pods die, which may close no connection. Then gateways and whole hosts die and freeze too."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)

    def lose_replies() -> None:
        """Entries reach frozen followers, whose primaries die before they can answer."""
        one, other = faults.some_zones(2)
        primaries = [pod["pid"] for pod in faults.members_in([other])]
        faults.freeze(faults.members_in([one]), 0.3)
        home.signal(primaries, SIGKILL)
        faults.thaw()

    def lose_a_machine() -> None:
        home.run(f"chaos down {rng.choice(members(home))['host']}")
        load.each(load.write_to_each(home.view("shards")), "machine down", 20)

    of_pods = [lose_replies, faults.delete_pods, faults.kill_members]
    of_hosts = [faults.kill_gateways, faults.freeze_gateways, lose_a_machine]
    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for harms in [of_pods, of_pods, of_pods + of_hosts, of_hosts]:
                changes.resize()
                for harm in rng.sample(harms, len(harms)):
                    home.record.add("action", name=harm.__name__)
                    harm()
                    faults.linger(1.5)
                faults.heal()
                changes.settle()
                load.each(load.write_to_each(home.view("shards")), "healed", 20)


def hand_overs(home: Home, seed: int) -> None:
    """The clients' gateway hands them over, for each of its reasons in turn, while pods die."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)

    def clients_host() -> str:
        used = Counter(
            e.get("port") for e in home.record.events[-1000:] if "replies" in e
        )
        ports = home.gateway_ports()
        return max(ports, key=lambda host: used[ports[host]])

    def seal(line: str, undo: str, host: str) -> None:
        changes.ask(f"{line} {host}")
        faults.linger(1)
        rng.choice([faults.kill_members, faults.delete_pods])()
        home.run(f"wait --hosts {host} --timeout 90s")
        address = (Router(load.url, 15).endpoint[0], home.gateway_ports()[host])
        routers = [Pinned(load.url, 15, address), Proxied(load.url, address)]
        clients = [Client(f"late{next(load.serial)}", r, home.record) for r in routers]
        start = now()
        at_once(clients, load.write_to_each(home.view("shards"))[:2], "sealed")
        time.sleep(2)
        home.record.add("safe-to-stop", port=address[1], start=start)
        changes.ask(f"{undo} {host}")

    def slow_its_network(host: str) -> None:
        names = [member["name"] for member in members(home) if member["host"] == host]
        home.run(f"chaos slow {' '.join(names)} --link 150ms")
        until(lambda: clients_host() != host, 30)
        time.sleep(5)

    reasons: list[Callable[[str], None]] = [
        partial(seal, "retire", "retire --undo"),
        partial(seal, "maintenance --for 10m", "maintenance --for 0s"),
        slow_its_network,
    ]
    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for reason in rng.sample(reasons, len(reasons)):
                time.sleep(2)
                reason(clients_host())
                faults.heal()
                changes.settle()
                load.each(load.write_to_each(home.view("shards")), "healed", 20)


def long_outages(home: Home, seed: int) -> None:
    """Pipelines, long and short, run into outages that end before and after each of a gateway's two deadlines."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)

    def overwrite(stream: Callable[[], Workers], router: Router, depth: int) -> None:
        client = Client(f"outage{next(load.serial)}", router, home.record)
        group, sent = load.new_group(), 0
        while not stream().stopping.wait(0.001 * depth):
            values = [b"v%d" % next(load.serial) for _ in range(depth)]
            steps: list[Step] = [[["SET", "a", value, "GET"]] for value in values]
            ops = client.attempt(group, steps, "outage")
            sent += depth
            # After a failure it keeps its key, so that a late write would show.
            if sent > 100 and all(op["outcome"] == "ok" for op in ops):
                group, sent = load.new_group(), 0
        router.reset()

    def outage(seconds: float) -> None:
        clients = [
            (lambda: writers, router, depth)
            for depth in [1, 1, 5, 5, LONG_PIPELINE]
            for router in [Router(load.url, 40, b"redis-py"), Proxied(load.url)]
        ]
        writers: Workers = Workers(overwrite, clients)
        pods, zones = home.pods("member"), faults.some_zones(3)
        writers.start()
        try:
            time.sleep(1)
            faults.freeze([pod for pod in pods if pod["zone"] in zones])
            home.signal([p["pid"] for p in pods if p["zone"] not in zones], SIGKILL)
            time.sleep(seconds)
            rng.choice([faults.thaw, faults.delete_pods])()
            faults.heal()
            changes.settle()
        finally:
            writers.stop()

    with watched(home, load):
        for seconds in [2, 4.4, 10, 31]:
            outage(seconds)


def interrupted_copy(home: Home, seed: int) -> None:
    """One slow copy meets a fault after each eighth. Another has a kept file damaged, and then answers the last reads."""
    rng, changes, faults = cast(home, seed)
    spec = {"members": 3, "coordinators": 3, "shards": 1}
    load = create(home, "--hosts a=1,b=1,c=1", spec, seed)
    groups, size = 600, 40_000
    least = groups * size

    def moved() -> int:
        return int((home.view("status") or {}).get("drain", {}).get("bytesMoved", 0))

    def receiver() -> Event:
        return dict(next(v for v in home.view("get volumes") if v["member"] not in old))

    def freeze_each() -> None:
        for pod in home.pods("member"):
            faults.freeze([pod], 1.5)
            faults.thaw()

    def pause_and_delete_pods() -> None:
        """For longer than a receiver waits for a silent source."""
        home.run(f"pause {CLUSTER}")
        time.sleep(2)
        start, before = now(), moved()
        time.sleep(12)
        faults.delete_pods()
        time.sleep(4)
        home.record.add("stood-still", start=start, before=before, after=moved())
        home.run(f"resume {CLUSTER}")

    def kill_the_receiver() -> None:
        home.run(f"chaos kill {receiver()['member']}")

    def kill_the_others() -> None:
        home.run(f"chaos kill {' '.join(old)}")

    def damage_a_kept_file() -> None:
        name, folder = receiver()["member"], Path(receiver()["path"])
        home.run(f"chaos down {name}")
        part = min(folder.rglob("*.part"), key=lambda file: file.stat().st_size < 2000)
        with part.open("r+b") as file:
            byte = file.read(1500)[-1]
            file.seek(1499)
            file.write(bytes([byte ^ 1]))
        home.run(f"chaos revive {name}")

    def replace_one(harms: list[Callable[[], None]]) -> str:
        old[:] = holders(home.view("shards")[0])
        changes.ask(f"replace {CLUSTER} {rng.choice(old)}")
        for step, harm in enumerate(harms, 1):
            until(partial(lambda step: moved() > least * step / 8, step), 60)
            home.record.add("action", name=harm.__name__)
            harm()
        changes.settle()
        return str(receiver()["member"])

    old: list[str] = []
    harms = [freeze_each, kill_the_receiver, kill_the_others]
    harms += [faults.delete_pods, faults.kill_everything, pause_and_delete_pods]
    with watched(home, load):
        load.fill(groups, size)
        load.share_of_large_values = 0
        changes.apply(drainRate="768KiB")
        changes.settle()
        with busy(load):
            start = now()
            replace_one(rng.sample(harms, len(harms)))
            home.record.add("limited", start=start, cap=768 << 10)
            # The clients' small writes add to what had to move.
            held = min(member["bytes"] for member in members(home))
            home.record.add("resumed", least=held, moved=moved())
            changes.apply(drainRate="4MiB")
            changes.settle()
            heir = replace_one([damage_a_kept_file])
        others = " ".join(m["host"] for m in members(home) if m["name"] != heir)
        home.run(f"maintenance {others} --for 5m --force")
        until(lambda: home.view("shards")[0]["primary"] == heir, 30)
        if home.view("shards")[0]["primary"] != heir:
            raise ValueError("the damaged copy never became the primary")


def sole_witness(home: Home, seed: int) -> None:
    """Two of a shard's disks are wiped as the third's host reboots. That disk is first current, and then old."""
    rng, changes, faults = cast(home, seed)
    spec = FIRST_SPEC | {"members": 15, "coordinators": 3}
    load = create(home, f"--hosts {HOSTS}", spec, seed)
    # What `recover` is allowed to lose stays out of the record.
    forfeit = Load(load.url, Record(), seed)
    forfeit.serial = load.serial

    def strike(is_old: bool, writer: Load) -> None:
        shards, voters = home.view("shards"), set(home.view("status")["coordinators"])
        shard = rng.choice([s for s in shards if len(voters & set(holders(s))) < 2])
        witness, *wiped = rng.sample(holders(shard), 3)
        home.run(f"chaos snapshot {witness}")
        changes.settle()
        jobs = [job for _ in range(5) for job in writer.write_to_each([shard])]
        writer.each(jobs, "fill", 20)
        names = " ".join([witness, *wiped])
        home.run(f"chaos down {names}")
        if is_old:
            home.run(f"chaos restore {witness}")
        home.run(f"chaos drop-marks {witness}")
        home.run(f"chaos wipe {' '.join(wiped)}")
        home.run(f"chaos revive {names}")
        before = len(writer.record.events)
        reads: list[tuple[str, Step]] = [(group, [READ_ALL]) for group, _ in jobs]
        for _ in range(2):
            time.sleep(3)
            at_once([writer.client("lost", 3) for _ in reads], reads, "lost")
            faults.delete_pods()
        if is_old:
            served = [e for e in writer.record.events[before:] if e.get("replies")]
            home.record.add("wiped", names=names, served=served)
        until(lambda: all(member["up"] for member in members(home)), 20)
        until(lambda: "ebb recover" in str(home.view("status")["blockers"]), 30)
        changes.ask(f"recover {CLUSTER} --dry-run")
        home.run(f"recover {CLUSTER} --accept-data-loss {CLUSTER}")
        changes.settle()

    with watched(home, load):
        load.fill(groups=600, size=1000)
        strike(False, load)
    strike(True, forfeit)


def splits(home: Home, seed: int) -> None:
    """Each doubling of the shards meets a change of size, a fault, and a member or a gateway that misses it."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC | {"shards": 3}, seed)

    def count() -> int:
        return len(home.view("shards") or [])

    harms = [faults.kill_members, faults.delete_pods, faults.kill_everything]
    harms += [faults.freeze_members, faults.partition, faults.freeze_gateways]
    disks = [faults.old_disk, faults.empty_disks, faults.linger] * 2
    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for harm, disk in zip(rng.sample(harms, 6), rng.sample(disks, 6)):
                before, old_map = count(), Router(load.url, 15).addresses()
                faults.take_snapshot()
                changes.apply(shards=2 * changes.spec()["shards"])
                until(partial(lambda before: count() > before, before), 10)
                for action in rng.sample([harm, harm, changes.resize], 3) + [disk]:
                    home.record.add("action", name=action.__name__)
                    action()
                faults.heal()
                changes.settle()
                load.each(load.write_to_each(home.view("shards")), "split", 20)
                scan_with_map(load.url, old_map, home.record)


def growth_splits(home: Home, seed: int) -> None:
    """With `shards: auto`, a cluster grows to five times its size while every pod is deleted, and shrinks again."""
    _, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", {"members": 5}, seed)

    def all_lead(those: list[Event]) -> bool:
        primaries = {shard["primary"] for shard in home.view("shards") or []}
        return all(member["name"] in primaries for member in those)

    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for size in [25, 8]:
                changes.ask(f"scale {CLUSTER} --members {size}", {"members": size})
                for _ in range(2):
                    faults.linger(2)
                    faults.delete_pods()
                changes.settle()
                shards = home.view("shards")
                grown = home.record.add("grown", shards=shards, members=members(home))
                until(partial(all_lead, grown["members"]), 5)
