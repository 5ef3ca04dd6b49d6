# A rebuilt controller leads alone beside the real group

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** One of three controllers is rebuilt from a `recovery` of before a rotation, where it should have joined. A third of a laptop's commands then fail. No wrong answer was seen.

**Cause.** A controller now [checks a laptop's word](laptop-of-a-trial-deposes-the-original.md) with the others, which refuse its old key. So it goes on leading, and the laptop takes turns between two leaders. Going by the code, a partition would do the same.

**Fix.** The rebuilt controller lists no others, so a client can tell it from a group's leader. A client that knows of a group never leaves its leader for such a controller, and gives the group a second to answer first.
The script then had 103 right answers of 103, against 20.

**Cost.** If all the controllers' machines were lost and are silent, each command of a laptop takes a second longer, until it runs `ebb connect` or a second controller joins. The rebuilt controller still believes that it leads, but no host follows it, and the keepers refuse it.

**Test.** The script `rebuilt_controller_answers_a_laptop`.
