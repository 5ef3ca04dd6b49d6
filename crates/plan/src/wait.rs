//! One thing that a cluster waits for. `waits` lists them all.

use std::collections::BTreeSet;

use ebb_api::Harm;
use ebb_protocol::{MemberId, ShardId};

use crate::world::World;

pub struct Wait {
    pub text: String,
    pub members: BTreeSet<MemberId>,
    pub shards: Vec<ShardId>,
    /// A command that would help, if time alone may not.
    pub help: Option<String>,
    pub harm: Harm,
}

impl Wait {
    pub fn on(text: impl Into<String>) -> Wait {
        Wait {
            text: text.into(),
            members: BTreeSet::new(),
            shards: Vec::new(),
            help: None,
            harm: Harm::Delay,
        }
    }

    /// `None` if there are no members. `text` is given their names.
    pub fn about(
        world: &World,
        members: BTreeSet<MemberId>,
        text: impl FnOnce(String) -> String,
    ) -> Option<Wait> {
        (!members.is_empty())
            .then(|| Wait { members: members.clone(), ..Wait::on(text(world.list(members))) })
    }

    pub fn helped_by(self, command: impl Into<String>) -> Wait {
        Wait { help: Some(command.into()), ..self }
    }

    pub fn harming(self, harm: Harm) -> Wait {
        Wait { harm, ..self }
    }
}
