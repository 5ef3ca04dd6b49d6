# A recovery forgot the tokens of writes that it kept

**Found by** an independent test of the core and storage, by a model.

**How it showed.** After `ebb recover`, repeats of `ONCE` took a balance from 1,000 to 1,400.

**Cause.** The salvage gave up a block of tokens, and their writes were in another. A lost token looks like a new one.

**Fix.** The entry after the new tree gives each such slot a token that no client can name. While that lasts, every unknown token of the slot gets `ERR`. It ages, splits and is backed up like
any other, so it needs no new format. `UNCERTAIN` wouldn't do, since clients resend on that, and would go on until the write ran again.

**Cost.** Those slots take no new `ONCE` for one `onceWindow`, which the dry run says. Each new token costs one more lookup.

**Test.** `a_slot_whose_tokens_were_given_up_takes_no_unknown_one_for_a_window`, and the script of this name.
