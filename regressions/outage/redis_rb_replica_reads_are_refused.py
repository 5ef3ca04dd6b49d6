#!/usr/bin/env python3
# Expected to fail
"""On a healthy cluster, redis-rb 4 with `replica: true` reads the keys that it has just written. With --control it reads from primaries."""

from harness import *

CLIENT = """
client = Redis.new(cluster: [{host: ARGV[0], port: ARGV[1].to_i}], password: ARGV[2], replica: ARGV[3] == "False")
puts 100.times.count { |key| client.set(key, "new") && (client.get(key) rescue nil) != "new" }
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed = Client(lab.json("endpoint", "db")["url"])
    words = ["ruby", "-rredis", "-e", CLIENT, *map(str, seed.seed), seed.password, str("--control" in sys.argv)]
    failed = int(subprocess.check_output(words, timeout=60))
    lab.figure = f"{failed} of 100 GETs failed"
    lab.expect(not failed, "each GET is answered")
