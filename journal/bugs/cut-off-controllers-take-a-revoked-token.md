# Cut-off controllers take a revoked token

**Found by** an independent test of access guards, by a model.

**How it showed.** After `--recover-controllers`, the older group gave a password to a token that the newer had revoked.

**Cause.** A leader believed its tokens for its whole term.

**Fix.** While a controller is away and half of the keepers are silent, tokens can only read. Another group needs both to save a revocation.

**Left.** Silence takes 5 s to notice.

**Cost.** In such an outage, changes need a control machine.

**Test.** The script `cut_off_controllers_take_a_revoked_token`.
