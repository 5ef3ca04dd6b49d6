# A split's new halves were copied from a replica that was known to differ

Found by an independent test of the code's design, by a model.

**How it showed.** After a growth and the runbook's cure, about 30 of 100 keys were wrong on every replica.

**Cause.** A comparison's finding stayed with the parent.

**Fix.** Both halves have it. An odd replica also gives up the lead, so that clients don't read from it.

**Cost.** One change of primary.

**Tests.** The script of this name.
