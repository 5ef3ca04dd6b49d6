//! One link carries more replies than a member lets a link leave unsent. Its gateway reads them, so all must be served.

use ebb_protocol::ShardId;

use crate::clients::Kind;
use crate::scenario::Scenario;
use crate::verdict::{catch, require};
use crate::world::World;
use crate::{Broken, Summary};

const READS: usize = 12;
/// Makes a reply of 1 MiB.
const VALUE_BYTES: usize = 64 << 20;

pub fn large_replies(seed: u64) -> Result<Summary, Broken> {
    catch(|| {
        let mut scenario = Scenario::shrink(seed, None);
        scenario.spec.shards = Some(1);
        let (mut open, mut served) = (None, 0);
        let summary = World::new(scenario).run_with(|world| {
            served += usize::from(open.take_if(|read| world.checks.history.is_finished(*read)).is_some());
            if open.is_none()
                && served < READS
                && let Some(&primary) = world.would_serve(ShardId(0)).first()
            {
                let usual = std::mem::replace(&mut world.env.conditions.value_bytes, VALUE_BYTES);
                open = Some(world.send_request(primary, world.clients.keys[0].clone(), Kind::Read));
                world.env.conditions.value_bytes = usual;
            }
        });
        require!(Convergence, served == READS, "only {served} of {READS} large reads were served");
        summary
    })
}
