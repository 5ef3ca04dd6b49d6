"""A cluster under load and under watch, for one story to disturb."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from changes import document
from expiring import Expiring
from home import Home, Watcher
from load import Load
from record import CLUSTER, Event, now
from scans import Scanners


def until(condition: Callable[[], object], seconds: float) -> None:
    """Gives up in silence. Whether that breaks a promise is for the judges to say."""
    deadline = now() + seconds
    while now() < deadline and not condition():
        time.sleep(0.02)


def create(home: Home, flags: str, spec: Event, seed: int) -> Load:
    home.run(f"up {flags}")
    home.run("apply -f -", document(spec))
    home.run(f"wait {CLUSTER} --timeout 90s")
    return Load(home.view("endpoint")["url"], home.record, seed)


@contextmanager
def watched(home: Home, load: Load) -> Iterator[Watcher]:
    """Ends by reading every key back."""
    home.record.add("gateway-ports", ports=home.gateway_ports())
    watcher = Watcher(home)
    watcher.start()
    try:
        yield watcher
    finally:
        watcher.stop()
    load.read_back()
    watcher.folders()


@contextmanager
def busy(load: Load) -> Iterator[None]:
    scanners = Scanners(load.url, load.record, load.seed)
    expiring = Expiring(load.url, load.record, load.seed)
    load.start()
    expiring.start()
    scanners.start()
    try:
        yield
    finally:
        scanners.stop()
        expiring.stop()
        load.stop()
