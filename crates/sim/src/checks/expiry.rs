//! No lock goes early, stays long, or returns once it was seen gone. No version of `WATCH` outlasts a write of its key.

use std::collections::BTreeMap;

use ebb_gateway::forward::Reply;
use ebb_protocol::Time;
use ebb_replication::Cookie;

use crate::clients::locks::{Lock, life_of};
use crate::clients::{Seen, Version};
use crate::verdict::require;
use crate::world::World;

/// Each change of primary may lose a round trip, and some take seconds.
const LATENESS: Time = Time::from_secs(8);

#[derive(Default)]
pub struct Expiries {
    pub sent: BTreeMap<Cookie, Time>,
    /// By each lock's taker, when a reply first showed that it had been taken, and that it was gone.
    shown: BTreeMap<Cookie, Time>,
    gone: BTreeMap<Cookie, Time>,
    versions: BTreeMap<u64, Version>,
}

impl World {
    pub fn check_expiry(&mut self, reply: &Reply) {
        let Reply::Done(reply) = reply else { return };
        let seen = Seen::decode(reply).filter(|_| !self.checks.history.has_started_over());
        let Some(Seen { cookie, found, lock: Some(Lock { last_taker, is_held, version }), .. }) = seen else {
            return;
        };
        let (Expiries { sent, shown, gone, versions }, now) = (&mut self.checks.expiries, self.env.now);
        let watched = *versions.entry(version).or_insert(found);
        require!(Linearizable, watched == found, "a watch of {watched:?} would pass at {found:?}");

        let (Some(taker), clocks) = (last_taker, &self.nemesis.clocks) else { return };
        let (asked, ends) = (sent[&cookie], *shown.entry(taker).or_insert(now) + life_of(taker));
        if is_held {
            require!(
                Linearizable,
                gone.get(&taker).is_none_or(|gone| asked <= *gone),
                "lock {taker} is back"
            );
            let is_late = asked > ends + LATENESS + clocks.hidden && !clocks.has_any_restarted;
            require!(Convergence, !is_late, "lock {taker} is still held {:?} after its end", asked - ends);
        } else {
            let lived = *gone.entry(taker).or_insert(now) - sent[&taker];
            let is_early = lived + clocks.hidden < life_of(taker);
            require!(Saved, !is_early, "lock {taker} went after {lived:?} of {:?}", life_of(taker));
        }
    }
}
