"""Takes processor time from a lab's processes. Needs root, and the first version's `cpu` cgroup."""

import atexit
import contextlib
import os
import pathlib
import subprocess

from capped import own_group
from harness import Lab

PERIOD_MICROS = 100_000


class Processors:
    """Make it before `ebb up`. The lab then comes before the machine's other work, so that only these caps starve it."""

    def __init__(self, lab: Lab) -> None:
        self.lab, self.outside = lab, own_group("cpu")
        self.top = self.outside / f"ebb-{os.getpid()}"
        self.top.mkdir()
        atexit.register(self.remove)
        (self.top / "cpu.shares").write_text("262144")
        (self.top / "cgroup.procs").write_text(str(os.getpid()))

    def remove(self) -> None:
        (self.outside / "cgroup.procs").write_text(str(os.getpid()))
        for group in [*filter(pathlib.Path.is_dir, self.top.iterdir()), self.top]:
            with contextlib.suppress(OSError):
                group.rmdir()

    def of_host(self, host: str, role: str = "") -> list[int]:
        """`role` is "gateway" or "member", or else both."""
        lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
        own = [it for it in lines if str(self.lab.root) in it and f"/hosts/{host}/" in it]
        roles = [role] if role else ["gateway", "member"]
        return [int(it.split()[0]) for it in own if any(f"internal {one}" in it for one in roles)]

    def cap(self, name: str, pids: list[int], cores: float | None) -> None:
        """These processes share so many cores, or any number."""
        group = self.top / name
        group.mkdir(exist_ok=True)
        (group / "cpu.cfs_period_us").write_text(str(PERIOD_MICROS))
        (group / "cpu.cfs_quota_us").write_text(str(max(1000, int(cores * PERIOD_MICROS)) if cores else -1))
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))


def seconds_used(pids: list[int]) -> float:
    threads = (it for pid in pids for it in pathlib.Path(f"/proc/{pid}/task").iterdir())
    return sum(int((it / "schedstat").read_text().split()[0]) for it in threads) / 1e9
