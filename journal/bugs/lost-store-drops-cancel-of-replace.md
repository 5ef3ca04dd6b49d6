# A lost store undid the cancel of a replacement

**Found by** an independent test of recovery and the operator, by a model.

**How it showed.** `ebb cancel` said that a member which was being replaced would stay. The operator was hung, the store was lost, and that member was destroyed.

**Cause.** Only the store knew that the member was leaving at a person's request. Without that, it looked like a surplus member of a zone that was full.

**Fix.** A cancel or `retire --undo` names the members that it calls back, and labels keep those names. One that is found leaving after a lost store stays.

**Cost.** One more optional field in the store and labels.

**What failed.** Putting their claims on room into the labels instead. An adoption doesn't take claims over.

**Tests.** `the_cancel_of_a_replacement_holds_through_a_lost_store`, and the script of this name.
