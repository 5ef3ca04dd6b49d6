# A cancelled choice decided a dispute

[An earlier entry](cancelled-choice-stays-overruled.md) had this by reasoning, and a model's independent test of the core showed that it loses data. Three replicas differed, and the right one's host was retiring. A person replaced that one and cancelled. A wrong one's machine then died and was forgotten. The other wrong one was copied twice, and the right volume was destroyed.

The coordinators keep a choice while its member is excluded. The operator sent the choices only while a shard waited for one of them, so never an empty set.

An observation can't report the coordinators' choices without a new format, and a note of what was sent would go with a lost store. So the operator now sends its choices at every pass, while any leaver is in doubt and has none against it. They go ahead of the news that a machine is forgotten. The leader commits nothing if they change nothing.

Until the operator's next pass the cancelled choice still stands. Tests: `cancelled_choice_decides_after_a_forget`, and `a_cancelled_choice_is_taken_back_though_its_member_still_leaves`.
