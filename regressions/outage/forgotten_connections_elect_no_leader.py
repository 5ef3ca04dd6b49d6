#!/usr/bin/env python3
"""Once the hosts can connect to each other again, the coordinators elect a leader and the cluster serves (Z5, BR9, F3).

The network forgets the connections that are open between three hosts, as a firewall does when it restarts. It drops their
packets, and lets every new connection through. An earlier change of leader has left each coordinator connected to the others.
That is done up to three times.
With --control the network passes the old connections again after 10 s. MEMBERS and WATCH, in seconds, may be set.
"""

from harness import *
from machines import CONTROL_IP, Machines

HOSTS = [f"{zone}-1" for zone in "abcde"[: int(os.environ.get("MEMBERS", 3))]]
WATCH = int(os.environ.get("WATCH", 70))


def on(host, *words, text=None):
    return subprocess.run(
        [*machines.entries[host], *words], input=text, text=True, capture_output=True, check=True
    ).stdout


def failures():
    link = Link((gateway.hostname, gateway.port), gateway.password, 30)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "mine")
    link.send([command for n in range(7) for command in (("SET", f"key:{n}", 1), ("GET", f"other:{n}"))])
    return [reply[:110] for reply in [link.read() for _ in range(14)] if isinstance(reply, Refusal)]


with Lab() as lab:
    signal.alarm(80 + WATCH)
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    machines.acquaint()
    for host in HOSTS:
        machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    lab.create(members=len(HOSTS), coordinators=len(HOSTS))
    time.sleep(2)
    leader = lab.get("pods")[lab.status()["coordinatorHealth"]["leader"]]["pid"]
    os.kill(leader, signal.SIGSTOP)
    time.sleep(2)
    os.kill(leader, signal.SIGCONT)
    time.sleep(5)
    lab.converges(30)
    gateway = urllib.parse.urlparse(
        next(url for url in lab.json("endpoint", "db", "--all")["urls"] if "@10.9.0.2:" in url)
    )
    lab.expect(not failures(), "it serves at first")

    for times in 1, 2, 3:
        tables = {}
        for host in HOSTS:
            ends = [
                ":".join(line.split()[2:4]).split(":")
                for line in on(host, "ss", "-Htn", "state", "established").splitlines()
            ]
            rules = [
                f"ip saddr {far} tcp sport {theirs} tcp dport {own} drop\n"
                for ip, own, far, theirs in ends
                if far not in (ip, CONTROL_IP)
            ]
            tables[host] = (
                f"table ip forgotten {{\n chain c {{ type filter hook input priority 0;\n{''.join(rules)} }}\n}}\n"
            )
        for host in HOSTS:
            on(host, "nft", "-f", "-", text=tables[host])
        end = time.monotonic() + WATCH
        time.sleep(10)
        for host in HOSTS * ("--control" in sys.argv):
            on(host, "nft", "delete", "table", "ip", "forgotten")

        for _ in range(WATCH):
            failed, state = failures(), lab.status()["state"]
            lab.say(f"{state}; {dict(collections.Counter(failed))}")
            if state == "converged" and not failed or time.monotonic() > end:
                break
            time.sleep(2)
        if state != "converged" or failed:
            break
    lab.show()
    lab.expect(state == "converged" and not failed, f"it converges and serves within {WATCH} s")
    lab.figure = f"after {times} such faults it is {state}, and {len(failed)} of 14 requests fail"
