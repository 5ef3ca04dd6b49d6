#!/usr/bin/env python3
"""A default client's write takes effect once, unless its gateway dies or freezes, or its link or event loop is too slow.

redis-py takes its password from a `credential_provider`, as it does with a secrets manager. The password is rotated, and the provider has
the new one at once. Its pooled connections stay logged in with the old one, until the overlap runs out. With --control, it doesn't run out.
"""

import redis
from harness import *

OVERLAP = "1h" if "--control" in sys.argv else "2s"


class Vault(redis.CredentialProvider):
    password = None

    def get_credentials(self):
        return "default", self.password


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    Vault.password = url.password
    client = redis.RedisCluster(url.hostname, url.port, credential_provider=Vault())
    stop, calls, errors = threading.Event(), collections.Counter(), collections.Counter()

    def count(key):
        while not stop.is_set():
            calls[key] += 1
            try:
                client.incr(key)
            except redis.RedisError as error:
                errors[repr(error)] += 1

    threads = [threading.Thread(target=count, args=(f"count:{number}",), daemon=True) for number in range(8)]
    for thread in threads:
        thread.start()
    for _ in range(4):
        time.sleep(2)
        rotated = lab.json("user", "rotate", "db", "default", "--overlap", OVERLAP)
        Vault.password = urllib.parse.urlparse(rotated["url"]).password
        time.sleep(5)
    stop.set()
    for thread in threads:
        thread.join()
    surplus = sum(max(0, int(client.get(key)) - made) for key, made in calls.items())
    lab.figure = f"{surplus} of {calls.total()} increments counted twice in 4 rotations, and callers saw the errors {dict(errors)}"
    lab.expect(not surplus, "no increment counts twice")
