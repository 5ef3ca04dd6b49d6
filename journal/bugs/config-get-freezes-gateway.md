# `CONFIG GET` with long patterns froze a gateway

**Found by** an independent test of stress and guards, by a model.

**How it showed.** Six commands with 24 MiB of patterns each held up another cluster's clients for over 20 s.

**Cause.** Patterns are matched on the gateway's one thread, and only `SCAN` had a limit on their length.

**Fix.** One limit, 1 KiB for all of a command's patterns, serves both commands.

**Cost.** None for real use.

**Test.** `the_patterns_of_one_command_are_capped_together`, and the script `config_get_freezes_gateway`, which fails on 02cd9fd.
