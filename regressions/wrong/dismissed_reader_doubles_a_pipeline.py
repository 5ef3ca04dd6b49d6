#!/usr/bin/env python3
"""The end of a password makes no client of a live gateway resend a write (docs/clients.md, When a machine dies).

Default asyncio redis-py has the new password from its `credential_provider`, and sends pipelines of a `GET` and an `INCR`, which go to
two side ports. The old password is ended while a short stall holds some up. With --control it isn't ended.
"""

import asyncio

import redis.asyncio
from harness import *


class Vault(redis.CredentialProvider):
    def get_credentials(self):
        return "default", self.password

    async def get_credentials_async(self):
        return self.get_credentials()


async def main():
    client = redis.asyncio.RedisCluster(url.hostname, url.port, credential_provider=Vault())
    count = lambda key: client.pipeline().get("price").incr(key).execute()
    for _ in range(3):
        await asyncio.gather(*(count(f"{{orders}}:early:{n}") for n in range(8)))
    Vault.password = urllib.parse.urlparse(lab.json("user", "rotate", "db", "default")["url"]).password
    shard = next(it for it in lab.json("shards", "db") if it["slots"][0] <= slot("orders") <= it["slots"][1])
    lab.ebb("chaos", "freeze", *(set(lab.members()) - {shard["primary"]}))
    keys = [f"{{orders}}:{n}" for n in range(8)]
    calls = asyncio.gather(*map(count, keys), return_exceptions=True)
    await asyncio.sleep(0.5)
    if "--control" not in sys.argv:
        finish = lambda: lab.ebb("user", "rotate", "db", "default", "--finish", check=False)
        threading.Thread(target=finish, daemon=True).start()
    await asyncio.sleep(5)
    lab.ebb("chaos", "heal")
    lab.say(replies := await calls)
    await asyncio.sleep(2)
    stored = [int(count or 0) for count in await client.mget(keys)]
    lab.figure = f"8 keys were each incremented once, and hold {stored}; {sum(isinstance(it, Exception) for it in replies)} calls failed"
    lab.expect(max(stored) <= 1, "no increment counts twice")


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    Vault.password = url.password
    asyncio.run(main())
