# Eleven tests that were loosened

A reading of the history up to 200e88c9, by a model, found eleven. Another model, which had changed none of them, compared each commit with today's test. The scripts that are said to pass were run once, on a debug build.

| | Commit | Today | Verdict |
|---|---|---|---|
| T1 | 805f89eb | `two_old_disks_wait_for_the_third_however_long_it_is_away` has its first name and body. The test that expects a missing write first demands 600 s of waiting, and then a person's word. | Restored |
| T2 | 1fffd161 | `no_case_loses_a_write_and_none_waits_without_need` accepts a loss only if every replica is an old copy or was given up by a person, and never while the leader doubts. The case that was let in is forbidden again. One old copy beside two given-up replicas is newly accepted, and two beside an emptied disk newly forbidden. | Replaced by the rule that only a person gives up a disk |
| T3 | cdf9671e, 4fcfd3c9 | `an_old_disk_beside_empty_ones_goes_on_only_at_a_persons_word` demands a recovery and no unaided restart in every seed, and such a restart no longer clears what was acknowledged. Two exceptions stay in the simulator, both for a restarted quorum of one voter. That for zone spread ends at its first epoch that takes writes, which is promise 4. That for a destroyed member in the map ends at its first proposal. | The test is restored. The exceptions describe a tentative restart, and cover no write |
| T4 | 25359619 | See [its own entry](bugs/slow-proof-is-older-than-3-s.md). | Not judged here |
| T5 | c4d64770 | The old test was ignored, and asked Raft to bear two rolled-back voters, which it can't. The excuses need two old logs, and begin only once commits are seen to be lost. They cover comparisons with the lost map. The checks of answers, and those at each destruction, stay on. | As strict about every promise, and looser about Raft's own invariants |
| T6 | 9750c34d, fdc6dad9 | Each of the four has a twin, `plain_...`, without tokens. Three pass. `plain_gateway_dies` is expected to fail, and is a known issue. The 1,500 connections stay: without them the client raises `MaxConnectionsError` itself, probably since the script's 60 ports leave no room for side ports. More connections put more writes at risk. | Restored |
| T7 | be055e2e | Both demand the wait, its reason and `ebb recover`, and then the same 60 s and read-back. Both pass. Emptied disks prove nothing about a rebooted one. | Replaced by the same rule as T2 |
| T8 | cfb892e2 | See [its own entry](bugs/judge-of-stalls-holds-only-for-its-seed.md). | One of its two tests now holds for 40 seeds. The other is open |
| T9 | 13845521 | `waiting_reader_is_cut_off` still accepted a refusal. It demands again that every counter is 1, and also that every reply is. Three runs and a control pass. | Restored now |
| T10 | 88498798 | `secured_fleet` had become looser still, and excused any library's failed scan. Until the host is switched off, it now excuses only those of node-redis and ioredis, which are a known issue with scripts that are expected to fail. After that a scan may fail, as the manual says. It passed one run with its upgrades left out. | Tightened. The rest of the first demand is in those scripts |
| T11 | 4a386847 | The first case is `growth_leaves_one_address_on_an_old_gateway`, which is expected to fail, and is a known issue. | The case is kept, and the bug is open |
