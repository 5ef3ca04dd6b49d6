//! What the map records of one member.

use std::collections::BTreeSet;

use ebb_protocol::ShardId;
use ebb_protocol::admin::{MemberSpec, Standing};
use serde::{Deserialize, Serialize};

use crate::command::Start;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub spec: MemberSpec,
    pub standing: Standing,
    pub start: Option<Start>,
    /// Away for longer than the grace period. Registering clears it.
    pub lost: bool,
    /// Every shard that ever named it. A proof covers them all.
    pub held: BTreeSet<ShardId>,
    /// How much of its present boot's copying `copied_bytes` includes.
    pub copied_bytes: u64,
}

impl Member {
    pub(super) fn new(spec: MemberSpec) -> Self {
        Self {
            spec,
            standing: Standing::Active,
            start: None,
            lost: false,
            held: BTreeSet::new(),
            copied_bytes: 0,
        }
    }
}
