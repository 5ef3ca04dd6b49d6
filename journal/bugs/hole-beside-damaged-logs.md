# A bad block isn't mended from replicas whose logs are damaged (open)

**Found by** the model that joined fragments across splits, while it varied that bug's script.

**How it shows.** The quorum is lost. One member has a bad block in a table, and the two others have logs that are bad in their mirrors too, at other keys. `ebb recover` goes on from the first,
whose log is the longest. The block's keys, 3 or 8 of 1,500, then get an error, and in one run a second `ebb recover` deleted them. It failed 4 of 12 runs before that change, and 5 of 18 after.

**Likely cause**, not traced. The other copies are too far behind to catch up, and a mend takes nothing from fragments. No fix was tried.

**Test.** The script of this name, which is expected to fail.
