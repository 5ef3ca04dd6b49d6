"""Stock applications, each as its own manual has it. Usage: NAME URL. One runs until its standard input closes, checks every answer, and prints its rounds."""

import itertools
import sys
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor

import redis

NAME, URL = sys.argv[1:]
stopping = threading.Event()
threading.Thread(target=lambda: (sys.stdin.read(), stopping.set()), daemon=True).start()


def rounds():
    return itertools.takewhile(lambda _: not stopping.wait(0.01), itertools.count(1))


def set_up_django():
    import django
    from django.conf import settings

    cache = {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": URL}
    settings.configure(SECRET_KEY="test", CACHES={"default": cache})
    django.setup()


def django_cache():
    set_up_django()
    from django.core.cache import cache

    cache.set("count", 0, None)
    for n in rounds():
        many = {f"many:{{{n}}}:{part}": [n, part] for part in range(5)}
        cache.set(f"brief:{n}", n, 1)
        assert cache.add(f"kept:{n}", n, 60) and not cache.add(f"kept:{n}", 0) and cache.touch(f"kept:{n}", 600)
        # This is a transaction, so its keys need a hash tag.
        assert cache.set_many(many, 600) == []
        assert cache.get_many([*many, "absent", f"kept:{n}"]) == many | {f"kept:{n}": n}
        cache.delete_many([*many, "absent"])
        assert cache.get_many(many) == {} and cache.incr("count") == n
    time.sleep(2)
    assert not cache.get_many(f"brief:{it}" for it in range(n + 1))
    assert len(cache.get_many(f"kept:{it}" for it in range(n + 1))) == n
    return n


def django_sessions():
    set_up_django()
    from django.contrib.sessions.backends.cache import SessionStore

    keys = {}
    for n in rounds():
        session = SessionStore()
        session["user"] = n
        session.save()
        session.cycle_key()
        session.set_expiry(600 if n % 2 else 1)
        session.save()
        keys[n] = session.session_key
    time.sleep(2)
    assert all(SessionStore(key).get("user") == (n if n % 2 else None) for n, key in keys.items())
    return len(keys)


def powertools():
    from aws_lambda_powertools.utilities.idempotency import IdempotencyConfig, idempotent
    from aws_lambda_powertools.utilities.idempotency.persistence.cache import CachePersistenceLayer

    charges, context = [], types.SimpleNamespace(get_remaining_time_in_millis=lambda: 60_000)

    def handler(seconds):
        config = IdempotencyConfig(expires_after_seconds=seconds)

        @idempotent(persistence_store=CachePersistenceLayer(url=URL, ssl=False), config=config)
        def pay(event, context):
            charges.append(event)
            return {"charge": len(charges)}

        return pay

    pay, briefly = handler(600), handler(2)
    for n in rounds():
        assert pay({"payment": n}, context) == pay({"payment": n}, context) == {"charge": n}
    assert all(pay({"payment": it}, context) == {"charge": it} for it in range(1, n + 1))
    first = briefly({"payment": "brief"}, context)
    time.sleep(3)
    assert briefly({"payment": "brief"}, context) != first
    return n


def transaction():
    client = redis.Redis.from_url(URL)

    def raise_it(pipeline):
        count = int(pipeline.get("watched") or 0)
        pipeline.multi()
        pipeline.set("watched", count + 1)

    def work(_):
        return sum(client.transaction(raise_it, "watched") == [True] for _ in rounds())

    total = sum(ThreadPoolExecutor(4).map(work, range(4)))
    assert int(client.get("watched")) == total
    return total


print(globals()[NAME]())
