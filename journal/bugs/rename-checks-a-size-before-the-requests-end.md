# `RENAME` and `COPY` checked a size before the request's end

**Found by** a model's independent test of commands.

**How it showed.** A transaction united two sorted sets, renamed the union, and kept its best 100. It was refused as too large,
though only the size at a request's end counts.

**Cause.** Both commands packed their collection to move it.

**Fix.** One that is too large to pack moves unpacked. Others are still packed, since their copies then share their bytes.

**Cost.** None for a request that worked before.

**Test.** `rename_checks_a_size_before_the_requests_end`, and `a_collection_may_be_renamed_or_copied_while_it_is_too_large`.
