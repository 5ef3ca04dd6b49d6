# A cancel shortens `onceWindow`

**Found by** an independent test of other tests' leads, by a model.

**How it showed.** 200 of 200 payments counted twice, after a shrink was cancelled during which the window had been raised.

**Cause.** A cancel went back to the whole earlier spec, but for three keys.

**Fix.** Cancels and rollbacks share one list of the keys that guard data, and keep the longer window.

**Cost.** A cancelled apply's longer window stays until another apply.

**Test.** `a_cancel_keeps_the_longer_once_window`, and the script `cancel_shortens_the_once_window`.
