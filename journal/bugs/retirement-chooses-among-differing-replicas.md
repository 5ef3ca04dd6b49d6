# A repair, a shrink or a retirement chose among replicas in doubt

**Found by** a review of the fix of `growth_deletes_the_only_right_replica`, by a model.

**How it showed.** All three replicas differed, and the hosts of two were retired, the right one's among them. The third was copied twice, the next comparison found no difference, and clients read its wrong value.

**Cause.** A person chooses with `ebb replace`, but the coordinators saw only that members were leaving, and took any departure for that choice. A repair copied any of the three.

**Fix.** A shard whose best holders differ among themselves gets no copy at all, and no member frees one of it. The orchestrator notes the members that `ebb replace` names while their rows are in question,
and the operator passes them on. Only that, or `ebb forget`, takes a holder out of the dispute.

**Rejected on paper.** Setting the displaced copy aside keeps its bytes, but the shard then serves wrong rows with no alarm. Having the operator hold back departures misses those that began before the verdict.

**Cost.** Such a shard isn't repaired, and its members can't leave, until a person has chosen. It served nothing anyway. Before `--finalize`, the departure of both others still counts as the choice.

**What is left.** If the chosen replica has a hole, only the others can fill it, and up to 1 MiB of rows around it came from them [until 0.6.1](chosen-replica-takes-rejected-rows.md).

**Tests.** The script of this name, and `while_all_are_in_doubt_nothing_but_a_persons_choice_pushes_one_out`.
