# A config that killed members by a signal was never rolled back

**Found by** a reading of the planner, by a model.

**How it showed.** The first batch was killed again and again on its new config, and the spec kept that config.

**Cause.** Only exit codes counted against a config. And after a rollback, only members that had exited with 78 got the old config back.

**Fix.** A crash loop counts too, if it keeps a restarted member from coming up or takes all who have the config. Anybody can send a signal, so it counts only while
no other member has ended in the last 30 s. A member that loops on a config that was rolled back is restarted with the spec's.

**Cost.** Killing just the first batch five times in a row rolls a sound config back. A config that has reached every member and come up on all is settled, and stays.

**Tests.** `a_config_is_rolled_back_if_signals_keep_ending_its_members_and_no_others`, and the script of this name.
