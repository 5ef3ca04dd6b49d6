"""The clients' requests. Each method of `Worker` that `JOBS` names makes a few, and records them."""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import threading
import time
import traceback
import zlib

import redis

from .record import WIDTH, now, value_of

NUMBERS = itertools.count(1)
JOBS = collections.Counter(
    append=6, pipeline=2, read=6, transaction=2, watch=4, once=6, repeat=2, insert=1, scan=1, size=1, lease=1, peek=2
)


def new_item():
    return f"{next(NUMBERS):0{WIDTH - 1}},"


class Worker:
    def __init__(self, record, session, rng):
        self.record, self.session, self.rng = record, session, rng

    def key(self, family="list"):
        """A few keys are far busier than the rest, and all give way to new ones every 10 s."""
        return f"{family}:{{{int(now() - self.rng.random() * 3) // 10}.{int(40 ** self.rng.random())}}}"

    def note(self, way, key, item, result, **more):
        return self.record.add("append", way=way, key=key, item=item, **result, **more)

    def append(self):
        key, item = self.key(), new_item()
        self.note("plain", key, item, *self.session.exchange(("APPEND", key, item)))

    def pipeline(self):
        keys = [self.key() for _ in range(3)]
        commands = [("APPEND", self.rng.choice(keys), new_item()) for _ in range(self.rng.randint(2, 12))]
        for (_, key, item), result in zip(commands, self.session.exchange(*commands)):
            self.note("pipeline", key, item, result, first=commands[0][2])

    def read(self):
        """Half of the reads follow a write whose fate is in doubt, if there was one just now."""
        doubts = [it.key for it in self.record["append"][-100:] if it.outcome == "uncertain"]
        key = self.rng.choice(doubts) if doubts and self.rng.random() < 0.5 else self.key()
        (result,) = self.session.exchange(("GET", key))
        if result["outcome"] == "ok":
            value = result["reply"] or ""
            result |= {"reply": len(value), "crc": zlib.crc32(value.encode())}
        self.record.add("read", key=key, **result)

    def note_errors(self, *results):
        """Of commands that have no event of their own."""
        for result in results:
            if result["outcome"] != "ok":
                self.record.add("error", **result)

    def commit(self, *commands):
        """The result of a transaction, with its last command's reply."""
        *queued, result = self.session.exchange(("MULTI",), *commands, ("EXEC",))
        self.note_errors(*queued)
        if result["outcome"] != "ok":
            return result
        return result | ({"reply": result["reply"][-1]} if result["reply"] else {"outcome": "refused", "reply": "NIL"})

    def transaction(self):
        key, item = self.key("pair"), new_item()
        self.note("transaction", key, item, self.commit(("APPEND", f"twin:{key}", item), ("APPEND", key, item)))
        (result,) = self.session.exchange(("MGET", key := self.key("pair"), f"twin:{key}"))
        self.note_errors(result)
        if result["outcome"] == "ok":
            self.record.add("pair", key=key, crcs=[zlib.crc32((it or "").encode()) for it in result["reply"]])

    def watch(self):
        key, item = self.key(), new_item()
        watched, length = self.session.exchange(("WATCH", key), ("STRLEN", key))
        self.note_errors(watched, length)
        if watched["outcome"] == length["outcome"] == "ok":
            time.sleep(self.rng.choice([0, 0, 0.02, 0.3]))
            result = self.commit(("APPEND", key, item))
            self.note("watch", key, item, result, saw=length["reply"])
            if result["outcome"] == "ok" or result["reply"] == "NIL":
                return
        self.session.connection = None

    def send_once(self, key, item):
        if int(item[:-1]) % 3:
            return self.session.exchange(("ONCE", key, item, "APPEND", key, item))[0]
        return self.commit(("ONCE", key, item), ("APPEND", key, item))

    def once(self):
        key, item, start = self.key(), new_item(), now()
        while (result := self.send_once(key, item))["outcome"] != "ok" and now() < start + 120:
            self.record.add("resent", key=key, item=item, **result)
            time.sleep(0.05)
        result |= {"start": start, "outcome": "ok" if result["outcome"] == "ok" else "unanswered"}
        self.note("once", key, item, result)

    def repeat(self):
        """Sends an answered token again: a recent one, or one of any age."""
        writes = self.record["append"]
        for _ in range(50 if writes else 0):
            first = writes[-self.rng.randint(1, min(len(writes), self.rng.choice([500, 1 << 30])))]
            if first.way == "once" and first.outcome == "ok":
                self.record.add("repeat", item=first.item, first=first.reply, **self.send_once(first.key, first.item))
                return

    def insert(self):
        keys = [f"new:{next(NUMBERS)}" for _ in range(10)]
        for key, result in zip(keys, self.session.exchange(*(("SET", key, value_of(key)) for key in keys))):
            self.record.add("insert", key=key, **result)
        if result["outcome"] == "ok":
            self.record.add("delete", key=key, **self.session.exchange(("DEL", key))[0])

    def scan(self):
        start, suffix = now(), str(self.rng.randrange(10))
        if (keys := self.session.scan(f"new:*{suffix}")) is not None:
            self.record.add("scan", start=start, end=now(), suffix=suffix, keys=keys)
        time.sleep(1)

    def size(self):
        self.record.add("size", **self.session.exchange(("DBSIZE",))[0])
        time.sleep(0.2)

    def lease(self):
        key, life = f"brief:{next(NUMBERS)}", self.rng.choice([100, 500, 2000, 6000])
        self.record.add("lease", key=key, life=life / 1000, **self.session.exchange(("SET", key, "x", "PX", life))[0])
        time.sleep(0.1)

    def peek(self):
        """Reads the keys whose deadlines are nearest, on either side."""
        leases = sorted(self.record["lease"][-80:], key=lambda it: abs(it.start + it.life - now()))[:6]
        for lease, result in zip(leases, self.session.exchange(*(("EXISTS", it.key) for it in leases))):
            self.record.add("peek", key=lease.key, **result)


class Load:
    def __init__(self, stage):
        self.record, self.ending, self.threads = stage.record, threading.Event(), []
        for number, job in enumerate(JOBS.elements()):
            rng = random.Random(stage.rng.random())
            session = stage.session(
                user=rng.choice(["proxy", "default"]), tls=rng.choice([None, stage.tls]), is_patient=number % 2 == 0
            )
            step = getattr(Worker(stage.record, session, rng), job)
            self.threads.append(threading.Thread(target=self.run, args=[step], daemon=True))
            self.threads[-1].start()

    def run(self, step):
        try:
            while not self.ending.wait(0.02):
                step()
        except Exception:
            self.record.add("mishap", what=traceback.format_exc())

    def stop(self):
        self.ending.set()
        for thread in self.threads:
            thread.join()


@contextlib.contextmanager
def crowd(stage, size, step, **options):
    """Meanwhile more clients each call `step(worker, number)` up to five times a second."""
    ending = threading.Event()

    def run(worker, number):
        while not ending.wait(0.2):
            step(worker, number)

    with concurrent.futures.ThreadPoolExecutor(size) as pool:
        sessions = [stage.session(**options) for _ in range(size)]
        runs = [pool.submit(run, Worker(stage.record, it, it.rng), number) for number, it in enumerate(sessions)]
        try:
            yield
        finally:
            ending.set()
    for done in runs:
        done.result()


@contextlib.contextmanager
def stock_client(stage):
    """Meanwhile redis-py counts, with default settings, and so with its own resending and no token."""
    client, key, replies, ending = redis.RedisCluster.from_url(stage.url), f"count:{new_item()}", [], threading.Event()

    def count():
        while not ending.wait(0.005):
            try:
                replies.append(client.incr(key))
            except Exception as error:
                replies.append(str(error))

    (thread := threading.Thread(target=count, daemon=True)).start()
    try:
        yield
    finally:
        ending.set()
        thread.join()
        client.close()
        stage.record.add("counter", replies=replies)
