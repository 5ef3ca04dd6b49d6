# A rebuilt controller leads alone beside the real group

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** One of three controllers is rebuilt from a `recovery` of before a rotation, where it should have joined. A third of a laptop's commands then fail. No wrong answer was seen.

**Cause.** A controller now [checks a laptop's word](laptop-of-a-trial-deposes-the-original.md) with the others, which refuse its old key. So it goes on leading, and the laptop takes turns between two leaders. Going by the code, a partition would do the same.

**Open.** No fix was tried, for lack of time. A client could stay with a leader that lists controllers. We kept the check, since the old bug needed no mistake and stopped every controller.

**Test.** The script `rebuilt_controller_answers_a_laptop`, which is expected to fail.
