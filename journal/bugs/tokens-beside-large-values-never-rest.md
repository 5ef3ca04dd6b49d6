# Tokens beside large values kept idle members reading

**Found by** a model's independent test of load at the limits.

**How it showed.** With 75 values of 8 MiB and 1,000 tokens of `ONCE` on other keys, three idle members read about 410 MiB a second, and peaked at 331 MiB.

**Cause.** The sweep reads a page of 4 KiB at the start of each slot, where the tokens lie. A page ran on to the next row of every run, even if
that was a large value in a later slot. So each pass read a value once for every empty slot before it, and was charged 4 KiB for that.

**Fix.** The sweep names the end of the slot's tokens. A table's index has each block's last key, and a large value has a block of its own. So a
block that ends past that rank is skipped if its header says that it unpacks to over 256 KiB. A page is also charged the bytes that it has.

| Option | Verdict |
|---|---|
| Skip the slots that a page has shown to be empty | A shard with a large value in every slot would still read one for each, in every run |
| Judge a block by its size in the index | 8 MiB of one letter take 33 KB there, and would still be unpacked for each slot |
| **Read the block's header** | The idle members read under 1 MiB a second, and peaked at 110 MiB |

**Cost.** One more small read at the end of a page, unless that block is cached. Values of up to 256 KiB are still read, and so is any in a
table of an earlier format.

**Tests.** `a_page_reads_no_large_value_past_its_end_and_every_row_before_it`, and the script `tokens_beside_large_values_never_rest`.
