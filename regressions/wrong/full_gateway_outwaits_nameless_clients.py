#!/usr/bin/env python3
"""A gateway answers nameless clients within 1.8 s, so that they resend no write (docs/clients.md, What an error means).

One shard's three members, of nine, are frozen for 15 s, and 60 patient connections' writes to it fill the gateway. Three default redis-rb
clients send pipelines of an `INCR` and eight `SET`s of 1 MB, all on a sound shard. With --control the patient clients' values are small.
"""

from harness import *
from rebuilds import as_library, gateways

RUBY = """
require "redis"
host, port, password, tag = ARGV
stop, longest = false, 0
threads = (0...3).map do |n|
  Thread.new do
    client, calls = Redis.new(host: host, port: port, username: "proxy", password: password), 0
    until stop
      calls, began = calls + 1, Time.now
      client.pipelined { |it| it.incr("{#{tag}}#{n}:#{calls}"); 8.times { it.set("{#{tag}}#{n}", "x" * 1_000_000) } } rescue nil
      longest = [longest, Time.now - began].max
      sleep 1 + rand
    end
    (1..calls).count { |call| client.get("{#{tag}}#{n}:#{call}").to_i > 1 }
  end
end
STDIN.read
stop = true
puts threads.sum(&:value), longest
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3)
    lab.url, shards = lab.json("endpoint", "db")["url"], lab.json("shards", "db")
    members = lambda shard: {it["member"] for it in shard["replicas"]}
    key_in = lambda shard: next(str(n) for n in range(10**6) if shard["slots"][0] <= slot(str(n)) <= shard["slots"][1])
    sound = next(it for it in shards if not members(it) & members(shards[0]))
    time.sleep(2)
    gateway = gateways(lab)[0]
    words = ["ruby", "-W0", "-e", RUBY, *map(str, gateway), Client(lab.url).password, key_in(sound)]
    lab.children.append(ruby := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    patient = [as_library(lab, gateway) for _ in range(60)]
    time.sleep(2)
    lab.ebb("chaos", "freeze", *members(shards[0]))
    writes = [("SET", key_in(shards[0]), bytes(10 if "--control" in sys.argv else MIB))] * 6
    for link in patient:
        threading.Thread(target=link.send, args=[writes], daemon=True).start()
    time.sleep(15)
    lab.ebb("chaos", "heal")
    time.sleep(6)
    twice, longest = map(float, ruby.communicate()[0].split())
    lab.figure = f"{twice:.0f} increments counted twice, and a call took {longest:.1f} s"
    lab.expect(not twice, "no increment counts twice")
