# Joins of long strings use up a script's steps

Found by a model's independent test of [an earlier fix](guards-refuse-scripts-that-used-to-fit.md). A script fits about 6,000 `table.concat`s of 10 KB, against 118,000 in 0.6.0, since each 64 bytes now cost a step.

It is open, and no fix has been tried. The charge stays, since without it one script stalled a member for seconds. Test: `concat_of_long_strings_uses_up_the_steps`, which is expected to fail.
