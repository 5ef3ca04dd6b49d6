//! Each `ebb forget` covers one absence. A member that has been back since may have taken writes that the person never
//! gave up, so the command stops counting for it, though an old store or file of addresses may still repeat it.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::{ForgetId, MemberId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Forgets {
    /// The members that the operator last named, whether or not their commands count.
    pub named: BTreeSet<MemberId>,
    /// The commands that have been heard of since the member last registered.
    open: BTreeMap<MemberId, BTreeSet<ForgetId>>,
    spent: BTreeMap<MemberId, BTreeSet<ForgetId>>,
}

impl Forgets {
    /// Records `ebb forget` commands. Returns the members that haven't come back since theirs.
    pub fn take(&mut self, forgets: &BTreeMap<MemberId, ForgetId>) -> BTreeSet<MemberId> {
        self.named = forgets.keys().copied().collect();
        let counting = Vec::from_iter(forgets.iter().filter(|(member, id)| !self.is_spent(**member, **id)));
        for (member, id) in &counting {
            self.open.entry(**member).or_default().insert(**id);
        }
        counting.into_iter().map(|(member, _)| *member).collect()
    }

    pub fn is_open(&self, member: MemberId) -> bool {
        self.open.contains_key(&member)
    }

    pub fn is_spent(&self, member: MemberId, id: ForgetId) -> bool {
        self.spent.get(&member).is_some_and(|spent| spent.contains(&id))
    }

    /// Ends the member's open commands, since it is back. Returns whether there were any.
    pub fn spend(&mut self, member: MemberId) -> bool {
        let Some(ids) = self.open.remove(&member) else { return false };
        self.spent.entry(member).or_default().extend(ids);
        true
    }

    pub fn remove(&mut self, member: MemberId) {
        self.open.remove(&member);
        self.spent.remove(&member);
    }
}
