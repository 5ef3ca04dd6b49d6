# One read hung three members in turn

Found by an independent test of stress and guards, by a model.

**How it showed.** `EXISTS` naming a value of 8 MiB 100,000 times, or a scan with a long pattern over long keys, kept a primary busy for minutes. Its
gateway then sent it to the next one.

**Cause.** Nothing bounded one request's work.

**Fix.** A request remembers what it has read, and gets an error and changes nothing once it has read 1 GiB of values. A scan's page ends early when
its keys could take long to match. The store ends a page by its bytes too.

**Cost.** One `DEL` or `EXISTS` can't name over 1 GiB of values.

**Tests.** `a_value_that_is_named_many_times_is_read_once`, `a_transaction_that_meets_a_limit_changes_nothing` and
`a_page_ends_early_if_its_keys_could_take_long_to_match` in the `resp` crate, and `regressions/outage/one_read_hangs_the_cluster.py`.
