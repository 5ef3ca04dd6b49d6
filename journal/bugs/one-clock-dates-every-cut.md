# One clock dates every cut

Found by a review of the known limits.

- **How it showed.** While the operator's clock stayed wrong, `--at` chose a cut of another time.
- **Cause.** That clock alone dated cuts.
- **Fix.** After each cut the operator reads the members' clocks. Its own counts unless most of theirs are over 100 ms to one side.
- **Test.** `one_wrong_host_dates_no_snapshot`.
- **Cost.** One more call to each member for each cut.
