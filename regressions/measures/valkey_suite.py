#!/usr/bin/env python3
"""Runs seven files of Valkey's own tests on Ebb, and counts those that pass. $VALKEY names a checkout of Valkey 9.1, and `tclsh` and `valkey-server` are on PATH.

A copy of the suite is made to log in as `proxy`, to flush by scanning, and to go on past errors and open transactions between tests.
"""

import re

from harness import *

FILES = ["type/string", "type/incr", "expire", "keyspace", "scan", "multi", "type/hash"]
SHIMS = """
rename valkey connect_only
proc valkey {args} {
    set client [connect_only {*}$args]
    $client auth proxy $::env(PASSWORD)
    if {[lindex $args 2] eq 1} {$client read}
    return $client
}
rename test run_test
proc test {args} {
    catch {ask discard}
    uplevel 1 [list run_test {*}$args]
}
rename r ask
proc r {args} {
    if {[string tolower [lindex $args 0]] in {flushall flushdb}} {
        set cursor 00
        while {$cursor ne 0} {
            lassign [ask scan $cursor count 1000] cursor keys
            if {[llength $keys]} {ask del {*}$keys}
        }
        return OK
    }
    if {$::cur_test ne ""} {return [ask {*}$args]}
    if {[catch {ask {*}$args} reply]} {return ""}
    return $reply
}
"""

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url, counts = urllib.parse.urlparse(lab.json("endpoint", "db")["url"]), {}
    shutil.copytree(pathlib.Path(os.environ["VALKEY"], "tests"), lab.root / "tests")
    (lab.root / "src").symlink_to(pathlib.Path(shutil.which("valkey-server")).parent)
    helper = lab.root / "tests" / "test_helper.tcl"
    helper.write_text(helper.read_text().replace("# parse arguments", SHIMS, 1))
    flags = f"--host {url.hostname} --port {url.port} --cluster-mode --singledb --durable --ignore-encoding --ignore-digest --timeout 20"
    for file in FILES:
        words = [
            "tclsh",
            helper,
            *flags.split(),
            "--single",
            f"unit/{file}",
            "--tags",
            "-slow -needs:debug -needs:repl",
        ]
        environment = os.environ | {"PASSWORD": url.password, "TERM": "dumb"}
        output = subprocess.run(words, cwd=lab.root, env=environment, stdout=subprocess.PIPE, errors="replace").stdout
        results = re.findall(
            r"^\[(ok|err|exception|TIMEOUT)\]: (.*)\n(?=(.*))", output.partition("The End")[0], re.MULTILINE
        )
        for verdict, name, why in results:
            if verdict != "ok":
                print(f"{file}: {name.partition(' in tests/')[0]}: {why[:110]}")
        counts[file] = (sum(result[0] == "ok" for result in results), len(results))
    lab.figure = f"{[sum(column) for column in zip(*counts.values())]} {counts}"
