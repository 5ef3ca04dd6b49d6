# A full disk ended a host's certificate

**Found by** a review of the design, by a model.

**How it showed.** By reading. A host that couldn't save a renewal lost its links after six days, held up rotations, and cut no forgotten host off.

**Cause.** Each version of `identity.json` needed new blocks.

**Fix.** A blank file beside it keeps room. On a full disk the new version is written there, and the two change places in one rename. That doesn't help on a file system that copies on write.

**Cost.** 32 KiB for each host and controller.

**Tests.** `a_host_renews_its_certificate_on_a_full_disk`.
