# One flipped bit in `recovery` made the admin's sound copy useless

**Found by** an independent test of the core, by a model.

**How it showed.** A bit flipped in the root key, and the orchestrator restarted with no warning. Later the store was lost and the sound copy put back, and no cluster was adopted.

**Cause.** The file had no checksum, so the orchestrator signed the hosts' records with the wrong key.

**Fix.** The file begins with a checksum, as [a host's directories](one-bit-in-a-hosts-addresses-ends-the-quorum.md) do. A controller doesn't start on a damaged one, and asks for the admin's copy or another controller's. A copy with other line ends still passes.

**Cost.** A flip in a field that matters little now stops that controller too. A copy that a JSON tool has laid out anew is read, but not checked.

**Tests.** `no_flipped_bit_gives_another_authority`, and the script of this name.
