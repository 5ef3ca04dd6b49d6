# A coordinator panicked in power cuts

**Seen in** an independent test of power cuts, by a model. It was harmless.

When the disk goes, the thread that writes the coordinator's log fails, drops its queue, and then stops the process with the disk's error. If the coordinator queued a write
in between, it panicked first. The process was ending either way, and nothing is acknowledged before it is written, but the panic hid the cause. That write is now dropped.
No test forces the race.
