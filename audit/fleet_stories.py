"""Stories about what clusters share: disks, rollouts, the orchestrator's store and its controllers."""

import os
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals

from changes import FIRST_SPEC, SMALLEST, document
from home import HOSTS, Home, is_stopped
from record import CLUSTER, Event, now
from short_stories import STORE, adopted_shrink, cast, members, orchestrator_down
from stage import busy, create, until, watched

SIX = {"members": 6, "coordinators": 3, "shards": 24}
SIX_HOSTS = "--hosts a=2,b=2,c=2"
MIB = 1 << 20
PAGE_RECORDS = 256


def leave_free(disk: Path, free: int) -> None:
    """As another program might."""
    with (disk / "filler").open("ab") as filler, suppress(OSError):
        size = shutil.disk_usage(disk).free - free
        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)


def full_disks(home: Home, seed: int) -> None:
    """Two clusters shrink onto small disks, which other files first narrow and then fill."""
    rng, changes, faults = cast(home, seed)
    disks = [home.path / f"hosts/{z}-{n}/volumes" for z in "abc" for n in (1, 2)]
    for disk in disks:
        disk.mkdir(parents=True)
        if subprocess.call(["mount", "-ttmpfs", "-osize=400m", "disk", disk]):
            raise OSError(f"{disk} wasn't mounted")
    load = create(home, SIX_HOSTS, SIX, seed)
    load.share_of_large_values = 0
    home.run("apply -f -", document(SIX, "other"))
    home.run("wait other --timeout 90s")

    def narrow(room: int) -> None:
        """Each disk holds 48 MiB. The shrinks need 48 more if both clusters keep its host, and 24 if one does."""
        for disk in disks:
            leave_free(disk, (128 + room) * MIB)
        time.sleep(2)

    def free() -> None:
        for disk in disks:
            (disk / "filler").unlink(missing_ok=True)
        time.sleep(2)

    with watched(home, load):
        load.fill(groups=1200, size=40_000)
        home.run("bench other --data 48MiB --value-size 32KiB --rate 10 --duration 1s")
        with busy(load):
            narrow(34)
            changes.ask("scale --all --members 3", expect=(3,))
            free()
            home.run("pause --all")
            changes.ask("scale --all --members 3", {"members": 3})
            narrow(17)
            home.run("resume --all")
            frees: list[int] = []

            def keep_narrow() -> None:
                """Logs shorten as a disk runs low, which would make room for the drains."""
                frees.extend(shutil.disk_usage(disk).free for disk in disks)
                for disk in disks:
                    leave_free(disk, (128 + 17) * MIB)

            for harm in [faults.linger, faults.delete_pods, faults.kill_members]:
                harm()
                until(keep_narrow, 4)
            load.each(load.write_to_each(home.view("shards")), "squeezed", 20)
            statuses = home.read("status")
            home.record.add("squeezed", least_free=min(frees), statuses=statuses)

            start = now()
            for disk in rng.sample(disks, 4):
                leave_free(disk, 0)
            time.sleep(4)
            faults.delete_pods()
            time.sleep(4)
            free()
            home.run("wait --all --timeout 120s")
            home.record.add("cramped", start=start)
            changes.settle()


def rollout(home: Home, seed: int) -> None:
    """Four clusters shrink in turn while everything dies. Then a config that can't start is rolled out."""
    rng, changes, faults = cast(home, seed)
    spec, others = SIX | {"drainRate": "1MiB"}, ["other-1", "other-2", "other-3"]
    load = create(home, SIX_HOSTS, spec, seed)
    home.run("apply -f -", "\n---\n".join(document(spec, name) for name in others))
    home.run("wait --all --timeout 90s")
    at_once, soak = rng.randint(1, 2), 4

    def generations() -> Event:
        return {c["name"]: c["generation"] for c in home.read("get clusters")}

    with watched(home, load):
        load.fill(groups=400, size=20_000)
        with busy(load):
            home.run(f"scale --all --members 3 --at-once {at_once} --soak {soak}s")
            for harm in [faults.delete_pods, faults.kill_everything] * 2:
                faults.linger(4)
                harm()
            home.run("wait --all --timeout 180s")
            home.record.add(
                "rollout",
                at_once=at_once,
                soak=soak,
                wanted=3,
                ledgers={name: home.read(f"ledger {name}") for name in generations()},
                sizes=Counter(v["cluster"] for v in home.read("get volumes")),
            )
            changes.settle()
            bad = changes.spec() | {"config": {"cacheSize": "900TiB"}}
            before = generations()
            file = "\n---\n".join(document(bad, name) for name in [*others, CLUSTER])
            home.run("apply -f - --at-once 1", file)
            faults.delete_pods()
            home.run("wait --all --timeout 90s", expect=(1,))
            faults.kill_everything()
            time.sleep(5)
            home.record.add("halted", before=before, after=generations())
            home.run("cancel --all")
            changes.settle()


def lost_store_in_a_pause(home: Home, seed: int) -> None:
    """A shrink is paused, and the store is lost or goes back to before the pause. The pause must hold."""
    rng, changes, faults = cast(home, seed)
    with adopted_shrink(
        home, seed, changes, faults, "256KiB"
    ) as delete_pods_once_adopted:
        with orchestrator_down(home, faults):
            shutil.copy(home.path / STORE, home.path / "old-store")
        home.run(f"pause {CLUSTER}")
        home.run(f"scale {CLUSTER} --members {SMALLEST} --drain-rate auto")
        start = now()
        with orchestrator_down(home, faults):
            (home.path / STORE).unlink()
            if rng.random() < 0.5:
                (home.path / "old-store").replace(home.path / STORE)
        delete_pods_once_adopted()
        home.run(f"wait {CLUSTER} --timeout 10s", expect=(4,))
        home.record.add("paused", start=start)
        home.run(f"resume {CLUSTER}")


def changing_controllers(home: Home, seed: int) -> None:
    """One controller becomes three. Then their leader is lost, in one way after another, just after it accepted a resize."""
    rng, changes, faults = cast(home, seed)
    load = create(home, f"--hosts {HOSTS}", FIRST_SPEC, seed)

    def controllers() -> tuple[Event, list[Event]]:
        """The leader and the others, once all three are ready."""
        rows: list[Event] = []

        def are_ready() -> bool:
            rows[:] = home.view("get controllers") or []
            return sum(row["ready"] for row in rows) == 3

        until(are_ready, 30)
        (leader,) = (row for row in rows if row["leader"])
        return leader, [row for row in rows if row is not leader]

    def folder(controller: Event) -> Path:
        # Unlike `rglob`, this passes over a volume that is destroyed meanwhile.
        name, folders = "orchestrator.pid", os.walk(home.path)
        files = (Path(path, name) for path, _, names in folders if name in names)
        (file,) = (f for f in files if int(f.read_text()) == controller["pid"])
        return file.with_name("orchestrator")

    def copy_live(state: Path, backup: Path) -> bool:
        """It fails if a file is renamed meanwhile."""
        shutil.rmtree(backup, ignore_errors=True)
        try:
            shutil.copytree(state, backup)
        except shutil.Error:
            return False
        return True

    def lose_the_leader(how: Signals, disk: str | None = None) -> None:
        leader, _ = controllers()
        state, backup = folder(leader) / "raft", home.path / "old-raft"
        until(lambda: copy_live(state, backup), 10)
        changes.resize()
        before = home.view("get clusters")
        faults.linger(1)
        home.signal([leader["pid"]], how)
        wait_for_leader()
        faults.delete_pods()
        after = home.view("get clusters")
        home.record.add("failover", lost=leader["name"], before=before, after=after)
        # A leader that wakes after this has missed a request.
        changes.configure()
        if disk:
            shutil.rmtree(state)
        if disk == "old":
            backup.rename(state)
        home.signal([leader["pid"]], SIGCONT)

    def wait_for_leader() -> None:
        until(lambda: home.view("get clusters"), 20)

    def lose_the_majority() -> None:
        _, others = controllers()
        changes.resize()
        pids = [row["pid"] for row in others]
        start = now()
        home.signal(pids, SIGSTOP)
        until(lambda: all(map(is_stopped, pids)), 5)
        codes = [home.execute(["get", "clusters"])["code"]]
        load.each(jobs, "no majority", 20)
        home.record.add("minority", start=start, codes=codes)
        home.signal(pids, SIGCONT)
        wait_for_leader()

    scenes: list[Callable[[], None]] = [
        partial(lose_the_leader, SIGKILL),
        partial(lose_the_leader, SIGSTOP),
        partial(lose_the_leader, SIGKILL, "old"),
        partial(lose_the_leader, SIGKILL, "empty"),
        lose_the_majority,
    ]
    jobs = load.write_to_each(home.view("shards"))
    with watched(home, load):
        load.fill(groups=600, size=20_000)
        with busy(load):
            changes.resize()
            home.run("up --controllers 3")
            changes.settle()
            for scene in rng.sample(scenes, len(scenes)):
                scene()
                faults.heal()
                changes.settle()
            changes.resize()
            faults.kill_everything()
            changes.settle()


def long_ledger(home: Home, seed: int) -> None:
    """Shrinks are made and cancelled until the ledger fills three pages, while its keepers die and grow from one to three."""
    rng, changes, faults = cast(home, seed)
    spec = FIRST_SPEC | {"members": 20, "drainRate": "auto"}
    load = create(home, f"--hosts {HOSTS}", spec, seed)

    def length() -> int:
        return len(home.view("ledger") or [])

    def kill_the_leader() -> None:
        (leader,) = (row for row in home.view("get controllers") if row["leader"])
        home.signal([leader["pid"]], SIGKILL)
        home.run("up")
        until(length, 20)

    def fill_a_page() -> None:
        page = length() // PAGE_RECORDS
        while length() // PAGE_RECORDS == page:
            changes.apply(members=5, zones=None, drainRate="64KiB")
            until(changes.leavers, 10)
            if rng.random() < 0.5:
                changes.cancel()
            else:
                changes.apply(drainRate="auto")
            # The page is packed within half a second of its last record.
            until(lambda: not any(m["stage"] for m in members(home)), 30)
            faults.linger(0.6)
            harm = rng.choice([kill_the_leader, faults.kill_everything])
            home.record.add("action", name=harm.__name__)
            harm()
            changes.apply(members=20, zones=None, drainRate="auto")
            if not changes.settle():
                return

    with watched(home, load):
        load.fill(groups=300, size=20_000)
        fill_a_page()
        home.run("up --controllers 3")
        fill_a_page()
        fill_a_page()
