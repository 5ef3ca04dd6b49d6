# A restart forgot the last good `clients.pem`

**Found by** an independent test of other systems' bug reports, by a model.

**How it showed.** A renewal left the file without its key, and nothing said so. After a later upgrade, clients couldn't connect.

**Cause.** The last good certificate was only in each process's memory.

**Fix.** Gateways keep a copy in `clients.pem.good`, which a new process uses if the file is wrong. `status` warns of a wrong file.

**Test.** `regressions/outage/upgrade_forgets_the_last_good_certificate.py`.
