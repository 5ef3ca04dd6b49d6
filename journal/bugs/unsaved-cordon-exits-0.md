# `kubectl cordon` exited 0 though its request wasn't saved

**Found by** a model's review of the manual's exceptions.

**How it showed.** With two keepers of three frozen, `cordon` printed `not saved` and exited 0. A repetition said `already cordoned`.

**Cause.** `kubectl` prints any error of that patch, and goes on. We had concluded that its exit code was beyond Ebb's reach. But it fails if it can't read the node, and it names its command in a header.

**Fix.** That read fails unless every request so far is saved, and enough keepers report after it came. Nothing is changed then.

**Cost.** A cordon waits for up to a heartbeat, and took 0.9 s against 0.3. A yes stands for a second, so a long list of nodes doesn't wait once for each. No node can be cordoned while the keepers are away.

**Left.** A keeper that reports but can't write, or that fails after the yes, is noticed only by the patch. So is any, if `kubectl` is told to send no such header.

**Tests.** `unsaved_cordon_exits_0`. `cordon_that_a_keeper_cannot_write_exits_0` is expected to fail.
