# Restore passes memory bound

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** Restoring values of 8 MiB took a member to 642 MiB, against a bound of 320.
- **Cause.** 32 chunks were unpacked ahead, whatever their size.
- **Fix.** A shard fetches 8 MiB ahead, and unpacks one chunk at a time. That alone gave 293 and 320 MiB. So a restoring member also waits for its flushes, and gives freed memory back at once: 242, 252 and 308 MiB.
- **Test.** The script.
