# A connection's backlog outlasted its outage by 27 s

**Found by** a model's independent test of outages.

**How it showed.** One connection sent 500 reads and writes a second while three zones were down for 21 s. New connections were served once the cluster was back. That one got nothing for up to 27 s more, and then some `UNCERTAIN`s.

**Cause.** The refusals named a primary with too much waiting, which pointed the wrong way. The clue was that it took reads, and an outage of over 20 s.

1. A read with a write behind it gets a dedup record, and a value makes that record bulky. A primary drops the bulky records of a gateway that has been silent for 20 s.
2. A primary that can't commit refuses requests before it looks at their records. So the gateway counted as silent while it asked four times a second, and lost replies that it was waiting for.
3. Its next copies got the verdict `Uncertain`, which also stands for a lost primary. So it kept asking for the whole of its client's patience, and every later reply on the connection waited.

**Fix.** Time in which nothing commits is no silence. And a request whose reply is gone for good gets `Forgotten`, at which every release's gateway gives up at once. That covers a gateway that really was cut off for 20 s. The verdict names the session's own generation, so that stays as it is.

**Cost.** None in speed, and no new message. Bulky records last longer by the length of an outage.

**Tests.** `backlog_outlasts_its_outage` waited 5.2 s before, with errors, and 0.1 s after, with none. `replies_outlast_any_time_in_which_nothing_commits` and `a_silent_gateways_replies_go_and_its_requests_never_run_again`.
