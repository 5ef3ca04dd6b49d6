# `--retire auto` ends a hold if it finds no host

**Found by** the simulator, with `--limits` and seeds 1799631627 and 1800100150.

**How it showed.** Two leavers had a hold of 24 h. Someone ran `ebb scale` with the present size, `--retire auto` and `--hold 0s`, and they went as soon as they were drained. In the other seed, `--window any` lifted a leaver's window.

**Cause.** With no host to retire, the request changed nothing but limits, and so counted as one that may loosen them. With a host, the same words kept the hold.

**A wrong guess.** We first suspected the check, which takes the request for a change either way. But the manual says to name only the limits in order to loosen them, and nobody can foresee whether `auto` will find a host.

**Fix.** A request that has `--retire` loosens nothing. Its reply says that the leavers keep their limits, and how to change those.

**Cost.** None.

**Tests.** `a_request_to_retire_hosts_ends_no_hold_even_if_it_finds_none`, and the first seed in `a_leaver_keeps_to_the_limits_of_the_request_that_it_leaves_for`.
