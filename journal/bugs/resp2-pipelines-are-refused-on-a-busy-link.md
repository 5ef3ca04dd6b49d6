# Blocking redis-py in RESP2 has its pipelines refused on a busy link

**Found by** an independent test of the fixes to the gateway, by a model. **It is open**, and 02cd9fd didn't have it.

**How it shows.** Of 24 pipelines of 2 MB on a shared 50 Mbit/s link, over 20 get `UNCERTAIN not run`, some after their first commands ran. Nothing is doubled.

**Cause.** The blocking client is known only by a command that it doesn't send in RESP2, or in older versions. So its pipelines are gathered, and meet the limit of 3.5 s.

**A fix to try.** Go by the version that the client gives, since older ones have no default timeout.

**Test.** The script of this name, which is expected to fail.
