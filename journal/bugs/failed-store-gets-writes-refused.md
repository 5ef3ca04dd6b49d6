# Failed store gets writes refused

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** While the store failed, kept logs filled the disks every 14 s, and writes got `OOM`.
- **Cause.** Logs went only once the coordinators reported a shortage, and a timer of 5 s had fired.
- **Fix.** At each heartbeat, a member lets its longest logs go until the rest take at most half of the room that is left before writes are refused. That replaces the timer and the test for a stalled backup.
- **Test.** A unit test of `DiskSpace`, and the script.
- **Cost.** On a nearly full disk, a short outage of the store leaves a gap.
