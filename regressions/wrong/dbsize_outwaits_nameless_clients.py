#!/usr/bin/env python3
"""A gateway answers Jedis and nameless clients within 1.8 s, so that they resend no write (docs/clients.md, What an error means).

One shard's three members, of nine, are frozen for 8 s. Twelve redis-rb clients with Jedis's timeout of 2 s send pipelines of `DBSIZE` and an
`INCR` on a sound shard. With --control they send a `GET` on the frozen shard in place of `DBSIZE`.
"""

from harness import *
from rebuilds import gateways

RUBY = """
require "redis"
host, port, password, tag, *other = ARGV
stop = false
threads = (0...12).map do |n|
  Thread.new do
    client, calls = Redis.new(host: host, port: port, username: "proxy", password: password, timeout: 2), 0
    until stop
      calls += 1
      client.pipelined { |it| it.call(*other); it.incr("{#{tag}}#{n}:#{calls}") } rescue nil
      sleep rand
    end
    (1..calls).count { |call| client.get("{#{tag}}#{n}:#{call}").to_i > 1 }
  end
end
STDIN.read
stop = true
puts threads.sum(&:value)
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3)
    lab.url, shards = lab.json("endpoint", "db")["url"], lab.json("shards", "db")
    members = lambda shard: {it["member"] for it in shard["replicas"]}
    key_in = lambda shard: next(str(n) for n in range(10**6) if shard["slots"][0] <= slot(str(n)) <= shard["slots"][1])
    sound = next(it for it in shards if not members(it) & members(shards[0]))
    time.sleep(2)
    other = ["GET", key_in(shards[0])] if "--control" in sys.argv else ["DBSIZE"]
    words = ["ruby", "-W0", "-e", RUBY, *map(str, gateways(lab)[0]), Client(lab.url).password, key_in(sound), *other]
    lab.children.append(ruby := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    time.sleep(2)
    lab.ebb("chaos", "freeze", *members(shards[0]))
    time.sleep(8)
    lab.ebb("chaos", "heal")
    time.sleep(3)
    twice = int(ruby.communicate()[0])
    lab.figure = f"{twice} increments counted twice"
    lab.expect(not twice, "no increment counts twice")
