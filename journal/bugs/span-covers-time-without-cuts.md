# Span covers time without cuts

Found by an independent test of other tests' leads, by a model.

- **How it showed.** A time within an operator's outage silently restored older data.
- **Cause.** Only gaps in the log brought a warning.
- **Fix.** `restore` warns where the archive's age stood still. Each step names the last time without cuts, and `list` follows that chain. Steps of release 0.4.0 name none.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** It may also warn for an idle cluster whose operator restarted.
