# Caught errors filled a member's memory

**Found by** a model's independent test of commands.

**How it showed.** A read-only user's 200 scripts of 80 bytes took a member from 201 to 3,235 MiB, and it kept that. Each
called `pcall(cjson.encode_keep_buffer, text)` with a text of 4 MB, and succeeded.

**Cause.** The error quoted the whole argument. `mlua` keeps an error from Rust outside Lua's heap, behind a small handle, so
neither the limit on memory nor the collector saw it.

**Fix.** That error quotes 128 bytes. But each such error also has a traceback, which quotes the script's names, however long.
So the bytes of all of them are counted. They halt a script at 16 MiB, and count toward the 8 MiB at which the heap is
collected between runs.

**Cost.** None that shows.

**Test.** `caught_errors_fill_a_members_memory`, and `errors_count_as_memory`.
