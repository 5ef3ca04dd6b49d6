# Store outage counts against keep

Found by an independent test of other tests' leads, by a model.

- **How it showed.** Backups went as soon as a failed store was mended.
- **Cause.** The archive aged with the writer's uptime.
- **Fix.** It ages only between stored cuts, by 5 s at most for each.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** A slow backup keeps more than `keep`.
