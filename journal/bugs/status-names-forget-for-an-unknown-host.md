# `status` named `ebb forget` for a host that the store didn't know

**Found by** the simulator.

**How it showed.** A machine didn't return from a power cut, and the store was lost too. `status` advised `ebb forget HOST`, which was refused, since there was no such host.

**Cause.** The coordinators word that advice, from their own list of members.

**Fix.** For a host that the store lacks, `status` gives `ebb recover --give-up` with the member's name, which goes on from the same two replicas.

**Cost.** None.

**Test.** The script of this name.
