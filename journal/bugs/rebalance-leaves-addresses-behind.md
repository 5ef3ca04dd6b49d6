# A rebalance leaves addresses behind

**Found by** CI, where `growth_leaves_clients_on_old_gateways` saw the new hosts take 30% of the requests, and not the usual 60 to 70%.

**A wrong guess.** The script counts from the command on, the metrics are 2 s old, and a hand-over pauses its clients for about 2 s. So we
took the window to be at fault. But second by second, the share was above a half by the sixth second in 4 runs of 4, on a crowded machine.

**How it showed.** A trial version of the script waited for every address to reach its gateway. In 2 runs of 10, five and two of the ten
moved addresses were still at their old gateways 40 s later. Both runs had more than a third, so the script would have passed them. No answer was wrong.

**Cause.** A rebalance makes each gateway begin a hand-over at once, which finds nobody and ends within 80 ms. The second step of the table's
moves comes about then, and asks for another. Between the end of a hand-over and its being counted as ended, the gateway waits for its event
loops. A request made in that gap was merged with the hand-over that had just ended, and nothing repeated it.

CI kept no logs, so we only infer that its failure was this race. Its share fits half of the moves being dropped.

**Fix.** Each request raises the count. Those made before a hand-over begins still share it.

**Cost.** None that we know of.

**Test.** That script, which now also requires every address to arrive. It passed 40 runs of 40. The simulator couldn't see it, since the merging was in the driver.
