# Blaming a config by experiment

**The problem.** A config counted as good once every member had run it for a second. With one that had four of five members killed 10 s after each start, `status` said
`converged` and `safe` for as long as anyone watched (`config_that_kills_after_its_trial`). And with the operator's clock 60 s ahead, even a config that killed at once stayed: two members
restarted over 800 times each (`skewed_clock_blocks_rollback`).

## Late kills

| Option | Why not, or why |
|---|---|
| A longer trial | Any length misses a cache that fills more slowly, and every sound change pays for it, once for each zone. |
| Roll back whenever members loop after a change | A person or a fault test that kills processes would undo a sound config. Two earlier bugs were of that kind. |
| Call every crash loop unconverged | A cluster that had merely been through a storm of kills would be called unconverged for 30 s after it. |
| **Give one victim the earlier config** | Chosen. It tells the config from the killer, at the price of one restart of a member that is dying anyway. |

Three kills in a row raise the suspicion. The canary is cured once it has run twice as long as the longest of those lives. That alone proves nothing, since the killer may have stopped. So the config is
blamed only if another victim then reaches two more kills, or the canary is killed three more times once it has the config back. If two canaries die with the earlier config too, the config is cleared.
All times scale with the lives that were seen, so no period is assumed, up to an hour.

The script is now rolled back. In the operator's stories, with kills every 10 s, one victim or four are rolled back within 10 rounds, and kills that meet either config, or that stop, roll nothing back.

**A wrong guess.** The canary was first used during a config's trial too. It took the victim away from the trial's own rule, which needs five exits and decides in seconds, and two stories failed. Now it judges only a settled config.

**What an independent test found.** A member that had run for two minutes, and was then killed three times in three seconds, kept its cluster unconverged while the canary outlived twice those two minutes. After an hour's life that would take hours.
A life that is under an eighth of the longest now begins a new count. That made chance rollbacks no rarer, so a cure also takes longer by the spread of the lives. In the operator's model, with one to three victims killed at random every 10 s on average
(`experiments/health/random-kills.patch`):

| Rule | Sound configs rolled back in 10 minutes, of 100 | Median time to roll back a config that kills at random, of 21 |
|---|---|---|
| As first built | 5 | 59 s |
| A new count at a quarter | 8 | 128 s |
| At an eighth | 7 | 94 s |
| **And the cure longer by the spread** | 3 | 100 s |
| By four times the spread | 1 | 149 s, and 12 rounds where regular kills may take 10 |

**What is left.** Until the third kill the cluster is called converged: two kills by a config and two by a person are the same history so far. Random kills of the same few members can pass the test by chance. That goes back to a config that worked, and says so.

## Clocks

An exit had its agent's time, a pod's creation the orchestrator's, and the operator compared both with its own. So did maintenance, the wait for a new member, and the retry of a failed pod. Having agents
send ages would have mended only the first. Instead each answer to a watch carries the orchestrator's time, and the operator and agents count on from it by their monotonic clocks. The error is one answer's delay.
It costs about 40 bytes an answer, and nothing on the write path.

Members and gateways expire writes by `CLOCK_BOOTTIME`, which runs through a suspend, and is read through the vDSO like the monotonic clock. No test suspends a machine. What remains is a pause that the hypervisor hides from every clock.
In one history a write reaches its member at once and runs. In the other it lies in the socket through a hidden pause, while its client gives up and writes to another slot. The member sees the same bytes and the same clock in both, and hears nothing from
the other slot's shard, so it must run the write in both. That is in the fault model.
