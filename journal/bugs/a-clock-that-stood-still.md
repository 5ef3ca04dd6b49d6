# A clock that stood still lets a write land after a later one (outside the fault model)

Known from a review of the fault model, by a model.

- **How it shows.** A write is given up as `UNCERTAIN`, and its client writes to another slot. If the members' clocks hid that time, the first write still runs afterwards.
- **Cause.** Only its lifetime, on the primary's clock, stops a late write from passing one to another shard.

## The two histories

1. A gateway sends a write with 4 s to live. It reaches the primary at once.
2. The gateway sends the same write. All three replicas are paused for a minute, and none of their clocks counts it. The write lies in a socket. Meanwhile the gateway gives it up, and its client writes to another shard. Then the replicas run on.

The primary gets the same bytes at the same readings of every clock that it can ask. It must run the write in the first history and refuse it in the second. Refusing in both refuses every write.

A key's early expiry and a proof's age under such a pause have the same two histories. So the fault model says that clocks show a pause, and Ebb has no detector for one that they hide.

## Attempts, on paper only

| Attempt | Why it fails |
| --- | --- |
| The followers' clocks check the lifetime | It helps only while one of them runs |
| The primary asks the gateway before it runs a write | The pause can follow that answer |
| The gateway holds `UNCERTAIN` back until the shard has fenced the write | Its client times out and goes on, which gives the same order and adds a resend |

## Tests

`a_running_clock_keeps_the_order_across_slots` and `a_clock_that_stood_still_keeps_the_order_within_a_slot` check what is promised. The second replaces a test of the second history, which was expected to fail.
