#!/usr/bin/env python3
"""Applications that need expiry or WATCH run unchanged through a shrink and a deletion of every pod (docs/clients.md).

They are Django's cache and sessions, connect-redis, AWS Powertools' idempotency and redis-py's `transaction()`, with default settings and
the user `proxy`. Any error or wrong answer ends one. --control leaves the shrink and the deletion out.
"""

from harness import *

FOLDER = pathlib.Path(__file__).parent.parent / "support" / "applications"
IN_PYTHON = ["django_cache", "django_sessions", "powertools", "transaction"]
PROGRAMS = {name: [sys.executable, FOLDER / "python.py", name] for name in IN_PYTHON}
PROGRAMS["connect-redis"] = ["node", FOLDER / "sessions.js"]

with Lab() as lab:
    lab.start(members=10)
    url, pipes = lab.url.replace("//:", "//proxy:"), dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    running = {name: subprocess.Popen([*words, url], text=True, **pipes) for name, words in PROGRAMS.items()}
    lab.children += running.values()
    time.sleep(5)
    if "--control" not in sys.argv:
        lab.scale(6)
        lab.until(lambda: any("excluded" in stages for stages in lab.stages().values()), 20, 0.02)
        lab.ebb("delete", "pods", "--all")
        lab.converges(80, members=6)
    time.sleep(2)
    for child in running.values():
        child.stdin.close()
    rounds = {name: int(child.stdout.read() or 0) for name, child in running.items()}
    for name, child in running.items():
        lab.expect(child.wait() == 0 and rounds[name] > 20, f"{name} sees nothing wrong")
    lab.figure = f"rounds: {rounds}"
