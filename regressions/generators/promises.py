#!/usr/bin/env python3
"""Every promise that a history can show holds, while a cluster under load is shrunk and grown, and faults strike.

It prints a verdict for each. One that the run never reached is no pass, and nor is one whose check misses a planted fault.
journal/independent-check.md lists the promises. SEED fixes the scenes' order and faults, but not their timing, so a run that
fails keeps its history, and RECORD=FILE judges that again. Give it TIMEOUT=1800.
SCENES names some scenes to play, and CUTS is the share of scenes that a power cut follows.
With --control no random fault strikes. With PRETEND=1 some commands are left out, and it passes if the checks notice.
"""

import gc

from harness import *
from history import access_scenes, copy_scenes, crash_scenes, gateway_scenes, host_scenes, planning_scenes
from history.checks import CHECKS, History
from history.conversion_scene import conversion
from history.faults import cut_power, heal
from history.plants import PLANTS, PRETENDED
from history.record import Record
from history.recovery_scene import forced_recovery
from history.stage import Stage
from history.workers import Load

SEED, PRETENDS = int(os.environ.get("SEED", "1")), "PRETEND" in os.environ
CUTS = float(os.environ.get("CUTS", "0.3"))
SCENES = [
    *[crash_scenes.ordinary] * 5,
    crash_scenes.bad_rollout,
    crash_scenes.old_disk,
    crash_scenes.three_zones_freeze,
    crash_scenes.power_cut,
    crash_scenes.flickering_power,
    crash_scenes.copied_volumes,
    crash_scenes.overload,
    host_scenes.retire,
    host_scenes.rolling_maintenance,
    host_scenes.upgrade,
    access_scenes.users,
    access_scenes.tokens,
    access_scenes.tls_required,
    access_scenes.lost_store,
    copy_scenes.export_and_import,
    copy_scenes.restore,
    copy_scenes.compare,
    gateway_scenes.local_gateways,
    gateway_scenes.gateway_tokens,
    planning_scenes.hold,
    planning_scenes.window,
    planning_scenes.undo,
    planning_scenes.host_pool,
    planning_scenes.headroom,
]


def is_chosen(scene):
    return scene.__name__ in os.environ.get("SCENES", scene.__name__).split(",")


def attempt(record, scene, *arguments):
    """A scene that breaks off fails the run, but the history is still worth judging."""
    try:
        scene(*arguments)
        return True
    except Exception as error:
        if "ran out of time, or was stopped" in str(error):
            raise
        traceback.print_exc()
        record.add("mishap", what=f"{scene.__name__} broke off: {error!r}")


def play(record):
    lab.say(f"SEED={SEED}, and the history's clock is {lab.began:.1f} s ahead of these times")
    stage = Stage(lab, record, SEED, PRETENDED if PRETENDS else ())
    aside = threading.Thread(
        target=lambda: [attempt(record, it, record, SEED) for it in (forced_recovery, conversion) if is_chosen(it)]
    )
    aside.start()
    load = Load(stage)
    with stage.sampling():
        for number, scene in enumerate(stage.rng.sample(SCENES, len(SCENES))):
            if is_chosen(scene):
                lab.say(f"== {scene.__name__}")
                stage.rng.seed(f"{SEED} {number}")
                if not attempt(record, scene, stage):
                    heal(stage)
                stage.settle()
                if stage.rng.random() < CUTS:
                    cut_power(stage)
                    stage.run("up")
                    stage.settle()
                subprocess.run(["fstrim", lab.home])
    load.stop()
    aside.join()
    attempt(record, copy_scenes.last_reading, stage)


def notices_plant(history, name):
    try:
        planted = History(PLANTS[name](history))
    except (IndexError, ValueError):
        return False
    return not all(held for held, _ in CHECKS[name](planted))


def judge(history, name):
    cases = list(CHECKS[name](history))
    broken = [shown for held, shown in cases if not held]
    verdict = "BROKEN" if broken else "UNTESTED" if not cases else "held" if notices_plant(history, name) else "BLIND"
    print(f"{verdict:8} {name:24} {len(cases) - len(broken)} of {len(cases)} cases", flush=True)
    for shown in broken[:4]:
        print(f"         {str(shown)[:700]}")
    return verdict


with Lab() as lab:
    signal.alarm(int(os.environ.get("TIMEOUT", "300")) - 30)
    record = Record.load(os.environ["RECORD"]) if "RECORD" in os.environ else Record()
    if not record:
        play(record)
    # Collecting among a million events would slow the judge.
    gc.freeze()
    history = History(record)
    verdicts = {name: judge(history, name) for name in CHECKS}
    if PRETENDS:
        missed = [name for names in PRETENDED.values() for name in names if verdicts[name] != "BROKEN"]
        lab.expect(not missed, f"the checks notice each command that was left out {missed or ''}")
    else:
        others = [name for name, verdict in verdicts.items() if verdict != "held"]
        lab.expect(not others, f"every promise held {others or ''}")
        lab.expect(not record["mishap"], f"every scene and client ran to its end {record['mishap'] or ''}")
    if lab.failures and "RECORD" not in os.environ:
        record.save(kept := pathlib.Path(os.environ.get("LOGS", tempfile.gettempdir()), f"promises-{SEED}.json.gz"))
        lab.say(f"the history is in {kept}")
    lab.figure = (
        f"seed {SEED}: {list(verdicts.values()).count('held')} of {len(verdicts)} promises held, over "
        f"{sum(1 for _ in history.requests())} requests, {len(record['fault'])} random faults and "
        f"{len(record['removal'])} removals"
    )
