# Loading scripts stalled a gateway

**Found by** a model's independent test of the limits.

**How it showed.** Sixty connections each loaded a script whose 3,700 strings Lua hashes alike. The gateway's other clients
waited for 7 s.

**Cause.** `SCRIPT LOAD` compiles on the gateway's event loop, to report mistakes. Each script had 300 ms, and their sum had no
limit.

**Fix.** Each script has an allowance of 2 ms, and 20 ns for each byte. What takes longer comes from a reserve of 300 ms for
each thread, which comes back ten times slower. So one slow script still loads, a crowd of them is refused, and ordinary ones
load meanwhile. The longest wait fell to 0.6 s, in a debug build at a load average of over 100.

| Other option | Why not |
|---|---|
| Compile on another thread | The reply's place in a `MULTI`, the `EVALSHA` behind it in a pipeline, and a succession would all have to wait for that thread |
| End the loop's turn after 300 ms | The other clients are in the same line as the loaders |
| Skip the check when time is short | A script with a mistake would get a hash |

**It came back on a starved machine.** At a load average of 240 to 310 on 32 cores, the gateway's eight threads had less than one processor between them, and each spent its own reserve.
So only one thread at a time may now draw over 5 ms. In alternating runs, the longest wait fell from 5.5, 6.0 and 6.1 s to 2.3, 1.4 and 2.1 s, and no write got `UNCERTAIN` any more.
The script allows 1.8 s, so it can still fail at such a load. At about 110 it passed twice, with 1.2 and 0.9 s. One reserve for all threads was only weighed: eight clients that load the same slow script at once would use it up, and none would succeed.

**Cost.** A system call for each 256 bytes of a new script. A slow script may be refused for 3 s after another, or while another loads.

**Test.** `loading_scripts_stalls_a_gateway`, `while_one_thread_draws_on_its_reserve_another_may_not`, and
`a_crowd_of_endless_work_shares_one_reserve_and_each_has_its_allowance`.
