"""The clients' requests. Each method of `Worker` that `JOBS` names makes a few, and records them."""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import re
import threading
import time
import traceback
import zlib

import redis

from . import values
from .record import WIDTH, now, value_of

NUMBERS = itertools.count(1)
JOBS = collections.Counter(
    append=6, pipeline=2, read=6, transaction=2, watch=4, once=6, repeat=2, insert=1, scan=1, size=1, lease=1, peek=2
)
JOBS.update(script=2, bundle=1, doomed=1, push=1, pop=2, lease_field=1)
# Each of these families has a further client for each of these jobs.
FAMILIES, SHARED_JOBS = ["scripted", "queue", "bundle"], ["append", "pipeline", "read", "read", "watch", "once"]


def new_item():
    return f"{next(NUMBERS):0{WIDTH - 1}},"


class Worker:
    def __init__(self, record, session, rng, family="list"):
        self.record, self.session, self.rng, self.family = record, session, rng, family

    def key(self, family=None):
        """A few keys are far busier than the rest, and all give way to new ones every 10 s."""
        return f"{family or self.family}:{{{int(now() - self.rng.random() * 3) // 10}.{int(40 ** self.rng.random())}}}"

    def note(self, way, key, item, result, **more):
        return self.record.add("append", way=way, key=key, item=item, **result, **more)

    def append(self):
        key, item = self.key(), new_item()
        self.note("plain", key, item, values.in_bytes(key, *self.session.exchange(values.writing(key, item))))

    def pipeline(self):
        keys = [self.key() for _ in range(3)]
        writes = [(self.rng.choice(keys), new_item()) for _ in range(self.rng.randint(2, 12))]
        for (key, item), result in zip(writes, self.session.exchange(*(values.writing(*it) for it in writes))):
            self.note("pipeline", key, item, values.in_bytes(key, result), first=writes[0][1])

    def read(self):
        """Half of the reads follow a write whose fate is in doubt, if there was one just now."""
        doubts = [it.key for it in self.record["append"][-100:] if it.outcome == "uncertain"]
        key = self.rng.choice(doubts) if doubts and self.rng.random() < 0.5 else self.key()
        part = self.rng.choice([key, *values.parts(key)])
        (result,) = self.session.exchange(values.reading(part))
        if result["outcome"] == "ok":
            value = values.joined(part, result["reply"]) or ""
            result |= {"reply": len(value), "crc": zlib.crc32(value.encode())}
        self.record.add("read", key=key, part=part, **result)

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
        watched, length = self.session.exchange(("WATCH", key), values.measuring(key))
        self.note_errors(watched, length)
        if watched["outcome"] == length["outcome"] == "ok":
            time.sleep(self.rng.choice([0, 0, 0.02, 0.3]))
            result = values.in_bytes(key, self.commit(values.writing(key, item)))
            self.note("watch", key, item, result, saw=values.in_bytes(key, length)["reply"])
            if result["outcome"] == "ok" or result["reply"] == "NIL":
                return
        self.session.connection = None

    def send_once(self, key, item):
        if int(item[:-1]) % 3:
            return values.in_bytes(key, *self.session.exchange(("ONCE", key, item, *values.writing(key, item))))
        return values.in_bytes(key, self.commit(("ONCE", key, item), values.writing(key, item)))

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

    def script(self):
        """Sends a script by its hash, or one that raises an error after its write."""
        key, item = self.key("scripted"), new_item()
        if self.rng.random() < 0.8:
            self.note("by hash", key, item, *self.session.exchange(values.by_hash(values.writing(key, item))))
        else:
            (result,) = self.session.exchange(("EVAL", values.RAISES, 1, key, item))
            if found := re.search(r"raised at (\d+) bytes", result["reply"]):
                result |= {"outcome": "ok", "reply": int(found[1])}
            self.note("raises", key, item, result)

    def bundle(self):
        """Does in a transaction what a bundle's script does."""
        key, item = self.key("bundle"), new_item()
        adds = ("HSET", f"hash:{key}", item, 1), ("SADD", f"set:{key}", item), ("ZADD", f"zset:{key}", 0, item)
        self.note("transaction", key, item, self.commit(*adds, ("APPEND", key, item)))

    def doomed(self):
        """Sends a write in a request that must be refused whole."""
        key, item = self.key(self.rng.choice(["scripted", "queue"])), new_item()
        if key.startswith("queue"):
            result = self.commit(values.writing(key, item), ("RPUSH", f"large:{key}", bytes(1 << 20)))
        elif self.rng.random() < 0.5:
            (result,) = self.session.exchange(("EVAL_RO", values.APPEND, 1, key, item))
        else:
            result = self.commit(("APPEND", key, item), ("EVAL", values.ENDLESS, 1, key, new_item()))
        self.note("doomed", key, item, result)
        time.sleep(0.5)

    def push(self):
        key, item = f"jobs:{self.rng.randrange(3)}", new_item()
        self.record.add("push", key=key, item=item, **self.session.exchange(("RPUSH", key, item))[0])

    def pop(self):
        key, token, start = f"jobs:{self.rng.randrange(3)}", new_item(), now()
        while (result := self.session.exchange(("ONCE", key, token, "LPOP", key))[0])["outcome"] != "ok":
            self.note_errors(result)
            if now() > start + 120:
                break
            time.sleep(0.05)
        self.record.add("pop", key=key, **result)
        time.sleep(0.03)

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

    def lease_field(self):
        key, life = f"brief-field:{next(NUMBERS)}", self.rng.choice([100, 500, 2000, 6000])
        (result,) = self.session.exchange(("HSETEX", key, "PX", life, "FIELDS", 1, "field", "x"))
        self.record.add("lease", key=key, life=life / 1000, **result)
        time.sleep(0.1)

    def peek(self):
        """Reads the keys whose deadlines are nearest, on either side."""
        leases = sorted(self.record["lease"][-160:], key=lambda it: abs(it.start + it.life - now()))[:6]
        asks = [("HEXISTS", it.key, "field") if "field" in it.key else ("EXISTS", it.key) for it in leases]
        for lease, result in zip(leases, self.session.exchange(*asks)):
            self.record.add("peek", key=lease.key, **result)


class Load:
    def __init__(self, stage):
        self.record, self.ending, self.threads = stage.record, threading.Event(), []
        usual = [("list", job) for job in JOBS.elements()]
        # Those at local gateways come on top, so that the hosts' gateways have clients with every job too.
        local = [("list", job) for job in JOBS]
        further = [*itertools.product(FAMILIES, SHARED_JOBS)]
        for number, (family, job) in enumerate(usual + further + local):
            rng = random.Random(stage.rng.random())
            is_local = number >= len(usual + further) or (family != "list" and rng.random() < 0.4)
            user, tls = rng.choice(["proxy", "default"]), rng.choice([None, stage.tls])
            session = stage.session(is_local, user=user, tls=tls, is_patient=number % 2 == 0)
            step = getattr(Worker(stage.record, session, rng, family), job)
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
