# A scan's page had over 1,000 keys

Found by an independent test of stress and guards, by a model.

**How it showed.** While an `MSET` of 5,000 keys waited for its commit, a page with `COUNT 1000` had them all.

**Cause.** The primary added its uncommitted keys after the store had cut the page.

**Fix.** It merges them in by rank and cuts the page again, with the cursor at the first key left out.

**Cost.** A page is sorted once more.

**Tests.** `uncommitted_keys_keep_to_the_size_of_a_page` in the `replication` crate, and `regressions/wrong/scan_page_passes_its_cap.py`.
