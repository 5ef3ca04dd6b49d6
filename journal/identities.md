# An identity for each host

## The problem

One token opened everything, every machine that had ever joined kept it, and the authority's key was derived from it. A machine that was handed back could destroy any cluster. The options below were reasoned about,
and only the chosen ones were built.

## Who has a certificate

Each host has one, which its agent, gateway, members and operator share through a file. They run as one user, so a key for each would protect nothing, and a new pod would need the orchestrator. The cluster's key is still shown
inside the session, so a host opens only its own clusters. Nothing checks that a member runs on the host that its certificate names: that needs a current directory, which a restart without the orchestrator lacks.

## Expiry

Certificates were to be short-lived, and yet a cluster must restart after months without an orchestrator, or with a wrong clock.

| Option | Verdict |
|---|---|
| Each machine's clock | Either fault becomes an outage. |
| Accept expired ones while the orchestrator is unreachable | A guess, and hosts would differ on it. |
| The time at which the verifier's own certificate was issued | After a long stop, the first host to renew would refuse all others. |
| A list of every host's current key | 3,600 renewals a day, each sent to 3,600 hosts. |
| **A time that the leader publishes each hour, and moves by at most 6 hours** | Chosen. It stands still without a leader, and after any jump hosts have a day to renew. |

A certificate is issued to be valid both by that time and by the leader's clock. A host that was away for longer renews with its expired one, but only while no agent is running under its name. So a stolen backup of
a live host dies within a week, and no person is needed after a long repair.

Stock clients go by their own clocks, so they are shown a second certificate, which lasts a year in both directions and names only the machine's address.

## Ending an identity

A certificate has its host's *generation*, which is how often the name had been forgotten. `ebb forget` raises that, in a record that every host keeps, and controllers also keep in their own files. So the first host to rejoin an old store brings it
back. Times of issue would have done without the counter, but a clock that went back would then have spared a forgotten host.

Going through a forgotten host's files showed two more secrets. Passwords are now hashes. The cluster's key still signed gateways' letters, which change clients' maps, so those now need a certificate too.

An agent erases its token only if the file is inside its home. Erasing any file that it was given would have destroyed the control machine's own token wherever both run on one machine.

## The authority

It is a file and not a row of the store, since controllers need it to elect a leader. They copy the latest from each other.

The usual rotation has three rounds: trust the new key, issue with it, drop the old. Having the old key sign the new one joins the first two, so no host waits for another, and token files and clients' copies go on working. The leader
drops the old key once it has seen every host use the new one, and has read the keepers, since a lost store may not know of every host.

That couldn't carry the old releases' authority over: it forbids intermediates, and the first two releases kept no key. So the API shows its old certificate to callers that ask for the old name. An upgraded agent uses that once. The old token
makes an identity only for a host that the store knows, and that has never joined with one.

## What an independent test found

A model that hadn't written this followed the manual on machines in network namespaces.

| Tried | Result |
|---|---|
| Rebuilding a control machine, with a forgotten host the first to find it | The host was refused once another brought its revocation, but it stayed listed as a host that is down, and no rotation could finish. Adoption took any machine that had joined under a vacant name for a new host. |
| Coming from 735e710f with a stopped cluster | Its members' launch files kept the password in the clear, since only a start rewrote them. Agents now erase it. |
| Deleting the admin's token once a controller had joined | The manual's unit could never start that controller again. |
| `kubectl apply` of a new cluster, with a selector | Denied, since it first asks for the cluster, and no selector covers one that doesn't exist. |
| `ebb kubeconfig` after the last step of a rotation | It printed the revoked token. It now refuses. |
| Copying `recovery` back with a plain umask | It stayed readable by all. |
| Four rotations of the authority and of a password under redis-py over TLS, with a shrink, every pod deleted, the orchestrator killed and an agent away | No error, in 410 increments on 41 new clients. |
| Removing 29 users one by one during an upgrade, each connected at every port | Each was closed and refused when its command returned. |
| An old store with the keepers paused | The revoked token read no password, and the removed user stayed out. |

For the first, the core now remembers the generation with which each host joined, and drops a join that a later record revokes. Inferring that from the host's records would need no new field, but a host that has lost them would
then be forgotten by mistake. It would also miss a join that passed the server's check just before the revocation came.

## What is left

- A rotation is acknowledged once it is in the leader's file, and the other controllers copy it within a second. By the code, a leader that is lost for good in that second takes it along. We didn't provoke that.
- A rotation doesn't shut out someone who uses the old key while it runs.
- Someone with the old token can take a host's identity between the upgrade and that host's return.
- A host in service can bring forged records to a store, though no token and no program of its own.
- On a full file system that copies on write, a host [can't save](bugs/full_home_ends_a_hosts_certificate.md) a renewal or a revocation. After 6 days its members get no new links.
- A host's identity is in one file. If that is damaged, the host needs a new token.
