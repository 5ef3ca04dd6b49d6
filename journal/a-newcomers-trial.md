# A newcomer's trial

A model that hadn't seen the code played an on-call engineer, with a build of 723df430. For the incidents and the season it read only the README and the manual. The machine had 32 cores and a load of 100 to 175.

## Six incidents

Each was a cluster of 15 under load, with one fault that the model wasn't told. It had read the runbook first, and used one run of `ebb diagnose` and one picture of the page. Incidents ran in pairs, and a time is that of the pair, from the notice that it had begun until both answers. `ebb diagnose` took 4 s each time. The answers were written down without seeing the list of faults.

| | Answer | Time | What misled |
|---|---|---|---|
| 1 | The hash tag `{cart:978}` is hot, on db-6 | 28 s | The top tiles were green, and one said "Served well", while the plot showed p50 rising several times over. The evidence said "73% of all requests, or 8688 a second" beside a total of 25,375. The table of gateways cut off its last row, the endpoint, which carried most of the load |
| 2 | The gateway of a-2 is frozen | 28 s | Nothing |
| 3 | Every disk is slow, at 214 ms an fsync | 16 s | The plot of p50 ended above 100 ms, under a label of 4.7 ms |
| 4 | Zone b's links are slow, at 84 ms a round trip | 16 s | "Waiting on" advised `ebb replace db db-4 db-5 db-6`, and the diagnosis advised leaving the zone. The sidelined members' tiles stayed green. One event was listed three times |
| 5 | Other files have filled the disk of e-2 | 21 s | "The fullest member is at 100%, and writes stop at 100%" stood under "NEARLY FULL" and "no errors", with 70.5 MiB free. The advice included deleting keys, though shard data took 0 B. No event told of the shards' move |
| 6 | All members are confined to one processor | 21 s | Nothing. Fsyncs and links looked ten times slower too, but the finding blamed neither |

The first line of the diagnosis gave each answer, and the table of members bore it out. So this tried the diagnosis more than the runbook. Each fault was single, large, and of a kind that the runbook lists.

## The season

The cluster was `examples/payments.yaml`, with 62 MiB and 500 requests/s from `ebb bench`. The tutorial gave the commands that create and load it.

| Step | Result |
|---|---|
| `ebb plan` | The least safe size was 5, limited by the coordinators |
| A shrink to 10, with the runbook's window, objective and hold | Nothing moved while the window was closed, and `status` said when it would open |
| `--drain-rate 1MiB` and `--window any`, and every pod deleted at 33% | The drain went on, slowed for the objective, and reached the hold 12 s later |
| `--hold 0s` | It converged in 0.5 s, and the five hosts were safe to stop |
| `ebb history` and `ebb undo` | It had 15 members again in 1.6 s |
| A second shrink, cancelled in its hold | All five leavers stayed, and no host was left retiring |

The load ran until after the undo. It had no wrong answer and no retry, its longest stall was 1.0 s, and all 80,036 keys read back.

The manual never stopped the model. It misled or surprised it in these places, which are now mended:

- "The leavers are held" suggested a spare copy of the data. Held leavers have 0 B.
- Step 4 said "cancel" and step 5 "undo", but not that an undo is refused until the hold ends.
- `--drain-rate` stood beside limits that end with the change, but it stays in the spec.
- Deleting the pods slowed the drain, since the objective counts that stall.
- The page on planning linked to the plain shrink, and not to the season.
- The runbook didn't explain the advice of incident 4, or the free space of incident 5.

These faults of the product were left, besides those in the first table:

- `ebb history` called the shrink and its new drain rate "scale to 10 members, then scale to 10 members".
- After the undo, the shrink's line in the history no longer named the hosts that it had retired.
- `ebb plan` forecast +6.7 GiB a day, and a date at which the cluster would be full, from 40 s of history. Its note warned only of the peak.
- The new members of the undo led from 1 to 16 shards each, when `ebb wait` returned. That may be the balance by load, but `status` doesn't say.

## The promises, in the model's words

1. **Saved.** I get `OK` only once three disks in three zones have my write. So I can lose two zones and keep it, but I can't write with fewer than three up.
2. **Destroyed only on proof.** Before Ebb deletes a leaver's data, three other complete copies must read their files back and answer a new challenge, the last time within 3 s of the deletion. If they can't, the shrink waits, and no flag overrides that.
3. **Linearizable.** The cluster behaves like one copy that runs each command at some moment while I wait for it. I may get a delay or an error, but never an old value, though a write that my library resends is a second write.
4. **Zone spread.** The members that vote on failovers sit in as many zones as I asked for whenever writes are taken. A request that would break that is refused whole.
5. **Convergence.** Whatever crashes, Ebb goes on from its ledger to the last spec that it accepted, once enough is running again. A config that kills members is rolled back instead.

All five were one link from the README, and each begins with the danger, which helped. Three things were hard:

- Promise 1 seemed to contradict incident 4, where writes went on with "two copies". The stand-in that explains it was only on other pages. The promise now names it.
- Promise 2 used "full" and "exclusion" without saying what they mean, which is mended. It still has five limits of time, and takes two readings to see that the 3 s is the one that matters.
- Promise 3's points about redirects and frozen gateways can't be followed before the page on clients. Its first paragraph is enough for a person on call.
