//! Many gateways with only a token write to one key. Every answer is held back until all the writes have run, and is then
//! lost, in half of the runs with the primary. Each gateway must still get its own write's reply.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_gateway::forward::Forwarder;
use ebb_protocol::operation::Session;
use ebb_protocol::{ShardId, Time};

use crate::clients::Kind;
use crate::clients::gateways::GatewayInput;
use crate::environment::millis;
use crate::faults::{Fault, Reach};
use crate::scenario::{Plot, Scenario};
use crate::verdict::{catch, require};
use crate::world::World;
use crate::{Broken, Summary};

const GAP: Duration = Duration::from_micros(200);

pub fn crowd(seed: u64, gateways: usize) -> Result<Summary, Broken> {
    catch(|| {
        let faults = vec![Fault::BreakSession];
        let plot =
            Plot::Storm { faults, length: millis(8000), mean_gap: millis(60_000), during_creation: false };
        let mut scenario = Scenario { plot, ..Scenario::shrink(seed, None) };
        scenario.spec.shards = Some(1);
        let (mut generation, mut next_at, mut unrun, mut held) =
            (None, Time::ZERO, BTreeMap::new(), Vec::new());
        let (mut in_doubt, mut is_over) = (0, false);
        let summary = World::new(scenario).run_with(|world| {
            let Some(&primary) = world.would_serve(ShardId(0)).first().filter(|_| world.story.is_stormy())
            else {
                return;
            };
            let host = world.env.hosts[&primary];
            // Other simulated gateways count milliseconds, so that seats are given away. These count seconds.
            let (generation, began) = *generation.get_or_insert((1 << 30, world.env.now));
            next_at = next_at.max(began);
            while world.gateways.crowd.len() < gateways && next_at <= world.env.now {
                let id = world.start_gateway(host);
                world.gateways.crowd.insert(id);
                world.gateway(id).expect("it runs").core = Forwarder::new(Session { generation, id });
                unrun.insert(id, world.send_through(id, world.clients.keys[0].clone(), Kind::Write));
                next_at += GAP;
            }
            for (id, write) in Vec::from_iter(unrun.extract_if(.., |_, it| world.checks.logs.has_run(*it))) {
                for link in Vec::from_iter(
                    world.gateways.running.get(&id).iter().flat_map(|it| it.links.values().copied()),
                ) {
                    world.env.congest((link, false), millis(5000));
                    held.push((id, link, write));
                }
            }
            if !is_over && world.gateways.crowd.len() == gateways && unrun.is_empty() {
                is_over = true;
                in_doubt =
                    held.iter().filter(|(.., write)| !world.checks.history.is_finished(*write)).count();
                if seed % 2 == 1 {
                    world.strike(Fault::Crash(Reach::Member), primary);
                }
                held.drain(..)
                    .for_each(|(id, link, _)| world.deliver_to_gateway(id, GatewayInput::Answer(link, None)));
            }
        });
        require!(Convergence, in_doubt > gateways * 9 / 10, "only {in_doubt} writes were in doubt at once");
        summary
    })
}
