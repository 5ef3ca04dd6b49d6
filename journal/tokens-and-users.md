# Tokens, users and the audit

## The problem

One token controlled an installation, and every machine that had ever joined kept it. A cluster had one password, in the clear in each host's labels, records, launch files
and `served.json`. Neither could be changed. `USER=someone-else ebb scale` was recorded under that name, and reading a password left no trace.

Two requirements pull against each other. A lost store is rebuilt from what hosts keep, and `ebb endpoint` must then print the same password. Yet a host's files must open nothing.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a token? | A random secret, whose hash is a subject of the [record of requests](record-of-requests.md) | A signed token that needs no store: any controller could judge it, but a lost store would then accept every revoked one. With hashes it accepts none until the keepers are back. |
| Can a host make one up? | No: the record is signed with the root key, and a revocation erases the signature | Trusting the record like the others. A host can already forge a cluster's, but that ends with `ebb forget`, and a token wouldn't. |
| Who judges at a follower? | It asks the leader | Its own copy of the rows: a follower that is cut off would run a program for a revoked admin. Machines need no leader, since they must elect one. |
| How does a route get its role? | `Routes::route` takes it, and `need.rs` matches each request, query, command and key of a spec with no wildcard | A list of paths in a test, which only finds what someone remembered. |
| How is a password kept? | As SHA-256, with `default`'s also encrypted under the root key | A slow hash: Ebb chooses 128 random bits, and a gateway takes thousands of logins at once. Deriving it from the root key: passwords of earlier releases weren't made so. Keeping it in the store alone: a lost store would lose it. |
| How do users reach a gateway? | In its own watch, with a version that only rises | The shard map, which would also reach a gateway that has lost the orchestrator but not its members. A removal would then wait for the operator and the coordinators, and the director would hold secrets. |
| Where is the audit? | In the store, in the command's own transaction | A file: a crash could leave a command without its row, and each leader would have a part. The record of requests: keepers save all of that with each request. |
| What bounds the audit? | The last 1,000 rows of each token, action and outcome, and cluster if it succeeded | One ring, as for events: a scraper with a revoked key adds 5,760 denials a day, and would empty a ring of 10,000 in two. An age: a clock that jumps would delete it all. |

The alternatives were reasoned about, and not built.

### A store that may be old

Any store that has just started may lack a revocation. With the keepers away, an old store and a current one look the same, so a revoked token and a valid one do too.

Refusing every token would also stop `status` and metrics in the worst outages. Accepting every token would let a dismissed admin read a password. So a token waits up to 8 s
for the keepers, and may then only read. That alone would deadlock: a zone whose hosts are all dead needs a new host before they can be forgotten, and a new host needs a token. So
a token made since the start counts, and commands on a control machine need none.

One gap is left on purpose. A store that knows no keepers lets the home's own tokens enrol hosts, since after an upgrade no agent has anything else.

## What we got wrong first

- An operator could undo an upgrade, since `ebb cancel` of its rollout is a rollback. A token with a selector could likewise cancel a retirement of hosts. We found both by reading `steering.rs`. A cancel now needs what the rollout needed.
- Any caller's header could tell a lone controller that there are others, which makes it give up its store. That was harmless while every caller was an admin. It now counts only from machines and admins.
- The watch of all objects, which `ebb maintenance --rolling` uses, carried every cluster's keys. Tokens now get it without them.
- `ebb ui` would have given a 12-hour token the viewer key, which lasts for ever. Each token now has a page key that ends with it.
- The core's random numbers have a seed of 64 bits, and hosts now hold hashes to test guesses against. Secrets are therefore keyed with the root key too.
- The endpoint follows a store before any host has corrected it, so an old store would have let a removed user in for a moment, and cut off a new one. Hence the version of the users.

## What remains

- A gateway that can't reach the orchestrator keeps its users, and a member's own port does while its agent is down. The command names such hosts.
- A gateway whose own files are put back together with the store has the old users until a host rejoins.
- `ebb user list` sees only open connections, and none at members' own ports. A nightly job with an old password shows up by failing.
- Unknown tokens get [one row of the audit a minute](bugs/unknown-tokens-are-not-audited.md), since any stranger could otherwise keep the store syncing.
- The audit goes with a lost store, as events do.

## Cost

A command gains no sync. A denial and a reading of a password each gain one. A login costs a SHA-256, and a request for data compares one number more, which we didn't time.

These are medians of 20, in turn, with a debug build, 3 hosts and a busy machine (a load of 170 on 32 cores). The worst of each is in brackets.

| Command | ms |
|---|---|
| `get clusters` on the control machine | 22 (70) |
| The same with a token | 18 (90) |
| `endpoint`, which is audited | 30 (65) |
| The same, denied | 27 (57) |
| `resume`, which the keepers save | 44 (101) |
| `user rotate`, which also waits for every gateway and agent | 55 (107) |
