# A host whose whole disk had failed was never named

**Found by** a model that read the code, and then wrote a script.

**How it showed.** A host had its home and its volumes on one disk, which began to fail every call. `status` never named it, its cluster made 13 proofs without converging, and a new cluster got a member there.

**Cause.** The agent did find the fault. But it then looked up its folder in memory, whose name comes from a file in the home. That failed too, and the agent dropped the whole report. The earlier tests had put only the volumes on the failing disk.

**Fix.** A fault is reported even if the rest of the report can't be made.

**Test.** The script of this name.
