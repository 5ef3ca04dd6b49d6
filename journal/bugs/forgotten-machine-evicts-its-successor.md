# A forgotten machine took its name back from its successor

**Found by** an independent test of upgrade, restore and the operator, by a model.

**How it showed.** A machine was forgotten, and a new one joined under its name and got members. When the old one was switched on, or a store from before was put back,
the new one killed its members. Three such hosts took the database down.

**Cause.** Dropping a forgotten host dropped its history, so the successor's began anew, and the old machine's record could pass for the later one.

**Fix.** The store keeps a dropped host's history, and a later host of that name continues it. The labels of destroyed volumes no longer change the record of a name
that has a holder, which also covers hosts that an earlier release dropped.

**Cost.** One small entry in the store for each name that has been forgotten.

**Test.** `a_forgotten_hosts_successor_is_the_later_one_to_any_store`, and the scripts `forgotten_machine_evicts_its_successor` and
`old_store_evicts_replacement_machine`, which fail on 02cd9fd.
