"""Every promise that the audit checks, and its verdict on a record."""

from collections import Counter
from collections.abc import Callable

import judge_clients as clients
import judge_control as control
import judge_data as data
import judge_placement as placement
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
    "reused-port": clients.reused_ports_serve,
    "lost-disks": data.lost_shards_wait,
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
    "first-write": control.spread_comes_first,
    "refused-whole": control.refused_whole,
    "requests": control.requests_are_kept,
    "converges": control.converges,
    "converged-flag": control.converged_is_true,
    "converged-fresh": control.converged_is_fresh,
    "rollback": control.rolls_back,
    "held-config": control.deletions_spread_no_config,
    "hung-operator": control.hung_operators_are_replaced,
    "lost-store": control.shrinks_outlive_the_store,
    "slow-member": placement.slow_members_are_sidelined,
    "capped-drain": placement.capped_drains_finish,
    "balance": placement.survivors_are_even,
    "map": control.map_is_sound,
    "progress": control.progress_survives,
    "endpoint": control.endpoint_is_stable,
    "exit-codes": control.exit_codes,
    "json": control.json_shapes,
    "down": control.down_stops_everything,
}


def report(records: dict[str, Record]) -> bool:
    """Prints a verdict for each promise. One that no story put to the test is no pass."""
    whole = Record([event for record in records.values() for event in record.events])
    outcomes = Counter(op.get("error", "ok").split(" ")[0] for op in whole.of("op"))
    print("operations:", outcomes.total(), dict(outcomes))
    print("actions:", dict(Counter(action["name"] for action in whole.of("action"))))
    print(
        "volumes destroyed:",
        sum(len(removal.destructions(r)) for r in records.values()),
    )
    passed = True
    for name, check in PROMISES.items():
        cases = [(story, case) for story, r in records.items() for case in check(r)]
        broken = [(story, case) for story, case in cases if case]
        verdict = "BROKEN" if broken else "held" if cases else "UNTESTED"
        print(f"{verdict:9}{name:16}{len(cases) - len(broken)} of {len(cases)} cases")
        for story, evidence in broken[:3]:
            print(f"           {story}: {evidence[:700]!r}")
        passed &= verdict == "held"
    for stopped in whole.of("aborted"):
        print("A story stopped early:", stopped["why"])
        passed = False
    return passed
