# A setting could let a folder go on a proof of any age

**Found by** a comparison of the manual with the product, by a model.

**How it showed.** `EBB_TICKET_LIFETIME=1000h` was accepted, though promise 2 asks for a fresh proof.

**Cause.** One setting bounded both the ledger's record and the agent's deletion, and had no upper limit.

**Fix.** A folder goes only within 3 s, and the slow disks' allowance, whatever the setting. After that the operator proves it again.
Refusing long values was the other choice, but would have kept an orchestrator that has one from starting after the upgrade.

**Cost.** An agent that takes over 3 s to ask twice deletes nothing, and no setting helps it.

**Test.** `no_setting_lets_a_folder_go_on_an_older_proof`.
