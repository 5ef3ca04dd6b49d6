# Large replies took a member to three times its memory

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** Twenty clients with `MGET`s of 48 MiB took a primary to 927 MiB, where 320 are stated.

**Cause.** Unsent answers were limited only for each link.

**Fix.** All links share 88 MiB. A reply's size is known only once its request has run, so one that doesn't fit is taken back before it is encoded, with no effect, and waits for that much room. Replies of up to 256 KiB never wait.

**Test.** `large_replies_pass_a_members_memory` now peaks at about 260 MiB. `a_request_whose_reply_has_no_room_leaves_no_dedup_record`.

**Cost.** A request that waits runs twice. Replies of over 44 MiB leave a member one at a time, so a gateway on a slow link can delay those of others.
