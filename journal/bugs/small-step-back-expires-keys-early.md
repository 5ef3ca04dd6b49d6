# A small step back expires keys early

Found by an independent test of commands, by a model.

- **How it showed.** After every clock was stepped back by a second, later `PXAT` keys went 993 to 997 ms early.
- **Cause.** The offset was left alone within a second, either way.
- **Fix.** It follows two clocks that are surely over 10 ms behind it.
- **Test.** The script, and `two_clocks_take_the_time_of_day_back_but_only_all_take_it_forward`.
- **Cost.** Such a step moves older keys' `PEXPIRETIME`, though not their lives. A Unix time can still be read up to 10 ms and a round trip early.
