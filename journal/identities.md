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

## What is left

- A rotation doesn't shut out someone who uses the old key while it runs.
- Someone with the old token can take a host's identity between the upgrade and that host's return.
- A host in service can bring forged records to a store, though no token and no program of its own.
- A host whose home's disk stays full can't save a renewal or a revocation. After 6 days its members get no new links.
- A host's identity is in one file. If that is damaged, the host needs a new token.
