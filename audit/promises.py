"""Every promise that the audit checks, and its verdict on a record."""

from collections import Counter
from collections.abc import Callable

import judge_clients as clients
import judge_control as control
import judge_data as data
import judge_removal as removal
from record import Cases, Record

PROMISES: dict[str, Callable[[Record], Cases]] = {
    "saved": data.saved,
    "three-zones": data.three_zones,
    "linearizable": data.linearizable,
    "pipeline-order": data.pipeline_order,
    "no-effect": data.refusals_have_no_effect,
    "oom": clients.out_of_room,
    "exactly-once": clients.counted_once,
    "proxy-serves": clients.proxy_hides_faults,
    "scan": clients.scans_are_whole,
    "old-addresses": clients.old_addresses_answer,
    "errors": data.documented_errors,
    "serves": data.serves,
    "limits": data.limits,
    "proof": removal.destroyed_on_proof,
    "volumes": removal.volumes_go_by_ledger,
    "append-only": removal.ledger_is_append_only,
    "stages": removal.stages_in_order,
    "identity": removal.identities_are_final,
    "pause": removal.pause_holds,
    "zone-spread": control.zone_spread,
    "refused-whole": control.refused_whole,
    "requests": control.requests_are_kept,
    "converges": control.converges,
    "converged-flag": control.converged_is_true,
    "converged-fresh": control.converged_is_fresh,
    "rollback": control.rolls_back,
    "map": control.map_is_sound,
    "progress": control.progress_survives,
    "endpoint": control.endpoint_is_stable,
    "exit-codes": control.exit_codes,
    "json": control.json_shapes,
    "down": control.down_stops_everything,
}


def report(record: Record) -> bool:
    """Prints a verdict for each promise. One that the run never put to the test is no pass."""
    print(
        "operations:",
        dict(Counter(op.get("error", "ok").split(" ")[0] for op in record.of("op"))),
    )
    print("actions:", dict(Counter(action["name"] for action in record.of("action"))))
    print("volumes destroyed:", len(removal.destructions(record)))
    passed = True
    for name, check in PROMISES.items():
        cases = list(check(record))
        broken = [case for case in cases if case]
        verdict = "BROKEN" if broken else "held" if cases else "UNTESTED"
        print(f"{verdict:9}{name:16}{len(cases) - len(broken)} of {len(cases)} cases")
        for evidence in broken[:3]:
            print(f"           {evidence[:700]!r}")
        passed &= verdict == "held"
    for stopped in record.of("aborted"):
        print("The run stopped early:", stopped["why"])
        passed = False
    return passed
