# On slow disks a folder goes on a proof that is over 3 s old (open)

**Found by** the simulator, on seeds 45058725 and 45098875 of 100,000 at 983b7f6.

**How it shows.** Syncs took 0.5 to 1.6 s, and a leaver's host was cut off until about 3 s after the volume was destroyed. Its folder then went on a proof that was 3 to 3.5 s old in one
seed, and 4 to 5 s in the other. Three other zones had the data, and their holders had answered since the folder was moved aside. With only the age allowed, both seeds hold.

**Cause.** By the manual a slow proof gets more time, up to 28 s, or such removals would never end. The simulator's check still holds every proof to 3 s.

**Why it is open.** The check was not eased, and the allowance was not taken back. Nothing was tried.

**Test.** `a_slow_proof_is_no_older_than_3_s_when_its_folder_goes` in the simulator's tests, which is expected to fail.
