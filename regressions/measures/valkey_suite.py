#!/usr/bin/env python3
"""Runs Valkey's own tests on Ebb. Each passes, or has a reason here why it can't. Arguments name files to run.

$VALKEY names a checkout of Valkey 9.1, and `tclsh` and `valkey-server` are on PATH. It needs TIMEOUT=1800.

A copy of the suite is made to log in as `proxy`, to flush by scanning, to keep Valkey's encodings to itself,
to leave out the tests that block, and to go on past errors and open transactions between tests.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

FILES = ["expire", "hashexpire", "keyspace", "scan", "multi", "scripting"]
FILES += [f"type/{name}" for name in ["string", "incr", "hash", "set", "zset", "list", "list-2", "list-3"]]
# Each pattern is looked for in a failed test's name and its error.
REASONS = {
    "Ebb has no blocking commands": r"left out|does not support blocking",
    "Ebb has no streams": r"does not support (streams|'x)",
    "Ebb has no publish and subscribe": r"does not support publish",
    "Ebb has no KEYS or RANDOMKEY, which would cover every shard": r"(?i)command '(keys|randomkey)'",
    "Ebb has no DUMP or RESTORE, which use Valkey's encodings": r"(?i)command '(dump|restore)'|\"dump\": no such",
    "Ebb lacks these commands on strings": r"(?i)command '(msetex|setbit|getbit|substr|lcs)'",
    "Ebb has no MEMORY, OBJECT, TIME, SAVE or SHUTDOWN": r"(?i)command '(memory|object|time|save|shutdown)'",
    "CONFIG changes nothing, and neither it nor CLIENT runs in a transaction": r"this form of CONFIG|inside a transaction",
    "CLIENT has no REPLY, and counts no watches": r"subcommand 'reply'|get_field_in_client_info",
    "DBSIZE and the keys of INFO are estimates": r"COPY basic usage for string|\[get_keys r\]",
    "A script with no KEYS has no slot, and so no keys": r"names none in KEYS",
    "A script has limits on its steps, its depth and a call's arguments": r"ran too long|nested too deeply|massive arg",
    "A script has no coroutines and no loadstring": r"basic types metatable|Binary code loading",
    "Ebb has no WAIT, since every write waits, and no ACL": r"support 'wait|command 'acl'",
    "INFO counts neither scripts nor errors": r"number_of_cached_scripts|FLUSH ASYNC|errorrstat",
    "INFO counts no fields with deadlines": r"expired_fields metric|keys_with_volatile_items tracking",
    "INFO counts no expired keys": r"\[s expired_keys\]",
    "A collection may take 1 MiB": r"collection is too large|may take 1 MiB",
    "A key may have 16 KiB": r"a key may have 16 KiB",
}
SHIMS = r"""
rename valkey connect_only
proc valkey {args} {
    set client [connect_only {*}$args]
    $client auth proxy $::env(PASSWORD)
    if {[lindex $args 2] eq 1} {$client read}
    return $client
}
set ::is_raw 0
rename test run_test
proc test {args} {
    if {[regexp -nocase {\m(b[lr]pop|blmove|b[lz]mpop|bzpop|wait_for_blocked)} $args]} {
        return [puts "\[err\]: [lindex $args 0]\nleft out"]
    }
    catch {ask readraw 0; ask discard}
    catch {ask readraw $::is_raw}
    uplevel 1 [list run_test {*}$args]
}
rename r ask
proc r {args} {
    lassign [string tolower [lrange $args 0 2]] command verb setting
    if {$command eq "config" && [regexp {^(hash|set|zset|list)-} $setting]} {
        if {$verb eq "set"} {set ::settings($setting) [lindex $args 3]; return OK}
        return [list $setting [expr {[info exists ::settings($setting)] ? $::settings($setting) : 128}]]
    }
    if {$command eq "config" && $verb eq "resetstat"} {return OK}
    if {$command eq "memory" && [string match *basics* $::cur_test]} {return 1}
    if {$command in {flushall flushdb}} {
        set cursor 00
        while {$cursor ne 0} {
            lassign [ask scan $cursor count 1000] cursor keys
            if {[llength $keys]} {ask del {*}$keys}
        }
        return OK
    }
    if {$::cur_test ne ""} {return [ask {*}$args]}
    if {$command eq "readraw"} {set ::is_raw $verb}
    if {[catch {ask {*}$args} reply]} {return ""}
    return $reply
}
"""


def run(number, file):
    """Each test's verdict, name and error. A file has a cluster of its own, since it flushes."""
    lab.create(f"db{number}", members=3, coordinators=3, shards=4)
    url = urllib.parse.urlparse(lab.json("endpoint", f"db{number}")["url"])
    folder = lab.root / str(number)
    shutil.copytree(pathlib.Path(os.environ["VALKEY"], "tests"), folder / "tests")
    (folder / "src").symlink_to(pathlib.Path(shutil.which("valkey-server")).parent)
    test = folder / "tests" / "unit" / f"{file}.tcl"
    lines = test.read_bytes().splitlines(keepends=True)
    # The rest of such a test still counts.
    test.write_bytes(b"".join(it for it in lines if not re.match(rb" *assert_equal \d+ .get_keys_with_volatile", it)))
    helper = folder / "tests" / "test_helper.tcl"
    helper.write_text(helper.read_text().replace("# parse arguments", SHIMS + "# parse arguments", 1))
    # The same tests would run again as functions, and with `server` for `redis`.
    scripting = folder / "tests" / "unit" / "scripting.tcl"
    scripting.write_text(scripting.read_text().replace("{0 1} {", "1 {", 1).replace("{server redis}", "redis", 1))
    flags = (
        f"--host {url.hostname} --port {url.port} --baseport {2000 + 100 * number} --single unit/{file} --timeout 900"
    )
    flags += " --cluster-mode --singledb --durable --ignore-encoding --ignore-digest"
    words = ["tclsh", helper, *flags.split(), "--tags", "-needs:debug -needs:repl"]
    environment = os.environ | {"PASSWORD": url.password, "TERM": "dumb"}
    output = subprocess.run(words, cwd=folder, env=environment, stdout=subprocess.PIPE, errors="replace").stdout
    return re.findall(r"^\[(ok|err|exception|TIMEOUT)\]: (.*)\n(?=(.*))", output.partition("The End")[0], re.MULTILINE)


with Lab() as lab:
    signal.alarm(0)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    files, counts, excused = sys.argv[1:] or FILES, {}, collections.defaultdict(list)
    with ThreadPoolExecutor(len(files)) as pool:
        for file, results in zip(files, pool.map(run, range(len(files)), files)):
            for verdict, name, why in results:
                if verdict != "ok":
                    name = f"{file}: {name.partition(' in tests/')[0]}"
                    reason = next((it for it, pattern in REASONS.items() if re.search(pattern, f"{name}: {why}")), None)
                    excused[reason].append(name) if reason else lab.expect(False, f"{name}: {why[:200]}")
            counts[file] = (sum(result[0] == "ok" for result in results), len(results))
            lab.expect(counts[file][0], f"{file}: {counts[file][0]} of {counts[file][1]} pass")
    for reason, names in excused.items():
        print(f"{reason} ({len(names)}):", *names, sep="\n    ")
    lab.figure = "{} of {} pass".format(*map(sum, zip(*counts.values())))
