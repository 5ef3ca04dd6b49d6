# Hosts that move back lose their records

**Found by** an independent test of the fixes of access, by a model.

**How it showed.** After hosts had joined a wrong installation and returned, a rebuilt store lacked tokens, revocations and retirements.

**Cause.** Records that were set aside came back only if the mistaken join had got no identity. That came with the fix of `moved_machine_brings_foreign_requests`.

**Fix.** They come back whenever their installation is joined. The other's are set aside once, even if there are none, so a repeated start moves nothing twice.

**Cost.** None.

**Test.** The script `hosts_moved_back_lose_their_records`.
