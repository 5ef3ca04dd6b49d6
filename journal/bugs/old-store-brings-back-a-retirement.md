# A backup from before a lost store brought back a retirement that was lifted

**Found by** an independent test of restored stores, by a model.

**How it showed.** A host was retired and emptied, and the store was backed up and then lost. A person lifted the retirement, and the host got a member. When the backup was put back, that member was removed, on proof.

**Cause.** The lost store gave the empty host a new uid, under which the labels kept the later request. The backup's entry under the first uid hid it.

**Fix.** That of [the opposite case](old-store-from-before-a-lost-one-drops-a-retirement.md): an entry yields to one whose history includes it. It costs nothing.

**Test.** `regressions/operator/old_store_brings_back_a_retirement.py`.
