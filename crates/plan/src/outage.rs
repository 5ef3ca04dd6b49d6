//! Why the coordinators give no answer, from what each of them says, and whether that takes `ebb recover`.

use std::collections::BTreeSet;

use ebb_api::words::{count, list};
use ebb_api::{Harm, Stage};
use ebb_protocol::MemberId;
use ebb_protocol::admin::Abstention;

use crate::blockers::revive;
use crate::forgets::give_up_command;
use crate::wait::Wait;
use crate::world::{Member, World, ids};

/// The members that know no leader, each with why it can't vote for one, if it can't.
type Leaderless = [(MemberId, Option<Abstention>)];

/// Silence proves nothing, so only those count whose agent or whose own address has said that they follow no leader.
pub fn lacks_a_quorum(world: &World, leaderless: &Leaderless) -> bool {
    let is_out = |id: &MemberId| {
        let is_stopped = world.members.get(id).is_some_and(|it| it.host_is_ready() && !it.is_running());
        is_stopped || leaderless.iter().any(|(member, _)| member == id)
    };
    match world.voters() {
        _ if are_most_gone(world) => true,
        unknown if unknown.is_empty() => world.members.keys().all(is_out),
        voters => 2 * voters.iter().filter(|voter| !is_out(voter)).count() <= voters.len(),
    }
}

pub fn explain(world: &World, leaderless: &Leaderless, recovery_loses_nothing: bool) -> Wait {
    if crate::step::founding::is_unseated(world.state) && lacks_a_quorum(world, leaderless) {
        return unfinished_creation(world);
    }
    let unaccounted = (world.cluster.spec.members as usize).saturating_sub(world.members.len());
    if world.state.presumed
        && world.state.founding.is_none()
        && unaccounted > 0
        && !sought(world).iter().any(is_stopped)
    {
        let text = format!(
            "the store was lost, perhaps before the creation had finished: no volume says that the database ever \
             ran, but no host reports the volumes of {}. Bring any missing host back, since it may have data. \
             Only if you know that it never took a write, destroy the cluster and apply its spec again",
            count(unaccounted, "member")
        );
        return Wait::on(text).helped_by("ebb get hosts");
    }
    if !lacks_a_quorum(world, leaderless) {
        return unreachable(world);
    }
    let wait = match dead_end(world, leaderless) {
        Some(cause) => recovery(world, cause, recovery_loses_nothing),
        None => absentees(world, leaderless),
    };
    Wait { text: format!("the database is down: {}", wait.text), ..wait.harming(Harm::Writes) }
}

fn unfinished_creation(world: &World) -> Wait {
    let stopped = Vec::from_iter(world.members().filter(is_stopped));
    let text = "the creation was cut short before any write; the operator starts the coordinators again once the members \
                answer, and most of the hosts that keep requests are up";
    Wait { help: revive(world, &stopped), members: ids(stopped), ..Wait::on(text) }
}

/// The coordinators, or every member if they aren't known.
fn sought<'w, 'a>(world: &'w World<'a>) -> Vec<&'w Member<'a>> {
    let voters = world.voters();
    world.members().filter(|member| voters.is_empty() || voters.contains(&member.id)).collect()
}

fn is_stopped(member: &&Member) -> bool {
    !member.is_running() || !member.host_is_ready()
}

fn is_gone(world: &World, member: &MemberId) -> bool {
    world.members.get(member).is_some_and(|it| it.is_given_up)
}

/// Whether so many coordinators were on hosts that a person has given up on that the rest can't elect a leader.
pub fn are_most_gone(world: &World) -> bool {
    let voters = world.voters();
    !voters.is_empty() && 2 * voters.iter().filter(|id| is_gone(world, id)).count() >= voters.len()
}

/// Why no leader can be elected, whichever members come back. `None` if one may be.
fn dead_end(world: &World, leaderless: &Leaderless) -> Option<String> {
    let (voters, sought) = (world.voters(), ids(sought(world)));
    let saying = |test: &dyn Fn(&Abstention) -> bool| {
        let said =
            leaderless.iter().filter(|(id, why)| sought.contains(id) && why.as_ref().is_some_and(test));
        BTreeSet::from_iter(said.map(|(id, _)| *id))
    };
    let is_unprovable = |why: &Abstention| match why {
        Abstention::Awaits(silent) => {
            !silent.is_empty() && silent.iter().all(|id| world.snapshot.destroyed.contains(id))
        }
        other => *other == Abstention::Unprovable,
    };
    // A database that never ran has no log to lose.
    let lost = saying(&|why| *why == Abstention::LostLog && !world.state.presumed);
    let logs = voters.iter().filter(|id| !lost.contains(id) && !is_gone(world, id)).count();
    // The coordinators have yet to hear that the rest are given up, or are about to go on.
    let may_resume = 2 * logs > voters.len() && world.state.shards > 0 && saying(&is_unprovable).is_empty();
    let unproved = saying(&|why| match why {
        Abstention::Awaits(silent)
            if !may_resume && !silent.is_empty() && silent.iter().all(|id| is_gone(world, id)) =>
        {
            true
        }
        other => is_unprovable(other),
    });
    let may_vote = |id: &&MemberId| !lost.contains(id) && !unproved.contains(id) && !is_gone(world, id);
    let is_hopeless = match voters.len() {
        0 => !sought.is_empty() && !sought.iter().any(|id| may_vote(&id)),
        seats => voters.iter().filter(may_vote).count() < seats.div_ceil(2) || are_most_gone(world),
    };
    is_hopeless.then(|| match () {
        _ if 2 * lost.len() > voters.len() => {
            format!("most of its coordinators' logs are lost, old or damaged ({})", world.list(lost))
        }
        _ if unproved.is_empty() => {
            format!("too many of its coordinators ({}) are gone for good, or have lost their logs", world.list(voters))
        }
        _ => format!(
            "after a reboot, too few of its coordinators ({}) have their logs to prove that none is out of date",
            world.list(voters)
        ),
    })
}

fn recovery(world: &World, cause: String, loses_nothing: bool) -> Wait {
    let may_return = |member: &&Member| member.host.is_some() && !member.is_given_up;
    let holders = world.members().filter(|member| member.stage != Some(Stage::Verified));
    let late: Vec<&Member> = holders.filter(is_stopped).filter(may_return).collect();
    if !late.is_empty() {
        let names = world.list(ids(late.iter().copied()));
        let mut text = format!("{cause}; first bring back {names}, which may hold the best copies of shards");
        // Hosts that are away come first, since the recovery would be refused without them.
        if late.iter().all(|it| it.host_is_ready())
            && let Some(command) = give_up_command(world, late.iter().copied())
        {
            text += &format!("; if nothing mends the failed starts, run {command}");
        }
        return Wait { help: revive(world, &late), members: ids(late), ..Wait::on(text) };
    }
    let mut text = match loses_nothing {
        true => format!("{cause}; `ebb recover` loses nothing unless one of those disks is an old copy"),
        false => format!(
            "{cause}; `ebb recover` goes on without, and may lose writes: nothing left can show whether it does"
        ),
    };
    let unheard = world.snapshot.unheard_hosts();
    if !unheard.is_empty() {
        text += &format!(
            "; if the store is an old copy, {} may have newer members, so first bring back those hosts",
            list(&unheard)
        );
    }
    let wait = Wait::on(text).helped_by(format!("ebb recover {} --dry-run", world.cluster.name()));
    Wait { members: ids(sought(world).into_iter().filter(is_stopped)), ..wait }
}

/// Who must answer before a leader can be elected.
fn absentees(world: &World, leaderless: &Leaderless) -> Wait {
    let (voters, sought) = (world.voters(), sought(world));
    let stopped: Vec<&Member> = sought.iter().copied().filter(is_stopped).collect();
    let awaited = leaderless.iter().filter_map(|(_, why)| match why {
        Some(Abstention::Awaits(silent)) => Some(silent),
        _ => None,
    });
    let mut awaited = BTreeSet::from_iter(awaited.flatten().copied());
    let is_resuming = awaited.extract_if(.., |id| is_gone(world, id)).count() > 0 && awaited.is_empty();
    let (majority, names) = (voters.len() / 2 + 1, world.list(voters.iter().copied()));
    let text = if voters.is_empty() {
        "none of its members answers for the coordinators".into()
    } else if is_resuming {
        format!(
            "its coordinators ({names}) are about to go on without the hosts that were forgotten; a host that has been \
             back since must return, or be forgotten again"
        )
    } else if awaited.is_empty() || sought.len() - stopped.len() < majority {
        format!("it needs {majority} of its coordinators ({names}) to answer")
    } else {
        // A late host looks the same as a dead one, so it is for a person to say. The quorum then hears every other member.
        // A store that was lost doesn't know which members were on the hosts that have yet to rejoin.
        let unheard = world.snapshot.unheard_hosts();
        let command = match awaited.iter().all(|id| world.members.contains_key(id)) || unheard.is_empty() {
            true => give_up_command(world, world.members()),
            false => Some(format!("`ebb forget {}`", unheard.join(" "))),
        };
        let otherwise = command.map_or(String::new(), |command| {
            format!(
                ". Bring the machines back if you can; if gone for good, run {command}. Until then no shard is proved \
                 current: going on loses the latest writes only if the other disks were put back from snapshots"
            )
        });
        format!(
            "its coordinators ({names}) can't prove that none of their logs is out of date without {}{otherwise}",
            world.list(awaited.iter().copied())
        )
    };
    let others = world.members().filter(|it| awaited.contains(&it.id) && !voters.contains(&it.id));
    let stopped = Vec::from_iter(stopped.into_iter().chain(others));
    let only_recreated =
        !stopped.is_empty() && stopped.iter().all(|it| it.host_is_ready() && it.exit().is_none());
    let log = || sought.first().map(|it| format!("ebb logs {}", world.name(it.id)));
    let help = revive(world, &stopped).or_else(log).filter(|_| !only_recreated);
    Wait { members: ids(stopped), help, ..Wait::on(text) }
}

fn unreachable(world: &World) -> Wait {
    let members = ids(sought(world));
    let text = format!(
        "the orchestrator can't reach the coordinators ({}), so the database may be serving, or down; check the \
         network to their hosts, and that they are not frozen or overloaded",
        world.list(members.clone())
    );
    Wait { members, ..Wait::on(text).helped_by("ebb get hosts") }
}
