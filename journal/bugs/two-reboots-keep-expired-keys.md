# Two reboots keep expired keys

Found by an independent test of commands, by a model.

- **How it showed.** After both followers' machines restarted, 20 of 60 locks were served for up to 42 s past their end.
- **Cause.** A record counted as current if it named the same members, whatever their boots. One recorded uptime can confirm nothing.
- **Fix.** It must name the same boots too.
- **Test.** The script, and `a_record_is_due_once_a_replica_restarts_or_is_replaced`.
