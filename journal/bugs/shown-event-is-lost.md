# An event that was shown is lost

**Found by** an independent test of the controllers, by a model.

**How it showed.** A failover lost the last events, and `events --follow` skipped those that got their numbers. It also failed `the_controllers_go_on_from_the_best_log_that_any_of_them_has` in 2 runs of 60.

**Cause.** Events of reports and ticks were published at once, and saved later.

**Fix.** A transaction with an event is saved before it is shown. `--follow` asks for its last event again, and starts over if that has gone.

**Cost.** News of a pod's exit waits for one sync of the store.

**Test.** `an_event_is_saved_before_it_is_shown`, and the script `shown_event_is_lost`.
