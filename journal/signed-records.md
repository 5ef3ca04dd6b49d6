# Signed records

## The problem

A store adopts whatever record has the highest serial, from any host. An edit on one host [lifted a cluster's protection](bugs/edited_record_on_one_host_lifts_protection.md), and a machine that was moved from staging
[brought its requests](bugs/moved_machine_brings_foreign_requests.md). Yet a lost store must still be rebuilt from any mix of hosts, some of which last ran an earlier release.

## The design

The options were reasoned about, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which key? | An HMAC key that comes from the root key. No rotation changes that, and it is in the `recovery` file. It also names the installation. | The authority's key: a host that was away for a rotation would have only void records. A plain name: it stops no forger. |
| What is signed? | The record's JSON, which travels beside it as text. The store reads only that text. | The fields, encoded again by the verifier: each release adds and drops fields, and agents of any release write the files. A list of fields: a new one would go unsigned. |
| When do unsigned records count? | Until format 2 is committed, by the home, the store or a signed record that any host shows | Always, if they are of old terms: a forger picks the term. Never: agents of 0.4.0 drop signatures, and so does a rollback. |
| What vouches for a volume? | Its label has the key of a cluster whose record is believed | A signature on each label: a host that missed the upgrade has none. The roster: it can lag, or be lost with the keepers. |
| What about a volume that nothing vouches for? | It is left alone, its member runs on, and its host joins again once the cluster is known | Treating it as a destroyed cluster's: the first host at a lost store would have its data moved aside. |

A store signs all its records when it starts, so hosts have signed copies well before anyone can finalize. A keeper whose records aren't believed counts as one that has lost them.

## Cost

Each record is stored and sent twice over. A change costs one more encoding and an HMAC, and a join a decoding and an HMAC for each record. We didn't time them.

## What is left

- Until an upgrade from an earlier release is finalized, hosts can [in some cases](bugs/unsigned_record_counts_until_finalized.md) still forge unsigned records.
- A keeper can withhold a record, which looks like an old disk.
