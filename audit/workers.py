"""Jobs that run on threads of their own until they are told to stop."""

import threading
from collections.abc import Callable, Iterable
from typing import Any


class Workers:
    """One thread for each tuple of arguments. `job` must return once `stopping` is set."""

    def __init__(
        self, job: Callable[..., None], arguments: Iterable[tuple[Any, ...]]
    ) -> None:
        self.stopping = threading.Event()
        self.threads = [
            threading.Thread(target=job, args=args, daemon=True) for args in arguments
        ]

    def start(self) -> None:
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.stopping.set()
        for thread in self.threads:
            if thread.is_alive():
                thread.join()
