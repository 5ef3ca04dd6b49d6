# A test renamed the backups' folder in mid-step

**Found by** a run of the tests at a load of about 300 on 32 cores.

**How it showed.** `old_backups_go_and_an_emptied_place_is_filled_again_on_an_admins_word` failed where it asserts that a command is refused and that the renamed folder isn't made again. The assertion didn't say which of the two failed.

**Cause,** by the events. The first warning was that `head` is missing, so the rename came in the middle of a step. Such a step writes its files, which makes the folder, and then fails on `head`. No writer can prevent that.

**Fix.** The test allows for those files, but not for a `head`. It deletes them, and then demands what it did before, in two assertions. The failure wasn't reproduced.
