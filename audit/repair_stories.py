"""Stories aimed at what is held back or left out: sidelined members, paused copies, spaced syncs and old logs."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP

from changes import FIRST_SPEC, LARGEST, SMALLEST, document
from data_stories import holders
from home import HOSTS, ZONES, Home
from load import READ_ALL, Step, at_once
from record import CLUSTER, Event, now
from short_stories import GENTLE, cast, holds_a_replica, members
from stage import busy, create, until, watched


def recalled_members(home: Home, seed: int) -> None:
    """A shrink needs a sidelined survivor for its proofs, and a fault comes just as that member is recalled."""
    rng, changes, faults = cast(home, seed)
    spec = FIRST_SPEC | {"drainRate": "auto"}
    load = create(home, f"--hosts {HOSTS}", spec, seed)

    def freeze_it(slow: Event) -> None:
        faults.freeze([slow])

    def wipe_it(slow: Event) -> None:
        faults.chaos(f"wipe {slow['name']}")

    def wipe_two_other_zones(slow: Event) -> None:
        others = " ".join(rng.sample([z for z in ZONES if z != slow["zone"]], 2))
        for verb in ["down", "wipe", "revive"]:
            faults.chaos(f"{verb} {others}")

    def delete_pods(_: Event) -> None:
        faults.delete_pods()

    def shrink_beside_a_slow_one(harm: Callable[[Event], None] | None) -> None:
        slow = rng.choice(home.pods("member"))
        slowdown = rng.choice(["--disk 150ms", "--link 150ms"])
        home.run(f"chaos slow {slow['name']} {slowdown}")
        until(lambda: any(m["sidelined"] for m in members(home)), 60)
        smaller = rng.sample([z for z in ZONES if z != slow["zone"]], 2)
        zones = {zone: 1 if zone in smaller else 2 for zone in ZONES}
        changes.apply(members=LARGEST - 2, zones=zones)
        until(changes.leavers, 5)
        # It sleeps until the recall, so that the fault comes before the proof.
        operator = faults.operator() if harm else []
        home.signal(operator, SIGSTOP)
        start = now()
        until(lambda: "recalled" in str(home.view("status")), 6)
        if harm:
            home.record.add("action", name=harm.__name__)
            harm(slow)
            time.sleep(rng.choice([0, 0, 3.5]))
            home.signal(operator, SIGCONT)
            time.sleep(3.5)
            faults.thaw()
        until(lambda: len(home.view("get volumes")) == LARGEST - 2, 60)
        left = len(home.view("get volumes")) - (LARGEST - 2)
        home.record.add("recall", member=slow["name"], start=start, leavers_left=left)
        # With the leavers gone, only what the proof vouched for is left.
        if not harm:
            wipe_two_other_zones(slow)
        faults.heal()
        changes.apply(members=LARGEST, zones=None)
        changes.settle()
        until(lambda: not any(m["sidelined"] for m in members(home)), 150)
        load.each(load.write_to_each(home.view("shards")), "recalled", 20)

    harms = [None, freeze_it, wipe_it, wipe_two_other_zones, delete_pods]
    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for harm in rng.sample(harms, len(harms)):
                shrink_beside_a_slow_one(harm)


def faults_in_a_pause(home: Home, seed: int) -> None:
    """A pause holds half-done copies. Their members then lose disks, and their shards are split or the shrink is cancelled."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC | {"shards": 16}, seed)

    def is_whole() -> bool:
        counts = (home.view("status") or {}).get("shards", {})
        return bool(counts and 0 < counts["total"] == counts["fullyReplicated"])

    def split() -> None:
        changes.apply(shards=2 * changes.spec()["shards"])

    def wipe_two_zones() -> None:
        faults.wipe(2)

    harms = [wipe_two_zones, faults.empty_disks, faults.kill_everything]
    sequels = [split, changes.cancel, faults.delete_pods]
    with watched(home, load):
        load.fill(groups=800, size=40_000)
        with busy(load):
            # Under a cap, each receiver has the fewest streams for a repair to find free.
            caps = ["4MiB", "4MiB", "auto"]
            for harm, sequel, cap in zip(
                rng.sample(harms, 3), rng.sample(sequels, 3), caps
            ):
                changes.apply(members=SMALLEST, zones=None, drainRate=GENTLE)
                until(changes.leavers, 5)
                time.sleep(rng.uniform(2, 4))
                home.run(f"pause {CLUSTER}")
                start = now()
                changes.apply(drainRate=cap)
                for action in rng.sample([harm, sequel], 2):
                    home.record.add("action", name=action.__name__)
                    action()
                load.each(load.write_to_each(home.view("shards") or []), "paused", 20)
                until(is_whole, 60)
                home.record.add("paused", start=start, is_whole=is_whole())
                home.run(f"resume {CLUSTER}")
                changes.settle()
                changes.apply(members=LARGEST, zones=None, drainRate="auto")
                changes.settle()


def crowded_disk(home: Home, seed: int) -> None:
    """Forty busy logs wait for one disk, so that their syncs are spaced, while the cluster is resized through faults."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)
    home.run("apply -f -", document({"members": 30, "shards": 60}, "other"))
    home.run("wait other --timeout 90s")

    def kill_the_neighbours() -> None:
        pods = home.read("get pods")
        home.signal(
            [p["pid"] for p in pods if p["cluster"] == "other" and p["pid"]], SIGKILL
        )

    harms = [faults.kill_members, faults.freeze_members, faults.delete_pods]
    harms += [kill_the_neighbours, faults.kill_everything]
    bench = "bench other --rate 2500 --skew 0 --mix set=1 --keys 5000 --duration 12s"
    with watched(home, load), ThreadPoolExecutor(1) as pool:
        load.fill(groups=600, size=20_000)
        with busy(load):
            for harm in rng.sample(harms, len(harms)):
                home.run(f"chaos slow {' '.join(ZONES)} --disk 15ms")
                neighbours = pool.submit(home.run, bench)
                time.sleep(3)
                changes.resize()
                home.record.add("action", name=harm.__name__)
                harm()
                faults.thaw()
                load.each(load.write_to_each(home.view("shards") or []), "crowd", 20)
                neighbours.result()
                faults.heal()
                changes.settle()


def old_coordinators(home: Home, seed: int) -> None:
    """Every host reboots, and one coordinator is on an old disk. That needs a person only if the disk proves nothing, and loses nothing."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)
    cases = [(3, True, False), (3, False, False), (5, True, False), (3, True, True)]

    def leave_no_time_to_fail_over() -> None:
        """The old disk is still a replica's, so its shards must wait, and no others."""
        changes.apply(coordinators=5, coordinatorZones=None)
        changes.settle()
        name = rng.choice(changes.staying_coordinators())["name"]
        faults.take_snapshot(name)
        home.run(f"chaos wipe {name}")
        changes.settle()
        until(lambda: holds_a_replica(home, name), 60)
        pods, shards = home.pods("member"), home.view("shards")
        faults.freeze(pods)
        faults.old_disk(with_reboot=True)
        writes = load.write_to_each([s for s in shards if name in holders(s)])
        reads: list[tuple[str, Step]] = [(group, [READ_ALL]) for group, _ in writes]
        faults.await_a_verdict(0)
        for work in [reads, writes]:
            clients = [load.client(f"unproved{next(load.serial)}", 2) for _ in work]
            at_once(clients, work, "unproved")
        tries = [op for op in home.record.of("op") if op["phase"] == "unproved"]
        served = [op for op in tries if op["outcome"] == "ok"]
        home.record.add("wiped", names=name, served=served)
        faults.heal()
        changes.settle()
        load.each(load.write_to_each(home.view("shards")), "rebooted", 20)

    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            for coordinators, predates, is_hasty in rng.sample(cases, len(cases)):
                changes.apply(coordinators=coordinators, coordinatorZones=None)
                changes.settle()
                name = rng.choice(changes.staying_coordinators())["name"]
                faults.take_snapshot(name)
                if predates:
                    home.run(f"chaos wipe {name}")
                changes.settle()
                load.each(load.write_to_each(home.view("shards")), "newer", 20)
                changes.resize()
                faults.old_disk(with_reboot=True)
                faults.heal(is_hasty)
                changes.settle()
                load.each(load.write_to_each(home.view("shards")), "rebooted", 20)
            leave_no_time_to_fail_over()
