# A restored cluster was stopped at each restart of the orchestrator

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** A cluster was destroyed by mistake and put back from a backup. Once any host had none of its volumes left, that host's next join stopped it.

**Cause.** An agent notes each cluster that it has seen destroyed, so that an old store doesn't start it on empty folders. Nothing ever removed the note.

**Fix.** An agent drops the note once it has joined with it and still sees the cluster running. Either the restored folders or a person's request kept it so.

**Cost.** A host that has the note and was left out of the restore still stops the cluster once, and applying the spec starts it for good.

**Test.** The script of this name, which fails on 02cd9fd.
