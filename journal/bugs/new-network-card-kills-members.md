# An agent that restarted with another network card killed its members

**Found by** a reading of the orchestrator, by a model.

**How it showed.** In a test, such an agent was told to stop every pod if it joined within 5 s of its own last report.

**Cause.** The cards are part of a host's fingerprint, so it looked like a second machine beside a live holder.

**Fix.** It is still turned away until the holder has been silent for 5 s. But if it has the very processes that the holder reported, it keeps them unless the holder is
heard again. A copy of a disk has other processes, and stops at once as before.

**Cost.** A copy of a running machine, whose agent is then restarted, runs its pods until the original's next report.

**Test.** `an_agent_that_restarts_with_another_network_card_keeps_its_members`.
