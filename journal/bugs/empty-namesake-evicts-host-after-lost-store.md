# After a lost store, an empty machine kept a host's name

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** A machine with no volumes had a storage machine's name by mistake, and joined a new store first. The real one was refused, and killed its members.

**Cause.** The two records had unordered histories, and the store's always stood.

**Fix.** Where the order can't be told, a record that no volume rests on yields to one from the labels of live volumes.

**Cost.** What was asked of the empty machine under that name is dropped.

**Test.** `after_a_lost_store_an_empty_machine_yields_to_the_one_with_the_volumes`, and the script of this name, which fails on 02cd9fd.
