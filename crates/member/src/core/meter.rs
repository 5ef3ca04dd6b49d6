//! Counts the answers to gateways' requests.

use std::time::Duration;

use ebb_gateway::wire::Verdict;
use ebb_protocol::ShardId;
use ebb_protocol::control::Answered;
use ebb_protocol::cost::Costs;
use ebb_protocol::metrics::Requests;
use ebb_protocol::operation::Outcome;

#[derive(Default)]
pub struct RequestMeter {
    requests: Requests,
    /// Timed from their arrival at a gateway.
    answered: Answered,
    /// By shard, since they were last taken.
    recent: Vec<u32>,
    costs: Vec<Costs>,
}

impl RequestMeter {
    /// `may_write` is `None` for a request that no client made. `age` is its time at the gateway, and `bytes` are its own
    /// and those of the values that it read.
    pub(super) fn note(
        &mut self,
        shard: Option<ShardId>,
        outcome: &Outcome<Verdict>,
        may_write: Option<bool>,
        took: Duration,
        age: Duration,
        bytes: usize,
    ) {
        let (requests, Some(may_write)) = (&mut self.requests, may_write) else { return };
        match outcome {
            Outcome::Done(Verdict::Done(reply)) => {
                if may_write { &mut requests.writes } else { &mut requests.reads }.record(took);
                let one = Answered::new(1, (age + took).as_micros() as u64, Answered::square_of(age + took));
                self.answered.add_between(Answered::default(), one);
                if let Some(index) = shard.map(|shard| usize::from(shard.0)) {
                    self.recent.resize(self.recent.len().max(index + 1), 0);
                    self.recent[index] = self.recent[index].saturating_add(1);
                    self.costs.resize(self.recent.len(), Costs::default());
                    self.costs[index].add(Costs::of_one(may_write, bytes, reply.len()));
                }
            }
            Outcome::NoRoom | Outcome::Done(Verdict::NoRoom) => requests.no_room += 1,
            Outcome::Uncertain | Outcome::Done(Verdict::Uncertain) => requests.uncertain += 1,
            Outcome::Moved { .. } => requests.moved += 1,
            Outcome::ClusterDown(_) => requests.cluster_down += 1,
            Outcome::TryAgain(_) | Outcome::Done(_) => requests.try_again += 1,
        }
    }

    pub fn requests(&self) -> &Requests {
        &self.requests
    }

    pub fn take_recent(&mut self) -> Vec<(ShardId, u32)> {
        let counts = (0..).map(ShardId).zip(self.recent.iter_mut().map(std::mem::take));
        counts.filter(|(_, count)| *count > 0).collect()
    }

    pub fn take_costs(&mut self) -> Vec<(ShardId, Costs)> {
        let costs = (0..).map(ShardId).zip(self.costs.iter_mut().map(std::mem::take));
        costs.filter(|(_, costs)| !costs.is_empty()).collect()
    }

    pub fn answered(&self) -> Answered {
        self.answered
    }
}
