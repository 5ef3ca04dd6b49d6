# Empty export imports as whole

Found by a review of the fix for cut-off exports.

- **How it showed.** `ebb import -f` exited 0 for the empty file that a failed export leaves.
- **Cause.** Release 0.4.0 wrote the same file for a cluster with no keys, so it was let through.
- **Fix.** Input with no command fails.
- **Test.** `a_file_that_is_no_export_gets_the_cause`.
- **Cost.** That release's export of no keys fails too.
