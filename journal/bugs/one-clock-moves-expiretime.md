# One clock moves `EXPIRETIME`

Found by an independent test of other tests' leads, by a model.

- **How it showed.** With a zone down and one clock an hour slow, `EXPIRETIME` was an hour less than `EXAT` was given.
- **Cause.** The second highest of two clocks is the lower, which passed for a jump of most.
- **Fix.** A step back needs two clocks behind the offset.
- **Test.** The script, and `one_clock_of_two_moves_nothing`.
