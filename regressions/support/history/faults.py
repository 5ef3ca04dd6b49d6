"""Ordinary faults, one or two at a time, and power cuts."""

import contextlib
import sys
import time

from backups import drop_marks

from .stage import HOSTS, ZONES

KILLS = ["kill MEMBER", "kill operator", "pods"]
# These leave every gateway alone, and give none a cause to hand its clients over.
OF_PODS = ["kill MEMBER", "freeze MEMBER", "kill operator", "pods"]
OF_DATA = [*OF_PODS, "partition MEMBER", "partition MEMBER --one-way", "slow MEMBER --disk 200ms", "wipe MEMBER"]
ALL = [
    *OF_DATA,
    *["down HOST", "down ZONE", "freeze HOST", "partition ZONE", "slow MEMBER --link 100ms", "freeze operator"],
    *["kill HOST/gateway", "freeze HOST/gateway", "kill endpoint", "kill orchestrator", "kill all"],
    *["kill LOCAL", "freeze LOCAL"],
]


def cut_power(stage):
    """Every process dies, and the file system drops all that wasn't synced."""
    with stage.window("power cut"):
        stage.run("chaos", "kill", "all")
        stage.disk.cut_power()
        stage.disk.detach()
        stage.disk.attach()
        drop_marks(stage.lab.home)


def heal(stage):
    stage.run("chaos", "heal", check=False)
    stage.run("up", check=False)


@contextlib.contextmanager
def faults(stage, kinds=ALL):
    rng = stage.rng
    members = stage.members()
    for kind in [] if "--control" in sys.argv else rng.sample(kinds, rng.randint(1, 2)):
        time.sleep(rng.random())
        member = members[int(rng.random() * len(members))]
        line = kind.replace("MEMBER", member).replace("HOST", rng.choice(HOSTS)).replace("ZONE", rng.choice(ZONES))
        words = ["delete", "pods", "--all"] if kind == "pods" else ["chaos", *line.split()]
        if kind.endswith("LOCAL"):
            rng.choice(stage.gateways).disturb(kind.split()[0])
            stage.record.add("fault", what=line)
        # Its target may have left or died just now.
        elif stage.run(*words, check=False).returncode == 0:
            stage.record.add("fault", what=line)
    try:
        yield
    finally:
        heal(stage)


def strike(stage, kinds=ALL):
    with faults(stage, kinds):
        time.sleep(stage.rng.uniform(1, 3))
