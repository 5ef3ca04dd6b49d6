"""Stories that need a cluster of their own: of another shape, or undisturbed for a minute."""

import random
import shutil
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from changes import FIRST_SPEC, LARGEST, SMALLEST, Changes, document
from faults import SLOWDOWNS, Faults
from home import HOSTS, ZONES, Home
from load import READ_ALL, Load, Step, at_once
from record import CLUSTER, Event, Record, now
from resp import Router
from scans import scan_with_map
from stage import busy, create, until, watched
from workers import Workers

# A shrink then lasts long enough for a slow member to be noticed, or an operator to be frozen.
GENTLE = "256KiB"
STORE = "orchestrator/store.redb"


def cast(home: Home, seed: int) -> tuple[random.Random, Changes, Faults]:
    rng = random.Random(f"{seed}/{home.path.name}")
    return rng, Changes(home, rng), Faults(home, rng)


def members(home: Home) -> list[Event]:
    return list((home.view("status") or {}).get("members", []))


def holds_a_replica(home: Home, name: str) -> bool | None:
    shards = home.view("shards")
    return shards and any(r["member"] == name for s in shards for r in s["replicas"])


def slow_members(home: Home, seed: int) -> None:
    """One member at a time turns slow: in a calm, and in shrinks that kills or a deletion of every pod then hit."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)

    def await_sidelining(name: str) -> None:
        until(
            lambda: (
                any(m["name"] == name and m["sidelined"] for m in members(home))
                and holds_a_replica(home, name) is False
            ),
            60,
        )

    def slow_one_down(
        slowdown: str, harm: Callable[[], None] | None, alone: bool = False
    ) -> None:
        changes.apply(members=LARGEST, zones=None)
        changes.settle()
        if harm:
            changes.apply(members=LARGEST - 2, zones=None, drainRate=GENTLE)
            until(changes.leavers, 5)
        zones = {m["name"]: m["zone"] for m in members(home) if not m["stage"]}
        sizes = Counter(zones.values())
        name = rng.choice([m for m, z in zones.items() if (sizes[z] == 1) == alone])
        starts = [home.run(f"chaos slow {name} {slowdown}")["start"]]
        await_sidelining(name)
        if harm:
            harm()
        changes.apply(drainRate="auto")
        changes.settle()
        # A restart of every pod may have given it its place back. One that is now
        # the whole of its zone may keep it, since a slow zone is blamed on nobody.
        if not alone:
            starts.append(now())
            await_sidelining(name)
        load.each(load.write_to_each(home.view("shards")), "sidelined", 20)
        faults.heal()
        cured = now()
        until(lambda: holds_a_replica(home, name), 150)
        home.record.add("slowed", member=name, starts=starts, cured=cured)

    with watched(home, load):
        load.fill(groups=600, size=40_000)
        harms = [None, faults.kill_members, faults.delete_pods]
        with busy(load):
            for slowdown, harm in zip(rng.sample(SLOWDOWNS, len(harms)), harms):
                slow_one_down(slowdown, harm)
            slow_one_down(rng.choice(SLOWDOWNS), faults.delete_pods, alone=True)
        changes.settle()


def hung_operators(home: Home, seed: int) -> None:
    """The first hangs in mid-shrink. The second outlives its replacement, and wakes after its shrink was cancelled."""
    _, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC | {"drainRate": GENTLE}, seed)

    def hang(size: int, outlives: bool) -> None:
        changes.scale(size)
        until(changes.leavers, 5)
        (old,) = home.pods("operator")
        # A frozen agent can't kill it.
        agent = [h["pid"] for h in home.view("get hosts") if h["name"] == old["host"]]
        home.signal([old["pid"], *agent] if outlives else [old["pid"]], SIGSTOP)
        start = now()
        if outlives:
            changes.cancel()
        until(lambda: set(faults.operator()) - {old["pid"]}, 60)
        if outlives:
            until(lambda: not any(m["stage"] for m in members(home)), 20)
            before, lives = home.view("ledger"), home.owns(old["pid"])
            home.signal([old["pid"]], SIGCONT)
            time.sleep(4)
            after = home.view("ledger")
            home.record.add("woken", lived=lives, before=before, after=after)
            home.signal(agent, SIGCONT)
        changes.settle()
        until(lambda: not home.owns(old["pid"]), 5)
        home.record.add("hung", pid=old["pid"], start=start, left=home.owns(old["pid"]))

    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            hang(LARGEST - 2, outlives=False)
            hang(SMALLEST, outlives=True)


def outrun_copies(home: Home, seed: int) -> None:
    """A cap holds a drain back while writes are light, and yields once they outrun its copies."""
    rng, changes, _ = cast(home, seed)
    cap = 8 << 10
    spec = {
        "members": 4,
        "coordinators": 3,
        "shards": 4,
        "drainRate": f"{cap >> 10}KiB",
    }
    load = create(home, "--hosts a=2,b=1,c=1", spec, seed)

    def overwrite(group: str) -> None:
        client, value = load.client(f"flood-{group}", 15), rng.randbytes(128 << 10)
        while not flood.stopping.wait(0.02):
            unique = b"%d " % next(load.serial) + value
            client.attempt(group, [[["SET", "a", unique]]], "flood")
        client.router.reset()

    with watched(home, load):
        load.fill(groups=400, size=40_000)
        writes = load.write_to_each(home.view("shards"))
        flood = Workers(overwrite, [(group,) for group, _ in writes])
        with busy(load):
            start = now()
            changes.ask(f"scale {CLUSTER} --members 3", {"members": 3})
            time.sleep(8)
            flooded = now()
            flood.start()
            try:
                changes.settle()
            finally:
                flood.stop()
            home.record.add("capped", start=start, flooded=flooded, cap=cap)


def free_ports(count: int) -> range:
    """Below those that Ebb and the kernel give out. Runs side by side draw different ones."""
    while True:
        first = random.SystemRandom().randrange(2000, 9000, count)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return range(first, first + count)


def reused_ports(home: Home, seed: int) -> None:
    """With no port to spare, a new member gets a removed one's, while a client keeps its map and its connections."""
    rng, changes, faults = cast(home, seed)
    ports, zones = free_ports(10), {"a": 2, "b": 2, "c": 2}
    spec = {"members": 6, "coordinators": 3, "shards": 12}
    load = create(
        home, f"--hosts a=1,b=1,c=1 --ports {ports[0]}-{ports[-1]}", spec, seed
    )

    def owners() -> dict[str, str]:
        return {pod["address"]: pod["name"] for pod in home.pods("member")}

    def replace_one_in(zone: str) -> None:
        writes = load.write_to_each(home.view("shards"))
        client, before = load.client(f"keeper{next(load.serial)}", 15), owners()
        old_map = client.router.addresses()
        for address in old_map:
            client.router.connection_to(address)
        for counts in [zones | {zone: 1}, zones]:
            changes.apply(members=sum(counts.values()), zones=counts)
            changes.settle()
        heirs = [name for at, name in owners().items() if before.get(at, name) != name]
        until(lambda: any(s["primary"] in heirs for s in home.view("shards")), 20)
        start, leaders = now(), {s["primary"] for s in home.view("shards")}
        stuck = [
            g for g, step in writes if not client.insist(g, step, "keep", now() + 3)
        ]
        client.router.reset()
        if leaders.intersection(heirs):
            home.record.add("reused", heirs=heirs, start=start, unanswered=stuck)
        scan_with_map(load.url, old_map, home.record)

    with watched(home, load):
        load.fill(groups=200, size=1000)
        reads = [(group, [READ_ALL]) for group in load.groups]
        with busy(load):
            for zone in rng.sample(list(zones), 2):
                replace_one_in(zone)
            home.run(f"chaos down {rng.choice(list(zones))}")
            load.each(reads, "two zones left", 20)
            faults.heal()
            changes.settle()


def even_shrink(home: Home, seed: int) -> None:
    """Evenly spread data, and no other load, so that what each survivor holds is known."""
    rng, changes, faults = cast(home, seed)
    load = create(
        home, f"--hosts {HOSTS}", FIRST_SPEC | {"members": 15, "shards": 128}, seed
    )
    with watched(home, load):
        load.fill(groups=5000, size=8000)
        for size in [rng.randint(9, 11), rng.randint(6, 7)]:
            changes.ask(f"scale {CLUSTER} --members {size}", {"members": size})
            faults.linger(0.5)
            faults.delete_pods()
            changes.settle()
            home.record.add("shrunk", shards=home.view("shards"), members=members(home))


def old_maps(home: Home, seed: int) -> None:
    """A client scans by its map of a small cluster, after a growth and after members lost their disks."""
    _, changes, faults = cast(home, seed)
    spec = FIRST_SPEC | {"members": 5, "drainRate": "auto"}
    load = create(home, f"--hosts {HOSTS}", spec, seed)

    def grow() -> None:
        changes.apply(members=15, zones=None)

    def shrink() -> None:
        changes.scale(LARGEST - 2)

    def move() -> None:
        home.run("delete pods --all --new-addresses")

    with watched(home, load):
        load.fill(groups=600, size=1000)
        maps = []
        faults.take_snapshot()
        with busy(load):
            for step in [grow, faults.old_disk, faults.empty_disks, move, shrink]:
                maps.append(Router(load.url, 15).addresses())
                step()
                faults.attend_to_a_reboot()
                changes.settle()
                for addresses in {tuple(maps[0]), tuple(maps[-1])}:
                    scan_with_map(load.url, list(addresses), home.record)


def broken_hardware(home: Home, seed: int) -> None:
    """Bits flip, disks hang, a member stays dead and a host is lost for good, each during a change of size."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)

    def flip_bits() -> None:
        fullest = max(changes.staying_coordinators(), key=lambda m: m["bytes"])
        folders = {v["member"]: Path(v["path"]) for v in home.view("get volumes")}
        # A new cluster may not have flushed yet.
        until(lambda: any(folders[fullest["name"]].glob("data/*.table")), 60)
        for place in ["coordinator", "log", "table"]:
            home.run(f"chaos flip-bit {fullest['name']} --in {place}")
        faults.linger()
        faults.delete_pods()

    def hang_disks() -> None:
        pods = [rng.choice(faults.members_in([z])) for z in faults.some_zones(2)]
        names = " ".join(pod["name"] for pod in pods)
        home.run(f"chaos slow {names} --disk 1h")
        # Members take a moment to learn of a slowdown.
        time.sleep(1)
        load.each(load.write_to_each(home.view("shards")), "hung disks", 20)
        faults.heal()
        # A sync that has begun takes its full time.
        faults.chaos(f"kill {names}")

    def lose_a_member() -> None:
        changes.apply(replaceAfter="3s")
        home.run(f"chaos down {rng.choice(changes.staying_coordinators())['name']}")
        changes.settle()
        changes.apply(replaceAfter=None)

    def lose_a_host() -> None:
        host = rng.choice(changes.staying_coordinators())["host"]
        home.run(f"chaos down {host}")
        until(lambda: len(faults.agents()) < 2 * len(ZONES), 15)
        changes.ask(f"forget {host}")

    with watched(home, load):
        load.fill(groups=600, size=40_000)
        harms = [*rng.sample([flip_bits, hang_disks, lose_a_member], 3), lose_a_host]
        with busy(load):
            for harm in harms:
                changes.resize()
                home.record.add("action", name=harm.__name__)
                harm()
                changes.settle()


@contextmanager
def orchestrator_down(home: Home, faults: Faults) -> Iterator[None]:
    home.signal([home.orchestrator()], SIGKILL)
    faults.linger(1)
    yield
    home.run("up")


@contextmanager
def adopted_shrink(
    home: Home, seed: int, changes: Changes, faults: Faults, drain_rate: str
) -> Iterator[Callable[[], None]]:
    """A shrink under load, whose store the caller harms. It yields what awaits the adoption and then deletes every pod.

    The ledger and the generation start again, so they are watched only from then on.
    """
    load = create(
        home, f"--hosts {HOSTS}", FIRST_SPEC | {"drainRate": drain_rate}, seed
    )
    load.fill(groups=600, size=20_000)
    with ExitStack() as watch, busy(load):

        def delete_pods_once_adopted() -> None:
            until(lambda: home.view("get clusters"), 30)
            watch.enter_context(watched(home, load))
            faults.delete_pods()

        home.run(f"scale {CLUSTER} --members {SMALLEST}")
        until(changes.leavers, 5)
        yield delete_pods_once_adopted
        changes.settle()
        home.record.add("adopted", wanted=SMALLEST, members=members(home))


def lost_store(home: Home, seed: int) -> None:
    """The store is lost in mid-shrink."""
    _, changes, faults = cast(home, seed)
    with adopted_shrink(
        home, seed, changes, faults, "1MiB"
    ) as delete_pods_once_adopted:
        with orchestrator_down(home, faults):
            (home.path / STORE).rename(home.path / "lost-store")
        delete_pods_once_adopted()


def old_store(home: Home, seed: int) -> None:
    """After a shrink, the store goes back to before it. It then lists members that are gone."""
    _, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)
    load.fill(groups=600, size=20_000)
    with ExitStack() as watch, busy(load):
        with orchestrator_down(home, faults):
            shutil.copy(home.path / STORE, home.path / "old-store")
        home.run(f"scale {CLUSTER} --members {SMALLEST}")
        home.run(f"wait {CLUSTER} --timeout 90s")
        with orchestrator_down(home, faults):
            (home.path / "old-store").replace(home.path / STORE)
        watch.enter_context(watched(home, load))
        faults.delete_pods()
        changes.settle()
        home.record.add("adopted", wanted=SMALLEST, members=members(home))


def skewed_clocks(home: Home, seed: int) -> None:
    """Every wall clock but the orchestrator's is up to a day off, and keeps jumping."""
    rng, changes, faults = cast(home, seed)
    library, source = home.path.with_suffix(".so"), Path(__file__).with_name("skew.c")
    if subprocess.call(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"]):
        raise OSError(f"{source} didn't compile")
    home.environment["LD_PRELOAD"] = str(library)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)
    harms = [faults.freeze_members, faults.partition, faults.delete_pods]

    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for harm in rng.sample(harms * 2, 2 * len(harms)):
                changes.resize()
                harm()
                faults.heal()
                changes.settle()
                load.each(load.write_to_each(home.view("shards")), "skewed", 20)
        logs = [home.run(f"logs {m['name']}")["out"] for m in members(home)]
        times = [datetime.fromisoformat(log.split()[0]).timestamp() for log in logs]
        if max(times) - min(times) < 3600:
            raise ValueError("the members' logs show that no clock was skewed")


def first_write(home: Home, seed: int) -> None:
    """A cluster is created while a zone that its coordinators need is down, and every pod is deleted meanwhile."""
    rng, changes, faults = cast(home, seed)
    home.run(f"up --hosts {HOSTS}")
    home.run(f"chaos down {rng.choice(ZONES)}")
    zones = dict.fromkeys(ZONES, 2)
    home.run("apply -f -", document(FIRST_SPEC | {"zones": zones}))
    until(lambda: home.execute(["endpoint", CLUSTER])["code"] == 0, 10)
    load = Load(home.view("endpoint")["url"], home.record, seed)
    client, group = load.client("first", 1), load.new_group()

    def is_written(seconds: float) -> bool:
        return client.insist(group, [["SET", "a", b"first"]], "first", now() + seconds)

    for step, seconds in [(faults.delete_pods, 4), (faults.heal, 30)]:
        if written := is_written(3):
            break
        step()
        if written := is_written(seconds):
            break
    status = home.view("status")
    home.record.add("first-write", written=written, status=status, zones=len(zones))
    client.router.reset()
    with watched(home, load):
        faults.heal()
        changes.settle()


def held_config(home: Home, seed: int) -> None:
    """Every pod is deleted while a pause holds a new config back."""
    _, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)
    old, writes = changes.spec()["config"], load.write_to_each(home.view("shards"))
    with watched(home, load), busy(load):
        home.run(f"pause {CLUSTER}")
        changes.apply(config={"logLevel": "warn", "cacheSize": "7MiB"})
        faults.delete_pods()
        load.each(writes, "paused", 20)
        time.sleep(2)
        until(lambda: all(m["up"] for m in members(home)), 10)
        home.record.add("held", config=old, members=members(home))
        home.run(f"resume {CLUSTER}")
        changes.settle()


def too_few_disks(home: Home, seed: int) -> None:
    """All three disks of some shards are lost, and `recover` gives those up. In the end every disk is lost."""
    rng, changes, faults = cast(home, seed)
    spec = FIRST_SPEC | {"members": 15, "coordinators": 3}
    load = create(home, f"--hosts {HOSTS}", spec, seed)
    shards, voters = home.view("shards"), set(home.view("status")["coordinators"])

    def holders(shard: Event) -> set[str]:
        return {replica["member"] for replica in shard["replicas"]}

    def writes_to(shards: list[Event]) -> list[tuple[str, Step]]:
        return [job for _ in range(10) for job in load.write_to_each(shards)]

    def wipe(names: str, jobs: list[tuple[str, Step]]) -> None:
        for verb in ["down", "wipe", "drop-marks", "revive"]:
            home.run(f"chaos {verb} {names}")
        before = len(forfeit.record.events)
        reads: list[tuple[str, Step]] = [(group, [READ_ALL]) for group, _ in jobs]
        for _ in range(2):
            for work in [reads, jobs]:
                time.sleep(3)
                at_once([forfeit.client("lost", 1) for _ in work], work, "lost")
            faults.delete_pods()
        served = [op for op in forfeit.record.events[before:] if op["outcome"] == "ok"]
        home.record.add("wiped", names=names, served=served)

    # The coordinators keep their quorum.
    victims = rng.choice([h for h in map(holders, shards) if len(h & voters) < 2])
    spared = [shard for shard in shards if holders(shard) != victims]
    # What `recover` is allowed to lose stays out of the record.
    forfeit = Load(load.url, Record(), seed)
    doomed = forfeit.write_to_each([s for s in shards if s not in spared])
    forfeit.each(doomed, "fill", 20)
    with watched(home, load):
        load.each(writes_to(spared), "fill", 20)
        wipe(" ".join(victims), doomed)
        load.each(writes_to(spared), "beside lost shards", 20)
        changes.ask(f"recover {CLUSTER} --dry-run")
        home.run(f"recover {CLUSTER} --accept-data-loss {CLUSTER}")
        changes.settle()
        load.each(jobs := load.write_to_each(shards), "recovered", 20)
    wipe(" ".join(ZONES), jobs)
