# Five faults of the page

**Found by** a model's independent test of the page, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A hold of 10 minutes read "nothing to move", and its end was in UTC | The page asked only for bytes | It shows the status's time left, and every time of day in the reader's zone |
| Selected text stood still in silence | That keeps it fit to copy | A bar says so while any is out of date |
| Latency seemed to rise before the change began | A sample was drawn at the start of its 10 s | It is drawn at the end |
| A long name cut the reason off, and a slow cluster had none | The reason was the twelfth column | It has a row of its own, and falls back on what is slow |
| On a phone, a cluster's view opened in its middle | The scrolling outlasted the view | A new view begins at its top |

**Tests.** `the_page_counts_a_hold_down_in_local_time_and_cuts_off_no_reason`, and the steps of `browser.js use`, both in Chromium. The place of a sample has no test.
