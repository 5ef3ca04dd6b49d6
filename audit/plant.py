#!/usr/bin/env python3
"""Plants faults in kept records, one at a time, and shows that the right promise breaks."""

import argparse
import gc
import json
import os
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path

from judge_clients import (
    LOST_WATCH,
    MOVING,
    REFUSING_SECONDS,
    STOOD_STILL,
    gateway_deaths,
)
from judge_control import (
    OPERATOR_SECONDS,
    at_the_snapshot,
    recoveries,
    unaided_restarts,
)
from judge_data import histories, values_written
from judge_removal import destructions, final_ledger
from linear import writes
from promises import PROMISES
from record import Event, Record
from resp import slot_of

# An exit code that no crash gives.
CAUGHT = 42
Plant = Callable[[Record], None]
PLANTS: list[tuple[str, str, Plant]] = []


def breaks(promise: str, story: str = "main") -> Callable[[Plant], None]:
    return lambda plant: PLANTS.append((story, promise, plant))


def answered(record: Record, phase: str) -> Iterator[Event]:
    return (o for o in record.of("op") if o["phase"] == phase and o["outcome"] == "ok")


def certain(record: Record) -> Iterator[list[Event]]:
    """The answered operations of each group in which no write's fate is unknown."""
    for history in histories(record).values():
        if not any(op["outcome"] == "unknown" and writes(op) for op in history):
            yield [op for op in history if op["outcome"] == "ok"]


def sets_a(op: Event) -> bool:
    return len(op["step"]) == 1 and op["step"][0][:-1] == ["SET", "a"]


def converged(record: Record) -> Event:
    return dict([v for v in record.views("status") if v["out"]["converged"]][-1]["out"])


@breaks("saved")
def a_write_is_lost(record: Record) -> None:
    group = next(answered(record, "healed"))["group"]
    read = next(op for op in answered(record, "final") if op["group"] == group)
    read["replies"] = [[None, None, None]]


@breaks("saved")
def a_large_value_comes_back_altered(record: Record) -> None:
    values = (op["replies"][0] for op in answered(record, "final"))
    next(v for v in values if (v[0] or "").startswith("#"))[0] += "0"


@breaks("linearizable")
def a_read_is_stale(record: Record) -> None:
    for ops in certain(record):
        sets = [op for op in ops if sets_a(op)]
        for old, new in pairwise(sets):
            for read in ops:
                if (
                    read["step"] == [["GET", "a"]]
                    and old["end"] < new["start"]
                    and new["end"] < read["start"]
                ):
                    read["replies"] = values_written(old)
                    return


@breaks("linearizable")
def a_counter_rises_more_than_asked(record: Record) -> None:
    ops = next(
        ops
        for ops in certain(record)
        if any(op["step"] == [["INCR", "n"]] for op in ops)
    )
    next(op for op in ops if op["step"] == [["INCR", "n"]])["step"] = [
        ["INCRBY", "n", "0"]
    ]


@breaks("linearizable")
def half_an_mset_is_applied(record: Record) -> None:
    for ops in certain(record):
        pairs = [
            values_written(op)
            for op in ops
            if op["step"][0][0] == "MSET" and len(op["step"]) == 1
        ]
        for read in ops:
            if read["step"][0][0] == "MGET" and read["replies"][0][:2] in pairs:
                ops_of_pair = [
                    op for op in ops if values_written(op) == read["replies"][0][:2]
                ]
                ops_of_pair[0]["step"][0][4] = "never seen"
                return


@breaks("pipeline-order")
def a_pipeline_is_reordered(record: Record) -> None:
    for ops in certain(record):
        for one, later in pairwise(ops):
            if (
                one["pipeline"] == later["pipeline"]
                and sets_a(one)
                and later["replies"] == values_written(one)
            ):
                for key in ("step", "replies"):
                    one[key], later[key] = later[key], one[key]
                return


@breaks("no-effect")
def a_write_that_was_told_to_try_again_is_applied(record: Record) -> None:
    op = next(answered(record, "healed"))
    op |= {"outcome": "refused", "error": "TRYAGAIN"}


@breaks("oom")
def a_write_that_got_oom_is_applied(record: Record) -> None:
    next(answered(record, "healed")).update(outcome="refused", error="OOM")
    record.add("cramped", start=0)


@breaks("oom")
def a_deletion_gets_oom(record: Record) -> None:
    next(answered(record, "unballast")).update(outcome="refused", error="OOM")


@breaks("oom")
def oom_with_room_to_spare(record: Record) -> None:
    next(
        op
        for op in record.of("op")
        if op.get("error", "").startswith("MOVED") and values_written(op)
    ).update(error="OOM", start=0, end=0)


@breaks("exactly-once")
def an_increment_is_applied_twice(record: Record) -> None:
    ops = next(ops for ops in certain(record) if ops and ops[0]["phase"] == "count")
    for op in ops:
        if op["phase"] == "count":
            op["replies"][0] += 1


@breaks("exactly-once")
def the_last_increment_is_applied_again_later(record: Record) -> None:
    ops = next(ops for ops in certain(record) if ops and ops[0]["phase"] == "count")
    values = ops[-1]["replies"][0]
    values[2] = str(int(values[2]) + 1)


@breaks("proxy-serves")
def the_proxy_hangs_up_though_it_lives(record: Record) -> None:
    next(answered(record, "count")).update(outcome="unknown", error="CLOSED")


@breaks("proxy-serves")
def the_proxy_gives_up_at_once(record: Record) -> None:
    next(answered(record, "count")).update(outcome="unknown", error="UNCERTAIN")


def finished_scan(record: Record, where: str) -> Event:
    return next(s for s in record.of("scan") if s["where"] == where and not s["error"])


@breaks("scan")
def a_scan_misses_a_key(record: Record) -> None:
    scan, key = (
        finished_scan(record, "members"),
        next(answered(record, "fill"))["group"],
    )
    scan["keys"] = [found for found in scan["keys"] if found != f"{{{key}}}a"]


@breaks("scan")
def the_endpoint_repeats_a_key(record: Record) -> None:
    keys = finished_scan(record, "endpoint")["keys"]
    keys.append(keys[0])


@breaks("scan")
def a_scan_shows_a_receipt(record: Record) -> None:
    finished_scan(record, "proxy")["keys"].append("\x00\xffebb-receipt")


@breaks("old-addresses")
def a_removal_closes_a_connection(record: Record) -> None:
    record.of("knock")[0]["error"] = "CLOSED"


@breaks("linearizable")
def a_removed_member_answers_from_its_old_data(record: Record) -> None:
    write = next(op for op in answered(record, "outstay") if writes(op))
    next(
        op
        for op in record.of("op")
        if op["phase"] == "straggle"
        and op["group"] == write["group"]
        and op["start"] > write["end"]
    ).update(outcome="ok", replies=[[None, None, None]])


@breaks("three-zones")
def two_zones_acknowledge(record: Record) -> None:
    next(op for op in record.of("op") if op["phase"] == "two-zones")["outcome"] = "ok"


@breaks("errors")
def an_undocumented_error(record: Record) -> None:
    next(op for op in record.of("op") if "error" in op)["error"] = "ERR internal"


@breaks("serves")
def a_shard_never_answers(record: Record) -> None:
    record.of("sweep")[-1]["unanswered"] = ["g1"]


@breaks("limits")
def an_oversized_key_is_taken(record: Record) -> None:
    next(p for p in record.of("probe") if p["wanted"] == "ERR")["got"] = "OK"


@breaks("proof")
def volumes_go_while_copies_are_not_full(record: Record) -> None:
    at = max(destructions(record).values())
    for view in record.views("shards"):
        for shard in view["out"] if abs(view["end"] - at) < 60 else []:
            for replica in shard["replicas"][:1]:
                replica["full"] = False


@breaks("proof")
def volumes_go_while_a_survivor_is_frozen(record: Record) -> None:
    for member in record.of("settled")[-1]["status"]["members"]:
        record.add("frozen", member=member["name"], start=0)


@breaks("volumes")
def a_folder_goes_before_its_record(record: Record) -> None:
    [e for e in record.of("folder") if not e["exists"]][-1]["end"] = 0


@breaks("append-only")
def the_ledger_forgets(record: Record) -> None:
    del final_ledger(record)[0]


@breaks("stages")
def a_stage_is_skipped(record: Record) -> None:
    ledger = final_ledger(record)
    ledger.remove(next(entry for entry in ledger if entry["stage"] == "verified"))


@breaks("stages")
def a_destroyed_member_is_called_back_with_no_recovery(record: Record) -> None:
    ledger = final_ledger(record)
    gone = next(entry for entry in ledger if entry["stage"] == "destroyed")
    ledger.append(gone | {"stage": "cancelled"})


@breaks("volumes")
def a_volume_is_unlisted_before_its_record(record: Record) -> None:
    next(v for v in reversed(record.views("get volumes")) if v["out"])["out"].pop()


@breaks("identity")
def a_name_is_used_twice(record: Record) -> None:
    record.views("get volumes")[-1]["out"][0]["member"] = min(destructions(record))


@breaks("pause")
def a_volume_goes_during_a_pause(record: Record) -> None:
    record.of("paused")[0]["end"] = float("inf")


@breaks("zone-spread")
def the_coordinators_lose_a_zone(record: Record) -> None:
    converged(record)["coordinators"].pop()


@breaks("refused-whole")
def a_refusal_changes_the_spec(record: Record) -> None:
    next(r for r in record.of("request") if r["code"] == 3)["after"][0]["spec"][
        "members"
    ] = 8_000


@breaks("requests")
def an_accepted_spec_is_forgotten(record: Record) -> None:
    record.views("get clusters")[-1]["out"][0]["generation"] = 0


@breaks("converges")
def a_volume_is_leaked(record: Record) -> None:
    record.of("settled")[-1]["volumes"].append({"member": "leaked"})


@breaks("converged-flag")
def converged_with_the_old_config(record: Record) -> None:
    converged(record)["members"][0]["config"]["logLevel"] = "trace"


@breaks("converged-fresh")
def converged_goes_by_an_old_heartbeat(record: Record) -> None:
    call = next(c for c in record.of("command") if c["line"] == "status -o json")
    call["out"] = json.dumps(
        [converged(record) | {"members": json.loads(call["out"])[0]["members"]}]
    )


@breaks("rollback")
def a_bad_config_stays(record: Record) -> None:
    record.of("rollback")[0]["after"][0]["spec"]["config"]["cacheSize"] = "900TiB"


@breaks("map")
def an_epoch_goes_back(record: Record) -> None:
    record.views("shards")[-1]["out"][0]["epoch"] = 0


@breaks("progress")
def bytes_moved_start_again(record: Record) -> None:
    for index, view in enumerate(record.views("status")):
        view["out"]["drain"]["bytesMoved"] *= index % 2


@breaks("endpoint")
def the_endpoint_moves(record: Record) -> None:
    record.views("endpoint")[-1]["out"]["url"] += "0"


@breaks("exit-codes")
def a_refusal_exits_1(record: Record) -> None:
    next(c for c in record.of("command") if c["expect"] == [3])["code"] = 1


@breaks("json")
def a_field_is_missing(record: Record) -> None:
    del record.views("get pods")[-1]["out"][0]["pid"]


@breaks("down")
def a_process_outlives_down(record: Record) -> None:
    record.of("down")[0]["left"] = [1]


@breaks("scan", "maps")
def an_old_map_misses_a_key(record: Record) -> None:
    scan, key = (
        finished_scan(record, "old map"),
        next(answered(record, "fill"))["group"],
    )
    scan["keys"] = [found for found in scan["keys"] if found != f"{{{key}}}a"]


@breaks("reused-port", "ports")
def an_old_connection_is_redirected_for_ever(record: Record) -> None:
    record.of("reused")[0]["unanswered"] = ["g1"]


@breaks("hung-operator", "operator")
def the_operator_is_replaced_late(record: Record) -> None:
    record.of("hung")[0]["start"] -= OPERATOR_SECONDS


@breaks("hung-operator", "operator")
def the_old_operator_is_left_running(record: Record) -> None:
    record.of("hung")[0]["left"] = True


@breaks("hung-operator", "operator")
def the_old_operator_goes_on_with_its_shrink(record: Record) -> None:
    ledger = record.of("woken")[0]["after"]
    ledger.append(ledger[-1] | {"stage": "drained"})


@breaks("lost-store", "store")
def the_shrink_is_forgotten_with_the_store(record: Record) -> None:
    record.of("adopted")[0]["members"] *= 2


@breaks("first-write", "creation")
def a_write_is_taken_under_one_coordinator(record: Record) -> None:
    del record.of("first-write")[0]["status"]["coordinators"][1:]


@breaks("held-config", "config")
def a_recreated_pod_has_the_new_config(record: Record) -> None:
    record.of("held")[0]["members"][0]["config"]["logLevel"] = "warn"


@breaks("lost-disks", "disks")
def empty_disks_start_afresh(record: Record) -> None:
    record.of("wiped")[-1]["served"].append(next(answered(record, "final")))


def slow_member_and_maps(record: Record) -> tuple[Event, list[Event]]:
    return record.of("slowed")[0], [v for v in record.views("shards") if v["out"]]


@breaks("slow-member", "slow")
def a_slow_member_keeps_a_replica(record: Record) -> None:
    slowed, maps = slow_member_and_maps(record)
    for view in maps:
        view["out"][0]["replicas"][0]["member"] = slowed["member"]


@breaks("slow-member", "slow")
def a_cured_member_stays_out(record: Record) -> None:
    slowed, maps = slow_member_and_maps(record)
    for shard in (
        s for view in maps if view["end"] > slowed["cured"] for s in view["out"]
    ):
        shard["replicas"] = [
            r for r in shard["replicas"] if r["member"] != slowed["member"]
        ]


@breaks("capped-drain", "cap")
def the_cap_is_ignored(record: Record) -> None:
    for view in record.views("status"):
        view["out"]["drain"]["bytesMoved"] += 4 << 20


@breaks("capped-drain", "cap")
def the_capped_drain_never_ends(record: Record) -> None:
    del final_ledger(record)[2:]


@breaks("balance", "balance")
def one_survivor_takes_a_quarter_of_the_shards_too(record: Record) -> None:
    shrunk = record.of("shrunk")[0]
    for shard in shrunk["shards"][::4]:
        shard["replicas"][0]["member"] = shrunk["members"][0]["name"]


@breaks("append-only")
def a_record_gains_a_field(record: Record) -> None:
    final_ledger(record)[0]["note"] = "added later"


@breaks("stays-open", "gateways")
def a_pods_death_closes_a_connection(record: Record) -> None:
    deleted = next(c for c in record.of("command") if c["line"].startswith("delete"))
    next(
        op
        for op in answered(record, "count")
        if op["end"] > deleted["end"] and not op["proxied"]
    ).update(outcome="unknown", error="CLOSED closed")


@breaks("stays-open", "gateways")
def the_endpoint_dies_with_a_hosts_gateway(record: Record) -> None:
    port = int(record.views("endpoint")[0]["out"]["url"].rsplit(":", 1)[1])
    death = gateway_deaths(record, of_endpoint=False)[0]
    counts = (op for op in answered(record, "count") if op["end"] > death["start"])
    op = next(op for op in counts if op["port"] == port)
    op.update(outcome="unknown", error="CLOSED closed")


@breaks("exactly-once", "gateways")
def a_hosts_gateway_applies_an_increment_twice(record: Record) -> None:
    counts = (ops for ops in certain(record) if ops and ops[0]["phase"] == "count")
    next(ops for ops in counts if not ops[0]["proxied"])[0]["replies"][0] += 1


@breaks("only-a-delay", "gateways")
def a_gateway_gives_up_at_once(record: Record) -> None:
    next(answered(record, "count")).update(outcome="unknown", error="UNCERTAIN")


@breaks("safe-to-stop", "hand-overs")
def a_sealed_gateway_runs_a_write(record: Record) -> None:
    next(op for op in record.of("op") if op["phase"] == "sealed")["outcome"] = "ok"


@breaks("only-a-delay", "hand-overs")
def a_gateway_that_nobody_froze_says_that_it_stood_still(record: Record) -> None:
    op = next(answered(record, "count"))
    op.update(error=f"UNCERTAIN not run: {STOOD_STILL}", start=op["end"])


@breaks("stays-open", "hand-overs")
def a_hand_over_cuts_a_busy_client_off(record: Record) -> None:
    counts = (op for op in record.of("op") if op["phase"] == "count")
    moved = next(op for op in counts if op.get("error", "").startswith("MOVED"))
    for op in record.of("op"):
        if op["opened"] == moved["opened"] and "error" in op:
            op.update(outcome="unknown", error="CLOSED closed")


@breaks("proxy-serves", "hand-overs")
def a_hand_over_cuts_the_proxy_off_without_a_refusal(record: Record) -> None:
    for op in record.of("op"):
        if op["proxied"] and "error" in op:
            op.update(outcome="unknown", error="CLOSED closed")


@breaks("proxy-serves", "hand-overs")
def another_hosts_gateway_sends_the_proxy_away(record: Record) -> None:
    record.of("gateway-ports")[0]["ports"] = {
        "z-1": record.of("safe-to-stop")[0]["port"]
    }


REFUSED_IN_A_MOVE = {"outcome": "refused", "error": f"UNCERTAIN not run: {MOVING}"}


def redirected_count(record: Record) -> tuple[Event, Event]:
    """A counter's increment that got `MOVED`, and its next, which went to the new gateway."""
    return next(
        (one, later)
        for history in histories(record).values()
        for one, later in pairwise(history)
        if one["phase"] == later["phase"] == "count"
        and one.get("error", "").startswith("MOVED")
        and one["error"].endswith(f":{later['port']}")
    )


@breaks("only-a-delay", "hand-overs")
def a_move_refuses_a_call_that_nothing_has_overtaken(record: Record) -> None:
    moved, _ = redirected_count(record)
    lone = {"group": "unused", "start": moved["end"]}
    record.events.append(moved | REFUSED_IN_A_MOVE | lone)


@breaks("only-a-delay", "hand-overs")
def a_move_refuses_a_call_that_repeats_none(record: Record) -> None:
    _, later = redirected_count(record)
    later.update(REFUSED_IN_A_MOVE, step=[["INCRBY", "n", "1"]], start=later["end"])


@breaks("only-a-delay", "hand-overs")
def a_move_refuses_equal_calls_for_too_long(record: Record) -> None:
    _, later = redirected_count(record)
    # These keep each pause under a second, so that all of it counts.
    for seconds in 0.9, 1.8, 2.7, 3.6, REFUSING_SECONDS + 0.1:
        late = dict.fromkeys(["start", "end"], later["end"] + seconds)
        record.events.append(later | late)
    record.events[-1].update(REFUSED_IN_A_MOVE)


def refuse_for_a_watch(record: Record, is_first: bool, is_watched: bool) -> None:
    transactions = [
        op for op in record.of("op") if op["step"][1:] and not op["library"]
    ]
    counts = Counter(op["opened"] for op in transactions)
    ((busiest, _),) = counts.most_common(1)
    op = [op for op in transactions if op["opened"] == busiest][0 if is_first else 1]
    op.update(error=f"UNCERTAIN this client {LOST_WATCH}", start=op["end"])
    record.add("watch-lost", slot=slot_of(op["group"]) + (not is_watched), start=0)


@breaks("only-a-delay", "gateways")
def a_lost_watch_stops_a_transaction_on_another_slot(record: Record) -> None:
    refuse_for_a_watch(record, is_first=True, is_watched=False)


@breaks("only-a-delay", "gateways")
def a_lost_watch_stops_a_connections_second_transaction(record: Record) -> None:
    refuse_for_a_watch(record, is_first=False, is_watched=True)


@breaks("proxy-serves", "machines")
def a_machine_that_is_plugged_in_sends_the_proxy_away(record: Record) -> None:
    (cut,) = record.of("isolated")
    others = (op for op in answered(record, "count") if op["address"] != cut["address"])
    op = next(op for op in others if op["proxied"] and op["start"] > cut["start"])
    op.update(outcome="refused", error="UNCERTAIN not run")


def short_pipeline(record: Record) -> list[Event]:
    ops = next(ops for ops in certain(record) if ops[4:] and is_one_pipeline(ops[:5]))
    return ops[:5]


def is_one_pipeline(ops: list[Event]) -> bool:
    return len({op["pipeline"] for op in ops}) == 1


@breaks("resend-order", "outage")
def the_head_of_a_pipeline_is_refused_and_the_rest_runs(record: Record) -> None:
    short_pipeline(record)[0].update(outcome="refused", error="CLUSTERDOWN")


@breaks("no-effect", "outage")
def a_write_that_was_not_run_is_read(record: Record) -> None:
    short_pipeline(record)[0].update(outcome="refused", error="UNCERTAIN not run")


@breaks("pipeline-order", "outage")
def an_uncertain_write_lands_after_the_next(record: Record) -> None:
    ops = next(ops for ops in certain(record) if not is_one_pipeline(ops[:2]))
    late = {"step": [["SET", "a", "late"]], "outcome": "unknown", "error": "UNCERTAIN"}
    record.events.append(ops[0] | late | {"pipeline": "late", "start": 0, "end": 1})
    ops[-1]["replies"] = [["late", None, None]]


@breaks("copies-resume", "resume")
def a_copy_starts_again_half_way(record: Record) -> None:
    record.of("resumed")[0]["moved"] *= 1.5


@breaks("room", "full-disks")
def two_drains_take_the_same_room(record: Record) -> None:
    record.of("squeezed")[0]["least_free"] -= 30 << 20


@breaks("room", "full-disks")
def a_drain_waits_and_does_not_say_why(record: Record) -> None:
    for status in record.of("squeezed")[0]["statuses"]:
        status["waitingOn"] = []


@breaks("oom", "full-disks")
def a_drain_costs_clients_their_room(record: Record) -> None:
    next(answered(record, "squeezed")).update(outcome="refused", error="OOM")


@breaks("rollout", "rollout")
def a_rollout_skips_its_soak(record: Record) -> None:
    record.of("rollout")[0]["soak"] += 100


@breaks("rollout", "rollout")
def a_rollout_forgets_a_cluster(record: Record) -> None:
    record.of("rollout")[0]["sizes"]["other-3"] = 6


@breaks("rollout", "rollout")
def a_bad_config_reaches_a_second_cluster(record: Record) -> None:
    record.of("halted")[0]["after"]["other-2"] += 1


@breaks("lost-disks", "witness")
def an_old_disk_beside_empty_ones_serves(record: Record) -> None:
    record.of("wiped")[0]["served"].append(next(answered(record, "final")))


@breaks("pause", "held-store")
def a_pause_is_lost_with_the_store(record: Record) -> None:
    record.of("paused")[0]["end"] = float("inf")


@breaks("proof", "gateways")
def a_folder_goes_long_after_its_proof(record: Record) -> None:
    member, at = min(destructions(record).items(), key=lambda item: item[1])
    record.add("folder", member=member, exists=False, end=at + 20)
    for name in record.of("settled")[-1]["alive"]:
        record.add("frozen", member=name, start=at + 15, end=at + 20.01)


@breaks("controllers", "controllers")
def a_new_leader_lacks_the_last_request(record: Record) -> None:
    record.of("failover")[0]["after"][0]["generation"] -= 1


@breaks("controllers", "controllers")
def a_leader_answers_without_its_majority(record: Record) -> None:
    record.of("minority")[0]["codes"] = [0]


@breaks("auto-shards", "auto-splits")
def a_grown_cluster_keeps_its_few_shards(record: Record) -> None:
    del record.of("grown")[0]["shards"][64:]


@breaks("auto-shards", "auto-splits")
def a_member_never_leads(record: Record) -> None:
    grown = record.of("grown")[0]
    for shards in [grown["shards"], *(view["out"] for view in record.views("shards"))]:
        for shard in shards:
            if shard["primary"] == grown["members"][-1]["name"]:
                shard["primary"] = grown["members"][0]["name"]


@breaks("map", "splits")
def the_upper_half_of_a_split_starts_at_epoch_0(record: Record) -> None:
    first = next(v for v in record.views("shards") if len(v["out"]) > 3)
    max(first["out"], key=lambda shard: shard["id"])["epoch"] = 0


@breaks("proof", "splits")
def a_proof_leaves_out_the_upper_halves(record: Record) -> None:
    for shard in (s for view in record.views("shards") for s in view["out"]):
        for replica in shard["replicas"] if shard["id"] >= 3 else []:
            replica["full"] = False


@breaks("cap-holds", "resume")
def a_restart_lifts_the_cap(record: Record) -> None:
    record.of("limited")[0]["start"] += 15


@breaks("status-fresh")
def status_counts_a_frozen_member_as_up(record: Record) -> None:
    call = next(c for c in record.of("command") if c["line"] == "status -o json")
    call["out"] = json.dumps(
        [
            converged(record)
            | {
                "members": [
                    m | {"up": True} for m in json.loads(call["out"])[0]["members"]
                ]
            }
        ]
    )


def a_wait(record: Record, of_shards: bool) -> Event:
    waits = (reboot for reboot in record.of("rebooted") if reboot["blockers"])
    return next(it for it in waits if it["status"]["databaseUp"] == of_shards)


@breaks("needs-a-person", "old-voter")
def one_old_log_of_five_needs_a_person(record: Record) -> None:
    a_wait(record, False)["status"]["coordinators"] += ["fourth", "fifth"]


@breaks("needs-a-person", "old-voter")
def a_voters_own_old_log_needs_a_person(record: Record) -> None:
    record.events = [e for e in record.events if "wipe" not in e.get("line", "")]


@breaks("needs-a-person", "old-voter")
def a_shard_with_three_sound_disks_needs_a_person(record: Record) -> None:
    wait = a_wait(record, True)
    wait["blockers"][0]["shards"] = [shard["id"] for shard in wait["shards"]]


@breaks("needs-a-person", "old-voter")
def an_old_disk_of_the_same_epoch_needs_a_person(record: Record) -> None:
    wait = a_wait(record, True)
    at_the_snapshot(record, wait, "shards")[:] = wait["shards"]


@breaks("needs-a-person", "old-voter")
def a_wait_gives_no_reason(record: Record) -> None:
    a_wait(record, True)["blockers"][0]["cause"] = "it waits"


@breaks("needs-a-person", "old-voter")
def a_wait_names_no_command(record: Record) -> None:
    a_wait(record, True)["blockers"] = []


@breaks("lost-disks", "old-voter")
def two_rebooted_replicas_go_on_alone(record: Record) -> None:
    record.of("wiped")[0]["served"].append(next(answered(record, "final")))


@breaks("saved", "old-voter")
def a_recovery_loses_a_write(record: Record) -> None:
    group = next(answered(record, "newer"))["group"]
    read = next(op for op in answered(record, "final") if op["group"] == group)
    read["replies"] = [[None, None, None]]


@breaks("zone-spread", "old-voter")
def a_recovered_cluster_takes_writes_under_one_coordinator(record: Record) -> None:
    at = recoveries(record)[0]["start"]
    statuses = (v["out"] for v in record.views("status") if v["end"] > at)
    del next(s for s in statuses if s["shards"]["writable"])["coordinators"][1:]


@breaks("zone-spread", "old-voter")
def a_restarted_quorum_takes_writes_under_one_coordinator(record: Record) -> None:
    _, end = next(unaided_restarts(record))
    view = next(v for v in record.views("status") if v["end"] == end)
    del view["out"]["coordinators"][1:]


@breaks("paused-copies", "resume")
def a_copy_goes_on_in_a_pause(record: Record) -> None:
    record.of("stood-still")[0]["after"] += 1 << 20


@breaks("paused-copies", "paused")
def a_pause_holds_a_repair(record: Record) -> None:
    record.of("paused")[0]["is_whole"] = False


@breaks("recall", "recall")
def a_shrink_waits_for_a_sidelined_survivor(record: Record) -> None:
    record.of("recall")[0]["leavers_left"] = 1


@breaks("append-only", "ledger")
def a_packed_page_is_left_out(record: Record) -> None:
    del final_ledger(record)[256:512]


@breaks("stays-open", "machines")
def a_connection_closes_though_its_machine_lives(record: Record) -> None:
    record.events = [e for e in record.events if e["kind"] != "machine-lost"]


@breaks("live-gateways", "machines")
def clients_are_sent_to_a_machine_that_was_replaced(record: Record) -> None:
    next(e for e in record.of("gateways") if e["shown"] == e["live"])["shown"][0] += "0"


@breaks("expiry")
def a_key_goes_early(record: Record) -> None:
    key = next(look["key"] for look in record.of("look") if not look["held"])
    next(lease for lease in record.of("lease") if lease["key"] == key)["life"] = 3600


@breaks("gone-for-good")
def an_expired_key_returns(record: Record) -> None:
    look = next(look for look in record.of("look") if not look["held"])
    later = {"start": look["end"] + 0.001, "end": look["end"] + 0.002}
    record.events.append(look | later | {"held": True})


@breaks("watch")
def a_watch_misses_a_reversed_change(record: Record) -> None:
    next(e for e in record.of("watched") if e["how"] == "reversal")["passed"] = True


@breaks("watch-precise")
def any_write_in_its_slot_aborts_a_watch(record: Record) -> None:
    for event in record.of("watched"):
        event["passed"] = False


def count_broken(promise: str, record: Record) -> int:
    return sum(case is not None for case in PROMISES[promise](record))


def is_caught(promise: str, plant: Plant, record: Record) -> bool:
    """Plants in a child process, so that the record is clean again for the next."""
    if (child := os.fork()) == 0:
        already = count_broken(promise, record)
        plant(record)
        os._exit(CAUGHT if count_broken(promise, record) > already else 0)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == CAUGHT


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the records from `run.py --keep`")
    parser.add_argument("--only", nargs="+", help="plant only in these stories")
    options, load = parser.parse_args(), cache(Record.load)
    plants = [p for p in PLANTS if not options.only or p[0] in options.only]
    assert {promise for _, promise, _ in PLANTS} == set(PROMISES)
    caught = 0
    for story, promise, plant in plants:
        record = load(options.folder / f"{story}.jsonl")
        gc.freeze()
        found = is_caught(promise, plant, record)
        caught += found
        print(
            f"{'caught' if found else 'MISSED':8}{promise:16}{plant.__name__}",
            flush=True,
        )
    print(f"{caught} of {len(plants)} planted faults were caught")
    return 0 if caught == len(plants) else 1


if __name__ == "__main__":
    sys.exit(main())
