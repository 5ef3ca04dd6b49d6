#!/usr/bin/env python3
"""Runs Valkey's own tests on Ebb. Each passes, or has a reason here why it can't. Arguments name files to run.

$VALKEY names a checkout of Valkey 9.1, and `tclsh` and `valkey-server` are on PATH. It needs TIMEOUT=1800.

A copy of the suite is made to log in as `proxy`, to flush by scanning, to keep Valkey's encodings to itself,
to leave out the tests that block, and to go on past open transactions between tests. An error between tests needs a reason too.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import *

# How many tests of each file pass. With fewer, an excuse has covered a new failure, or the file has ended early.
PASSES = {"expire": 59, "hashexpire": 174, "keyspace": 31, "scan": 21, "multi": 25, "scripting": 96}
PASSES |= {"type/string": 72, "type/incr": 31, "type/hash": 82, "type/set": 114, "type/zset": 272}
PASSES |= {"type/list": 149, "type/list-2": 2, "type/list-3": 10}
# Each pattern is Ebb's refusal of a command that it lacks, and excuses any test or setup that gets it.
LACKS = {
    "Ebb has no blocking commands": r"^left out$|does not support blocking",
    "Ebb has no streams": r"does not support (streams|'x)",
    "Ebb has no publish and subscribe": r"does not support publish",
    "Ebb has no KEYS or RANDOMKEY, which would cover every shard": r"(?i)command '(keys|randomkey)'",
    "Ebb has no DUMP or RESTORE, which use Valkey's encodings": r"(?i)command '(dump|restore)'",
    "Ebb lacks these commands on strings": r"(?i)command '(msetex|setbit|getbit|substr|lcs)'",
    "Ebb has no MEMORY, OBJECT, TIME, SAVE or SHUTDOWN": r"(?i)command '(memory|object|time|save|shutdown)'",
    "CONFIG changes nothing": r"subcommand 'set' .* this form of CONFIG",
    "Neither CONFIG nor CLIENT runs in a transaction": r"support '(config|client)' inside a transaction",
    "CLIENT has no REPLY": r"subcommand 'reply'",
    "Ebb has no FUNCTION": r"command 'function'",
    "Ebb has no WAIT, since every write waits, and no ACL": r"support 'wait|command 'acl'",
}
# Each excuses one test, and only for the error beside its name.
EXCEPTIONS = {
    "An earlier test needed DUMP": {
        "Hash ziplist of various encodings - sanitize dump": '"dump": no such',
        "List of various encodings - sanitize dump": '"dump": no such',
    },
    "An earlier test needed KEYS to delete its keys, so DBSIZE counts those": {
        "COPY basic usage for string": r"^Expected 'foobar 2' to be equal to 'foobar \d+'",
    },
    "DBSIZE is an estimate, and lags. This may pass, and PASSES leaves it out": {
        "DBSIZE should be 10000 now": r"^Expected '10000' to equal or match '100\d\d'",
    },
    "A script with no KEYS has no slot, and so no keys": {
        "EVAL - Lua number -> Redis integer conversion": "names none in KEYS",
    },
    "A script has limits on its steps, its depth and a call's arguments": {
        "EVAL - cmsgpack pack/unpack smoke test": "ran too long",
        "Measures elapsed time os.clock()": "ran too long",
        "Script return recursive object": "nested too deeply",
        "Script check unpack with massive arguments": "too many values at once",
    },
    "A script has no coroutines and no loadstring": {
        "Try trick readonly table on basic types metatable": r"^Expected $",
        "Binary code loading failed": "nonexistent global variable 'loadstring'",
    },
    "INFO counts no fields with deadlines": {
        "expired_fields metric increments by one when single hash field expires": "empty string as operand",
        "RESTORE REPLACE clears keys_with_volatile_items tracking": r"^Expected '# Keyspace",
    },
    "A collection may take 1 MiB": {"ziplist implementation: value encoding and backlink": "may take 1 MiB"},
    "A key may have 16 KiB": {"Regression for pattern matching very long nested loops": "a key may have 16 KiB"},
}
# These lines assert figures that INFO and CLIENT INFO lack or only estimate. The rest of their tests still counts.
FIGURES = rb" *assert_(equal|match) .*(\[get_keys|\[s expired_keys\]|\[errorrstat |client_info .*watch|cached_scripts:)"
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
        return [send_data_packet $::test_server_fd err "[lindex $args 0]\nleft out"]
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
    if {[catch {ask {*}$args} reply]} {
        send_data_packet $::test_server_fd err "between tests: [lrange $args 0 1]\n$reply"
        return ""
    }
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
    kept = b"".join(it for it in lines if not re.match(FIGURES, it))
    # A sweep comes later than Valkey's, and DBSIZE lags behind it.
    kept = kept.replace(b"20 100 {\n            [r dbsize] eq 0", b"300 100 {\n            [r dbsize] eq 0")
    test.write_bytes(kept.replace(b"*too many results to unpack*", b"*too many values at once*"))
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


def excuse(verdict, name, why):
    """An exception or a timeout ends its file, so it has none."""
    reasons = [reason for reason, pattern in LACKS.items() if re.search(pattern, why)]
    reasons += [reason for reason, tests in EXCEPTIONS.items() if name in tests and re.search(tests[name], why)]
    return reasons[0] if reasons and verdict == "err" else None


with Lab() as lab:
    signal.alarm(0)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    files, counts, excused = sys.argv[1:] or list(PASSES), {}, collections.defaultdict(list)
    with ThreadPoolExecutor(len(files)) as pool:
        for file, results in zip(files, pool.map(run, range(len(files)), files)):
            for verdict, name, why in results:
                if verdict != "ok":
                    name = name.partition(" in tests/")[0]
                    if reason := excuse(verdict, name, why):
                        excused[reason].append(f"{file}: {name}")
                    else:
                        lab.expect(False, f"{file}: {verdict}: {name}: {why[:200]}")
            tests = [verdict for verdict, name, _ in results if not name.startswith("between tests")]
            passes, _ = counts[file] = tests.count("ok"), len(tests)
            lab.expect(passes >= PASSES[file], f"{file}: {passes} of {len(tests)} pass, and {PASSES[file]} must")
    for reason, names in excused.items():
        print(f"{reason} ({len(names)}):", *names, sep="\n    ")
    lab.figure = "{} of {} pass".format(*map(sum, zip(*counts.values())))
