#!/usr/bin/env python3
"""An upgrade from $EBB_PREVIOUS is finalized. The control machine is then rebuilt from its image, which has the old `ebb`.

One of four hosts is off. Requests must be saved as before, and a further loss of the store must lose none.
With `--control` it is rebuilt with the new `ebb`.
"""

from harness import *

OLD, HOSTS = os.environ["EBB_PREVIOUS"], ["a1", "b1", "c1", "d1"]
UP = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"]

with Lab() as lab:
    lab.homes += [lab.root / name for name in HOSTS]

    def start(name):
        flags = ["--join", f"https://{UP[-1]}", "--token-file", lab.home / "token", "--name", name, "--zone", name[0]]
        words = [OLD, "--home", lab.root / name, "agent", *flags]
        lab.children.append(subprocess.Popen(words, stderr=subprocess.DEVNULL))

    def signatures():
        files = [*lab.root.glob("*/hosts/*/records.json"), *lab.root.glob("*/hosts/*/volumes/*/*.json")]
        counts = {f"{it.relative_to(lab.root).parts[0]}/{it.name}": it.read_text().count('"signature"') for it in files}
        lab.say(f"signatures: {counts}")

    subprocess.run([OLD, "--home", lab.home, *UP], check=True)
    for name in HOSTS:
        start(name)
    hosts = lambda: json.loads(subprocess.check_output([OLD, "--home", lab.home, "get", "hosts", "-o", "json"]))
    assert lab.until(lambda: sum(it["ready"] for it in hosts()) == 4, 20)
    lab.create(members=3, coordinators=3, shards=8)
    lab.load(1)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "60s")
    lab.ebb("upgrade", "--finalize")
    lab.ebb("token", "create", "ci", "--role", "operator")
    lab.ebb("token", "revoke", "admin")
    time.sleep(3)
    away = next(name for name, it in lab.get("hosts").items() if not it["members"])
    lab.ebb("down", home=lab.root / away)
    signatures()

    recovery, leaked = (shutil.copy(lab.home / name, lab.root) for name in ("recovery", "token"))
    lab.ebb("down")
    shutil.rmtree(lab.home)
    lab.home.mkdir(mode=0o700)
    shutil.copy(recovery, lab.home)
    subprocess.run([EBB if "--control" in sys.argv else OLD, "--home", lab.home, *UP], check=True)
    time.sleep(20)
    done = lab.ebb("user", "add", "db", "app", check=False)
    lab.expect(done.returncode == 0, f"3 of 4 keepers save a request: {done.stderr.strip()}")
    signatures()

    lab.ebb("down")
    (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb(*UP)
    time.sleep(10)
    lab.say(f"clusters: {list(lab.get('clusters'))}, tokens: {list(lab.get('tokens'))}")
    lab.expect("db" in lab.get("clusters"), "a lost store adopts db from its three hosts")
    tokens = lab.get("tokens")
    lab.expect("ci" in tokens and "admin" not in tokens, "the token and the revocation stand")
    laptop = lab.root / "laptop"
    lab.ebb("connect", f"https://{UP[-1]}", "--token-file", leaked, home=laptop, check=False)
    used = lab.ebb("user", "add", "db", "back", home=laptop, check=False)
    lab.expect(used.returncode != 0, f"the revoked admin token adds no user: {used.stderr.strip()}")
    lab.figure = f"the request exited {done.returncode}, and the revoked token's {used.returncode}"
