# After a lost store, `status` blamed the network for coordinators that had lost their logs

**Found by** a model, as a lead, and then shown on real processes.

**How it showed.** Most of the coordinators lost their disks, and the orchestrator lost its store. `status` said that it couldn't reach the coordinators, and to check the network.
It never named `ebb recover`, which worked.

**Cause.** A new store learns who the coordinators are from their leader. Without that list, `status` counted no log as lost. It called the database down only if no member knew
of a leader, and members go on naming their last one.

**Fix.** The probe also notes whom each member takes for the coordinators. If the store knows of none, and most of those named say that they have lost their logs, `status` goes by
that list. Nothing else uses it.

**Cost.** None.

**What is left.** If every log is lost and every member has restarted too, nobody can name the coordinators. `status` then says only that the database is down.

**Test.** The script of this name, also with `--all`.
