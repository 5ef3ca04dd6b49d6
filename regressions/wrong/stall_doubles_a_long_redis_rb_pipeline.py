#!/usr/bin/env python3
"""A gateway answers nameless clients within 1.8 s, so that they resend no write (docs/clients.md, What an error means).

Two members of nine, which are two of three coordinators, are frozen for 8 s, so that their shards stall. Meanwhile a default redis-rb client
sends one pipeline of 40,000 `APPEND`s of 200 bytes, each to a key of its own. With --control it has 2,000, which fit in the socket's buffers.
"""

from harness import *
from rebuilds import gateways

COUNT = 2000 if "--control" in sys.argv else 40_000
RUBY = """
require "redis"
host, port, password, count = ARGV
client = Redis.new(host: host, port: port, username: "proxy", password: password)
begin
  client.pipelined { |it| count.to_i.times { |n| it.append("log:#{n}", "x" * 200) } }
  puts "no error"
rescue => error
  puts error.inspect[0, 90]
end
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    time.sleep(2)
    words = ["ruby", "-W0", "-e", RUBY, *map(str, gateways(lab)[0]), Client(lab.url).password, str(COUNT)]
    lab.ebb("chaos", "freeze", *[name for name, it in lab.members().items() if it["coordinator"]][:2])
    lab.children.append(ruby := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    time.sleep(8)
    lab.ebb("chaos", "heal")
    said = ruby.communicate()[0].strip()
    lengths = Client(lab.url, 20).insist([("STRLEN", f"log:{n}") for n in range(2000)], time.monotonic() + 20)
    twice = sum(length > 200 for length in lengths)
    lab.figure = f"{twice} appends ran twice, and the caller saw {said}"
    lab.expect(not twice, "no append runs twice")
