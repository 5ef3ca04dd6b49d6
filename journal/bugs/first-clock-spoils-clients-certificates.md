# The first clock spoils clients' certificates

Open. **Found by** an independent test of the operator, by a model.

A clock that was two years ahead in the installation's first hour locked TLS clients out once it was corrected.

**Test.** The script `first_clock_spoils_clients_certificates`, which is expected to fail.
