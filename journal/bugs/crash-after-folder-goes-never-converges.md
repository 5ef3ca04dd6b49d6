# A crash as a folder went kept a shrink from converging

**Found by** an independent test of the real system, by a model.

**How it showed.** The orchestrator was killed as leavers' folders went. After `ebb up`, `status` waited for ever on a
folder that was gone.

**Cause.** A report is answered before it is stored, but the agent forgot a removal at the answer. The tombstone came
back from the store, and the agent took its deletion for done.

**Fix.** The agent repeats a removal until its watch shows that the tombstone is gone. If the tombstone returns after
that, it is deleted anew. This also covers a change of the leading controller, and `--destroy-data`.

**Cost.** None.

**Test.** The script `crash_after_folder_goes_never_converges`.
