//! Splits at the worst times. The operator would wait for a calm cluster, but a split must be safe in any state.

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminRequest, Change};
use tracing::info;

use super::Fault;
use crate::environment::{Site, millis};
use crate::member::Input;
use crate::operator::Caller;
use crate::world::{Event, World};

/// So that runs stay short, and most shards still have a key.
const MOST_SHARDS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SplitFault {
    /// A person raises the spec's number.
    Requested,
    /// Some shards split at once, whatever they are doing.
    Sudden,
    /// Every shard splits, and one member hears of it only seconds later.
    Unheard,
    /// A member is replaced, and [`Self::AtCopy`] follows.
    InDrain,
    /// Waits for a copy to be under way. Then it is the receiver that hears late.
    AtCopy,
}

impl World {
    pub(super) fn strike_split(&mut self, fault: SplitFault, member: MemberId) {
        let present = self.checks.sharding.count();
        let some_more = present + self.env.pick(1..=2 * present).expect("there are shards");
        let again = |fault| Event::Strike(Fault::Split(fault), member);
        match fault {
            SplitFault::Requested => {
                let Some(mut spec) = self.orchestrator.snapshot().map(|it| it.cluster.spec) else { return };
                spec.shards = Some(some_more.min(MOST_SHARDS) as u32);
                self.apply(spec);
            }
            SplitFault::Sudden => self.split(some_more),
            SplitFault::Unheard => self.split_unheard_by(member),
            SplitFault::InDrain => {
                self.replace(member);
                self.env.after(millis(20), again(SplitFault::AtCopy));
            }
            SplitFault::AtCopy => {
                let mut orders = self.checks.records.iter().flat_map(|record| &record.copies);
                match orders.next().map(|order| order.to) {
                    Some(receiver) => {
                        let delay = self.env.up_to(self.env.conditions.copy / 2);
                        self.env.after(delay, Event::Strike(Fault::Split(SplitFault::Unheard), receiver));
                    }
                    None => self.env.after(millis(50), again(SplitFault::AtCopy)),
                }
            }
        }
    }

    fn split_unheard_by(&mut self, member: MemberId) {
        let length = self.env.between(millis(200), millis(4000));
        self.hold_orders(member, length);
        self.expect_repair_within(length);
        self.split(2 * self.checks.sharding.count());
    }

    fn split(&mut self, count: usize) {
        let Some(fence) = self.story.fresh_observation(self.env.now).map(|seen| seen.fence) else { return };
        let Some(((leader, boot), _)) = self.find_leader(Site::Orchestrator, 0) else { return };
        let count = count.min(MOST_SHARDS) as u32;
        info!("the shards are split into {count}");
        let request = AdminRequest::Change { fence, change: Change::SplitShards { count } };
        self.deliver(leader, Some(boot), Input::Admin(Caller::NOBODY, request));
    }
}
