"""A history: events by kind, timed by one monotonic clock."""

import collections
import gzip
import json
import time
from types import SimpleNamespace as Event

now = time.monotonic
# A list is a string that only grows, by items of this many bytes, each used once. So its last value shows the order.
WIDTH = 8


class Record(collections.defaultdict):
    def __init__(self, kinds=()):
        super().__init__(list, kinds)

    def add(self, kind, **fields):
        self[kind].append(event := Event(**fields))
        return event

    def changed(self, kind, event, **fields):
        """A copy in which one event has other fields."""
        other = Event(**vars(event) | fields)
        return Record({**self, kind: [other if it is event else it for it in self[kind]]})

    def save(self, path):
        with gzip.open(path, "wt", compresslevel=1) as file:
            file.write(json.dumps(self, default=vars))

    @classmethod
    def load(cls, path):
        with gzip.open(path, "rt") as file:
            return cls({kind: [Event(**it) for it in events] for kind, events in json.load(file).items()})


def items(value):
    return [value[at : at + WIDTH] for at in range(0, len(value), WIDTH)]


def value_of(key):
    return f"{key};" * (600 if key.startswith("base") else 8)
