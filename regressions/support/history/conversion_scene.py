"""The conversion of a home of 0.4.0. It has a home and a history of its own."""

import concurrent.futures
import contextlib
import hashlib
import os
import random
import subprocess
import threading
import time
import urllib.parse

from harness import EBB, Lab

from .record import Record, now
from .session import Session
from .values import read_values
from .workers import Worker


def conversion(record, seed):
    lab = Lab()
    try:
        convert(lab, record, random.Random(seed))
    finally:
        lab.clean()


def digest(home):
    """Of the store and the volumes."""
    files = sorted(it for it in [*home.glob("orchestrator/store*"), *home.glob("hosts/*/volumes/**/*")] if it.is_file())
    return hashlib.sha1(b"".join(bytes(it) + it.read_bytes() for it in files)).hexdigest()


def convert(lab, record, rng):
    """The old release is killed in mid-shrink, and so is the first conversion, while the clients keep trying."""

    def old(*words, stdin=None):
        command = [os.environ["EBB_0_4_0"], "--home", lab.home, *words]
        return subprocess.run(command, input=stdin, check=True, stdout=subprocess.PIPE, text=True).stdout

    def observe(what, got, expected):
        record.add("observation", promise="conversion", what=what, got=got, expected=expected, at=now())

    old("up", "--hosts", "a=2,b=2,c=2,d=2,e=2", "--ports", "4000-5999")
    old("apply", "-f", "-", stdin=lab.spec(members=10))
    old("wait", "db", "--timeout", "90s")
    url, own, ending = urllib.parse.urlparse(old("endpoint", "db").strip()), Record(), threading.Event()
    session = lambda: Session(lambda: [url.port], url.password, random.Random(rng.random()))
    session().insist([("SET", f"base:{number}", rng.randbytes(8192)) for number in range(1000)])

    def work(job):
        step = getattr(Worker(own, it := session(), it.rng), job)
        while not ending.wait(0.02):
            step()

    with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        stack.callback(ending.set)
        runs = [pool.submit(work, job) for job in ("append", "pipeline", "read", "once", "repeat")]
        old("scale", "db", "--members", "6", "--drain-rate", "256KiB")
        time.sleep(rng.uniform(2, 5))
        old("chaos", "kill", "all")
        old("down")
        before = digest(lab.home)
        got = [lab.ebb("up", check=False).returncode, digest(lab.home)]
        observe("a plain `up`, and the files", got, [3, before])
        lab.children.append(first := subprocess.Popen([EBB, "--home", lab.home, "up", "--convert"]))
        time.sleep(rng.uniform(0, 2))
        first.kill()
        first.wait()
        lab.ebb("chaos", "kill", "all", check=False)
        lab.ebb("up", "--convert")
        time.sleep(2)
        lab.ebb("delete", "pods", "--all")
        code = lab.ebb("wait", "db", "--timeout", "180s", check=False).returncode
        observe("wait's exit code, and volumes", [code, len(lab.get("volumes"))], [0, 6])
        observe(
            "a collection, which needs the new format", session().insist([("SADD", "set", 1), ("SCARD", "set")])[1], 1
        )
    for done in runs:
        done.result()
    own.add("last", at=now(), values=read_values(session(), sorted({it.key for it in own["append"]})))
    record.update({f"converted {kind}": events for kind, events in own.items()})
