# A dead gateway's replies stayed stored for ever

Found by an independent test of stress and guards, by a model.

**How it showed.** The endpoint was killed just after a pipeline of `GETDEL`. With no key left, each member still held 155 MiB.

**Cause.** Only a session's own gateway had its receipts dropped.

**Fix.** A slot's list marks the sessions with long replies or many receipts. Once a primary has listened for 20 s and not heard such a session on the
slot, it drops them and keeps the last number. A late copy then gets `UNCERTAIN` and never runs. A new primary walks its slots to find the marks, and
takes every session in the first format as marked. A deleted receipt makes the store look for space to give back, as a deleted key does.

**Failed first.** With 35 s of silence the space came back too late, since the store takes up to 45 s more.

**Cost.** A gateway that is cut off from a live primary for over 20 s, just after a write with a long reply has run, gives `UNCERTAIN` for it.

**Tests.** `a_silent_gateways_replies_go_and_its_requests_never_run_again` in the `replication` crate,
`a_large_dedup_record_among_many_keys_gives_its_space_back_once_it_is_dropped` in `storage`, and `regressions/outage/dead_gateway_leaves_values_for_ever.py`.
