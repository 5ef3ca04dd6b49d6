# A fast clock at the first start spoilt clients' certificates

**Found by** an independent test, by a model.

**How it showed.** The control machine's clock was two years ahead for its first hour. Once it was right, no client could make a TLS connection.

**Cause.** The certificates for clients began a year in the future. Renewal went by the later of the clock and the published time, which never goes back, so none was due.

**Fix.** Certificates note the clock by which they were issued, and are renewed once it has gone back by a day.

**Test.** `regressions/outage/first_clock_spoils_clients_certificates.py`.
