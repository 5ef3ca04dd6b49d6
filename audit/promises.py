"""Every promise that the audit checks, and its verdict on a record."""

from collections import Counter
from collections.abc import Callable

import judge_clients as clients
import judge_control as control
import judge_data as data
import judge_expiry as expiry
import judge_placement as placement
import judge_removal as removal
from record import Cases, Event, Record

PROMISES: dict[str, Callable[[Record], Cases]] = {
    "saved": data.saved,
    "three-zones": data.three_zones,
    "linearizable": data.linearizable,
    "pipeline-order": data.pipeline_order,
    "no-effect": data.refusals_have_no_effect,
    "oom": clients.out_of_room,
    "exactly-once": clients.counted_once,
    "stays-open": clients.connections_stay_open,
    "only-a-delay": clients.gateways_wait,
    "resend-order": clients.resends_keep_order,
    "proxy-serves": clients.proxy_hides_faults,
    "safe-to-stop": clients.sealed_gateways_run_nothing,
    "scan": clients.scans_are_whole,
    "expiry": expiry.on_time,
    "gone-for-good": expiry.gone_for_good,
    "watch": expiry.watches_notice,
    "watch-precise": expiry.watches_ignore_neighbours,
    "old-addresses": clients.old_addresses_answer,
    "reused-port": clients.reused_ports_serve,
    "live-gateways": clients.maps_show_live_gateways,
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
    "status-fresh": control.counts_are_fresh,
    "needs-a-person": control.waits_for_a_person_only_as_documented,
    "rollback": control.rolls_back,
    "held-config": control.deletions_spread_no_config,
    "hung-operator": control.hung_operators_are_replaced,
    "lost-store": control.shrinks_outlive_the_store,
    "slow-member": placement.slow_members_are_sidelined,
    "capped-drain": placement.capped_drains_finish,
    "cap-holds": placement.caps_outlast_restarts,
    "copies-resume": placement.copies_resume,
    "paused-copies": placement.pauses_hold_only_moves,
    "recall": placement.shrinks_recall_the_sidelined,
    "room": placement.drains_wait_for_room,
    "rollout": control.rollouts_keep_their_pace,
    "auto-shards": placement.shards_follow_members,
    "controllers": control.controllers_fail_over,
    "balance": placement.survivors_are_even,
    "map": control.map_is_sound,
    "progress": control.progress_survives,
    "endpoint": control.endpoint_is_stable,
    "exit-codes": control.exit_codes,
    "json": control.json_shapes,
    "down": control.down_stops_everything,
}


def judge(record: Record) -> Event:
    """One story's counts, and for each promise its number of cases and the evidence against it."""
    cases = {name: list(check(record)) for name, check in PROMISES.items()}
    return {
        "operations": Counter(
            op.get("error", "ok").split(" ")[0] for op in record.of("op")
        ),
        "actions": Counter(action["name"] for action in record.of("action")),
        "volumes": {"destroyed": len(removal.destructions(record))},
        "cases": {name: len(judged) for name, judged in cases.items()},
        "broken": {name: list(filter(None, judged)) for name, judged in cases.items()},
        "aborted": [stopped["why"] for stopped in record.of("aborted")],
    }


def report(stories: dict[str, Event]) -> bool:
    """Prints a verdict for each promise. One that no story put to the test is no pass."""
    for what in ["operations", "actions", "volumes"]:
        counts: Counter[str] = sum(
            (Counter(s[what]) for s in stories.values()), Counter()
        )
        print(f"{what}: {counts.total()}", dict(counts))
    passed = True
    for name in PROMISES:
        cases = sum(story["cases"][name] for story in stories.values())
        broken = {title: story["broken"][name] for title, story in stories.items()}
        count = sum(map(len, broken.values()))
        verdict = "BROKEN" if count else "held" if cases else "UNTESTED"
        print(f"{verdict:9}{name:16}{cases - count} of {cases} cases")
        for title, evidence in broken.items():
            for case in evidence[:2]:
                print(f"           {title}: {case[:700]!r}")
        passed &= verdict == "held"
    for title, story in stories.items():
        for why in story["aborted"]:
            print(f"The story {title} stopped early:", why)
            passed = False
    return passed
