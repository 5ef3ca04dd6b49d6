# The authority's old key spoke for every machine while a rotation waited for one

**Found by** a review of the design, by a model.

**How it showed.** By reading. With one host away, whoever had the old key could make a controller's certificate and fetch the new key, or pose as a keeper and renew. So the rotation shut nobody out.

**Cause.** Either key was trusted for any name until the last machine had renewed.

**Fix.** A controller refuses the old key for a host 2 s after that has shown the new one, and for controllers 2 s after all have it.

**What is left.** It still speaks for the machines that are awaited, and between members, where it needs the cluster's key too. Controllers keep this in memory, so a new leader learns it again within seconds.

**Cost.** A host whose disk goes back to before its renewal needs a token, as it would once the rotation had ended.

**Tests.** `a_rotation_waits_for_every_host_fails_no_request_and_then_shuts_the_old_key_out`.
