#!/usr/bin/env python3
"""Times commands on collections, and scripts, under `valkey-benchmark`, beside a Valkey whose writes wait for three disks.

Each has three storage processes. Ebb's clients use one gateway. Arguments are parts of the names of the loads to run.
"""

import redis
from harness import *

SECONDS, ROUNDS = int(os.environ.get("SECONDS_EACH", "2")), int(os.environ.get("ROUNDS", "3"))
KEYS, VALUE, ANY = 10_000, "v" * 20, "__rand_int__"
# A field and its value take 40 bytes when packed, and so do a member with its score, and a list's element.
SIZES = {"1 KiB": 25, "16 KiB": 400, "128 KiB": 3200, "1 MiB": 26_000}
MAKE = {
    "hash": lambda n: ("HSET", *(word for i in range(n) for word in (f"fld:{i:012}", VALUE))),
    "zset": lambda n: ("ZADD", *(word for i in range(n) for word in (i, f"{'m' * 18}{i:012}"))),
    "list": lambda n: ("RPUSH", *(f"{i:038}" for i in range(n))),
}
RELEASE = "if redis.call('get', KEYS[1]) ~= ARGV[1] then return 0 end return redis.call('del', KEYS[1])"
SCRIPTS = {
    "release": RELEASE,
    "long": RELEASE + " -- a comment" * 3150,
    "commands": "for field = 1, 100 do redis.call('hincrby', KEYS[1], field, 1) end",
    "json": """local cart = cjson.decode(redis.call('get', KEYS[1]) or '{}')
        for item = 1, 100 do cart['item' .. item] = math.random(1000) end
        return redis.call('set', KEYS[1], cjson.encode(cart))""",
}
RUN = {name: f"EVALSHA {hashlib.sha1(source.encode()).hexdigest()} 1" for name, source in SCRIPTS.items()}
# Both commands have the same key.
TAKE, LOCK = "SET lock:__rand_1st__ owner NX PX 30000 ;", "lock:__rand_1st__"
# A name, the number of clients, the range of `__rand_int__`, and a command.
LOADS = [
    (f"{name}, {clients} clients", clients, KEYS, command)
    for clients in (1, 200)
    for name, command in [
        ("SET", f"SET string:{ANY} {VALUE}"),
        ("HSET of 20 fields", f"HSET session:{ANY} fld:{7:012} {VALUE}"),
        ("lock and DELIFEQ", f"{TAKE} DELIFEQ {LOCK} owner"),
        ("lock and script", f"{TAKE} {RUN['release']} {LOCK} owner"),
        ("lock and script of 40 KB", f"{TAKE} {RUN['long']} {LOCK} owner"),
        ("script of 100 commands", f"{RUN['commands']} counts:{ANY}"),
        ("script with JSON of 100 fields", f"{RUN['json']} cart:{ANY}"),
        ("GET", f"GET string:{ANY}"),
        ("HGETALL of 20 fields", f"HGETALL session:{ANY}"),
    ]
] + [
    (f"{command.split()[0]} of one key of {size}, {clients} clients", clients, count, command.replace("N", str(count)))
    for size, count in SIZES.items()
    for clients in (1, 32)
    for command in [f"HSET hashN fld:{ANY} {VALUE}", f"HGET hashN fld:{ANY}"]
    + [f"ZADD zsetN {ANY} {'m' * 18}{7:012}", "RPOPLPUSH listN listN"] * (clients > 1)
]


def fill(client):
    for source in SCRIPTS.values():
        client.script_load(source)
    pipeline = client.pipeline(transaction=False)
    for number in range(KEYS):
        name, *words = MAKE["hash"](20)
        pipeline.execute_command(name, f"session:{number:012}", *words).set(f"string:{number:012}", VALUE)
    for kind, make in MAKE.items():
        for count in SIZES.values():
            name, *words = make(count)
            pipeline.execute_command(name, f"{kind}{count}", *words)
    pipeline.execute()


def is_whole(client):
    sizes = [[client.hlen(f"hash{n}"), client.zcard(f"zset{n}"), client.llen(f"list{n}")] for n in SIZES.values()]
    return sizes == [[n] * 3 for n in SIZES.values()] and client.hlen(f"session:{KEYS - 1:012}") == 20


def processor_seconds(pids):
    stats = (pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def rate(flags, pids, waits, clients, keys, command):
    """Commands a second, and microseconds of processor time for each."""
    waits = waits and "GET" not in command.split()[0]
    command = " ; ".join(part + " ; WAITAOF 1 2 0" * waits for part in command.split(" ; "))
    words = f"{flags} --csv --duration {SECONDS} -c {clients} -r {keys} -- {command}"
    before = processor_seconds(pids)
    done = subprocess.run(["valkey-benchmark", *words.split()], capture_output=True, text=True, check=True)
    # It counts a `WAITAOF` as a request.
    per_second = float(done.stdout.splitlines()[-1].split('","')[1]) / (1 + waits)
    return per_second, (processor_seconds(pids) - before) * 1e6 / per_second / SECONDS


with Lab() as lab:
    signal.alarm(0)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    client = Client(url)
    host, _, port = client.link(client.seed).call("CLUSTER", "GATEWAYS")[0].decode().rpartition(":")
    ebb = redis.Redis(host, int(port), username="proxy", password=client.password, socket_timeout=60)
    lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    own = [int(line.split()[0]) for line in lines if str(lab.home) in line]

    first = int(free_ports(3).partition("-")[0])
    for number in range(3):
        flags = f"--bind 127.0.0.1 --port {first + number} --dir {tempfile.mkdtemp(dir=lab.root)} --appendonly yes"
        flags += " --appendfsync always --repl-diskless-sync-delay 0" + f" --replicaof 127.0.0.1 {first}" * (number > 0)
        lab.children.append(
            subprocess.Popen(["valkey-server", *flags.split(), "--save", ""], stdout=subprocess.DEVNULL)
        )
    time.sleep(1)
    valkey = redis.Redis("127.0.0.1", first, socket_timeout=60)
    assert lab.until(lambda: str(valkey.info("replication")).count("online") == 2, 20)
    servers = {
        "Ebb": (f"-h {host} -p {port} --user proxy -a {client.password}", own, False),
        "Valkey": (f"-h 127.0.0.1 -p {first}", [child.pid for child in lab.children], True),
    }

    fill(ebb), fill(valkey)
    loads = [load for load in LOADS if any(part in load[0] for part in sys.argv[1:] or [""])]
    runs = collections.defaultdict(list)
    for _ in range(ROUNDS):
        for name, *load in loads:
            for server, how in servers.items():
                runs[name, server].append(rate(*how, *load))
            # Only those that a run ended on are left.
            held = [it.delete(*(f"lock:{number:012}" for number in range(KEYS))) for it in (ebb, valkey)]
            assert max(held) <= load[0], f"{held} locks were not released"
    for name, *_ in loads:
        shown = [
            f"{server} {'/'.join(f'{it[0]:.0f}' for it in sorted(all))} a second, {sorted(it[1] for it in all)[len(all) // 2]:.0f} µs"
            for server, all in ((server, runs[name, server]) for server in servers)
        ]
        print(f"{name}: {'; '.join(shown)}")
    lab.expect(is_whole(ebb) and is_whole(valkey), "every collection still has all its elements")
    lab.figure = f"{len(loads)} loads, at a load average of {os.getloadavg()[0]:.0f}"
