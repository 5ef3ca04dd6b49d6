# A clock that stood still lets a write land after a later one (open)

Known from a review of the fault model, by a model.

- **How it shows.** A write is given up as `UNCERTAIN`, and its client writes to another slot. If the members' clocks hid that time, the first write still runs afterwards.
- **Cause.** Only its lifetime, on the primary's clock, stops a late write from passing one to another shard.
- **The two histories.** In one the write arrives at once. In the other all three replicas are paused, unseen by their clocks, while it lies in a socket. They get the same bytes at the same readings, so refusing in both refuses every write.
- **Attempts, on paper only.** The followers' clocks could check the lifetime, which helps only while one of them runs. The primary could ask the gateway before it runs a write, but the pause can follow that answer. The gateway could
  hold `UNCERTAIN` back until the shard has fenced the write. Its client then times out and goes on, which gives the same order and adds a resend.
- **Test.** `a_clock_that_stood_still_lets_it_land_after_a_later_write`, which is expected to fail.
