# A refused machine kept a live host's identity

**Found by** an independent test of access guards, by a model.

**How it showed.** A second machine claimed a host's name while its agent was stopped, and was refused. After its token had been revoked, it became that host by `--take-over`, and got a cluster's key.

**Cause.** A token bought a full certificate, and the contest was judged only at the join.

**Fix.** A token now buys a provisional certificate, which carries the token's hash. It is good only for a join, and only while that token is valid. A machine that is let in renews it at once.

**Rejected.** Judging the contest before issuing trusts the machine's own word, and misses one that never joins. A list of enrolments in the leader's memory would send every
host back to its token after a restart, when tokens aren't believed until those same hosts have joined.

**Cost.** One more renewal for each new host. Members accept a provisional certificate, but it opens nothing there without the cluster's key.

**Tests.** `regressions/security/refused_machine_keeps_a_live_hosts_identity.py`, and the test of hosts' certificates in `crates/cli/tests/keys.rs`.
