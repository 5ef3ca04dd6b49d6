# A cancelled choice stayed in force on a retiring host

**Found by** an independent test of the recent fixes, by a model.

**How it showed.** All three replicas differed, and the right one's host was retiring. A person replaced that one, cancelled, and replaced the other two. The shard went on refusing requests.

**Cause.** The map dropped a choice only when its member was no longer excluded. The retirement kept it excluded, so all three ended up overruled.

**Fix.** The operator sends the whole choice, and the map drops members that it no longer names.

**What is left**, by reading and not reproduced. While that member stays excluded, the coordinators hear of the cancel only with the next choice. That [lost data, and is fixed](cancelled-choice-decides-after-a-forget.md).

**Tests.** The script of this name, and `a_choice_ends_the_one_before_though_that_member_still_leaves`.
