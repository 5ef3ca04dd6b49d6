"""Clients that count with scripts and collections, and the checks of what they were told.

One step changes five keys of a tag: a counter, a list, a hash, a sorted set and a set. It is sent as a script or as a
transaction, with a token or without. A reading must find the five in step, and no older than any earlier answer.
"""

import bisect
import itertools

from harness import *

STEP = """
local tag = string.sub(KEYS[1], 1, -3)
local n = redis.call('INCR', KEYS[1])
redis.call('RPUSH', KEYS[2], ARGV[2])
redis.call('LTRIM', KEYS[2], -40, -1)
redis.call('HINCRBY', tag .. ':h', ARGV[1], 1)
redis.call('ZINCRBY', tag .. ':z', 1, ARGV[1])
redis.call('SADD', tag .. ':s', ARGV[2])
return n
"""
READ = """
local tag, h, z = string.sub(KEYS[1], 1, -3), 0, 0
for _, v in ipairs(redis.call('HVALS', tag .. ':h')) do h = h + v end
local scores = redis.call('ZRANGE', tag .. ':z', 0, -1, 'WITHSCORES')
for i = 2, #scores, 2 do z = z + scores[i] end
return {tonumber(redis.call('GET', KEYS[1])) or 0, h, z, redis.call('SCARD', tag .. ':s'), redis.call('LLEN', tag .. ':l')}
"""
# Its first write must be dropped with it.
RUNAWAY = "redis.call('INCR', KEYS[1]) while true do end"
TAGS = [f"{{tally{number}}}" for number in range(24)]
WAYS = ["script", "hash", "multi", "script in multi", "once", "read", "read multi", "read hash", "runaway"]
Event = collections.namedtuple("Event", "tag way worker id start end outcome n")


class Caller:
    """One connection, which follows a redirect with its next request."""

    def __init__(self, url):
        url = urllib.parse.urlparse(url)
        self.seed, self.password, self.link = (url.hostname, url.port), url.password, None
        self.address = self.seed

    def __call__(self, *commands):
        """The last reply, or the first refusal."""
        try:
            self.link = self.link or Link(self.address, self.password, 20)
        except OSError:
            self.address = self.seed
            return Refusal("UNSENT")
        try:
            self.link.send(commands)
            replies = [self.link.read() for _ in commands]
        except OSError as error:
            if "ran out of time" in str(error):
                raise
            replies = [Refusal(f"UNCERTAIN {error}")]
        refusal = next((it for it in replies if isinstance(it, Refusal)), None)
        if refusal and refusal.startswith("MOVED"):
            host, port = refusal.split()[2].rsplit(":", 1)
            self.address = host, int(port)
        if refusal and refusal.startswith(("MOVED", "UNCERTAIN", "NOAUTH")):
            self.link.socket.close()
            self.link = None
        return refusal or replies[-1]

    def insist(self, *commands, seconds=90):
        deadline = time.monotonic() + seconds
        while isinstance(reply := self(*commands), Refusal) and time.monotonic() < deadline:
            if reply.startswith(("ERR", "NOPERM", "WRONGTYPE")):
                break
            time.sleep(0.05)
        return reply


def in_step(reading):
    return len(set(reading[:4])) == 1 and reading[4] == min(reading[0], 40)


class Tallies:
    def __init__(self, lab, urls, each=3):
        self.lab, self.events, self.wrong, self.stop = lab, [], [], threading.Event()
        self.refusals = collections.Counter()
        pairs = enumerate(url for url in urls for _ in range(each))
        self.threads = [threading.Thread(target=self.work, args=(f"w{n}", url), daemon=True) for n, url in pairs]
        for thread in self.threads:
            thread.start()

    def work(self, worker, url):
        call = Caller(url)
        for turn in itertools.count():
            if self.stop.wait(0.01):
                return
            tag, id = TAGS[int(len(TAGS) * random.random() ** 3)], f"{worker}:{turn}"
            way, start = random.choices(WAYS, [10] * 8 + [1])[0], time.monotonic()
            reply = self.request(call, way, tag, worker, id)
            outcome = "ok"
            if isinstance(reply, Refusal):
                self.refusals[reply[:24]] += 1
                outcome = "unsure" if reply.startswith("UNCERTAIN") else "refused"
                time.sleep(0.05)
            elif way == "runaway":
                self.wrong.append(f"an endless script gave {reply}")
            self.events.append(Event(tag, way, worker, id, start, time.monotonic(), outcome, reply))

    def request(self, call, way, tag, worker, id):
        n, l, h, z, s = (f"{tag}:{kind}" for kind in "nlhzs")
        script = "EVAL", STEP, 2, n, l, worker, id
        first = lambda reply: reply if isinstance(reply, Refusal) else reply[0]
        match way:
            case "script":
                return call(script)
            case "hash":
                return call(("EVALSHA", hashlib.sha1(STEP.encode()).hexdigest(), *script[2:]))
            case "script in multi":
                return first(call(("MULTI",), script, ("EXEC",)))
            case "multi":
                steps = [("INCR", n), ("RPUSH", l, id), ("LTRIM", l, -40, -1), ("HINCRBY", h, worker, 1)]
                return first(call(("MULTI",), *steps, ("ZINCRBY", z, 1, worker), ("SADD", s, id), ("EXEC",)))
            case "once":
                replies = [call.insist(("ONCE", n, id, *script)) for _ in range(2)]
                if any(isinstance(it, Refusal) for it in replies):
                    return Refusal(f"UNCERTAIN {replies}")
                if replies[0] != replies[1]:
                    self.wrong.append(f"ONCE {id} gave {replies}")
                return replies[0]
            case "runaway":
                return call(("EVAL", RUNAWAY, 1, n))
            case "read hash":
                reply = call(("HVALS", h))
                return reply if isinstance(reply, Refusal) else sum(map(int, reply))
            case "read":
                reply = call(("EVAL_RO", READ, 1, n))
            case "read multi":
                reads = [("GET", n), ("HVALS", h), ("ZRANGE", z, 0, -1, "WITHSCORES"), ("SCARD", s), ("LLEN", l)]
                if not isinstance(reply := call(("MULTI",), *reads, ("EXEC",)), Refusal):
                    reply = [int(reply[0] or 0), sum(map(int, reply[1])), sum(map(int, reply[2][1::2])), *reply[3:]]
        if not isinstance(reply, Refusal) and not in_step(reply):
            self.wrong.append(f"{way} of {tag} found {reply}")
        return first(reply)

    def floor(self, tag, at):
        """The highest count that a client had been told by then."""
        return max(
            (it.n for it in list(self.events) if it.tag == tag and it.outcome == "ok" and it.end < at), default=0
        )

    def goes_on(self, seconds=90):
        since = time.monotonic()
        workers = lambda: {it.worker for it in self.events[-3000:] if it.start > since and it.outcome == "ok"}
        self.lab.expect(self.lab.until(lambda: len(workers()) == len(self.threads), seconds), "every client goes on")

    def check_copy(self, url, began, ended, what):
        """A backup or an export, taken between these times, is one instant."""
        call, odd = Caller(url), []
        for tag in TAGS:
            reading = call.insist(("EVAL_RO", READ, 1, f"{tag}:n"))
            if isinstance(reading, Refusal) or not in_step(reading) or reading[0] < self.floor(tag, began):
                odd.append((tag, reading))
            elif any(it.tag == tag and it.start > ended and is_step(it) and it.n <= reading[0] for it in self.events):
                odd.append((tag, reading, "has a later write"))
        self.lab.expect(not odd, f"{what} has every tag in step, as of its instant {odd[:3] or ''}")

    def judge(self, url):
        self.stop.set()
        alive = [thread.is_alive() for thread in self.threads]
        for thread in self.threads:
            thread.join()
        call, lab = Caller(url), self.lab
        stale, miscounted = [], []
        for tag in TAGS:
            events = [it for it in self.events if it.tag == tag]
            stale += out_of_order([it for it in events if it.outcome == "ok"])
            reading, ids = call.insist(("EVAL_RO", READ, 1, f"{tag}:n")), call.insist(("SMEMBERS", f"{tag}:s"))
            ids, counts = {it.decode() for it in ids}, [it.n for it in events if is_step(it)]
            lost = {it.id for it in events if is_step(it)} - ids
            refused = {it.id for it in events if it.outcome == "refused"} & ids
            if lost or refused or not in_step(reading) or len(set(counts)) < len(counts):
                miscounted.append((tag, reading, "lost", lost, "ran though refused", refused))
        lab.expect(any(alive) and self.events, "the clients ran")
        lab.expect(not self.wrong, f"every reading was in step, and every repeat equal {self.wrong[:3] or ''}")
        lab.expect(not stale, f"no answer was older than an earlier one {stale[:3] or ''}")
        lab.expect(not miscounted, f"each step counted once, and no refused one ran {miscounted[:3] or ''}")
        lab.say(f"refusals: {dict(self.refusals.most_common(14))}")
        outcomes = collections.Counter(it.outcome for it in self.events)
        return f"{outcomes['ok']} answers, {outcomes['unsure']} uncertain, {outcomes['refused']} refused"


def is_step(event):
    return event.outcome == "ok" and not event.way.startswith("read")


def out_of_order(answers):
    """Those that give a lower count than one that had ended before they began. A step must give a higher one."""
    answers = sorted(answers, key=lambda it: it.end)
    ends, highest = [it.end for it in answers], [0, *itertools.accumulate((it.n for it in answers), max)]
    return [it for it in answers if it.n < highest[bisect.bisect_left(ends, it.start)] + is_step(it)]


def local_gateway(lab, port, users="default"):
    """Starts one with a token of its own, and returns its URL and its process."""
    name = f"app{len(lab.children)}"
    made = lab.json("token", "create", name, "--role", "gateway", "--cluster", "db", "--user", users)
    (token := lab.root / f"{name}.token").write_text(made["tokenFile"])
    words = ["gateway", "db", "--connect", lab.json("get", "controllers")[0]["address"], "--token-file", token]
    with (log := lab.root / f"{name}.log").open("w") as output:
        command = [EBB, "--home", lab.root / name, *words, "--listen", f"127.0.0.1:{port}"]
        lab.children.append(subprocess.Popen(command, stderr=output))
    assert lab.until(lambda: "serving" in log.read_text(), 60), log.read_text()
    return f"redis://:{urllib.parse.urlparse(lab.url).password}@127.0.0.1:{port}", lab.children[-1]
