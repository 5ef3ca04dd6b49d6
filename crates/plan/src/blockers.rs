//! What may need a person: the cause, the shards that it concerns, and the command that would help.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::words::{count, list};
use ebb_api::{Harm, OPERATOR_POD};
use ebb_protocol::admin::{Blockage, Hindrance, MemberView};
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::drain;
use crate::names::name_members;
use crate::wait::Wait;
use crate::world::{Member, World, ids};

/// A member or an operator that is away for less may just be restarting.
pub const RESTART: Duration = Duration::from_secs(3);
/// The coordinators name the hosts that one shard awaits, and a person is given one command for them all.
const FORGET: &str = "`ebb forget ";
const CRASH_LOOP: u32 = 3;
const LONG_SILENCE: Duration = Duration::from_secs(10);

/// What the coordinators say is held up. A pause is left to [`pause`], and a comparison to the wait for a proof.
pub fn reported<'a>(world: &'a World) -> impl Iterator<Item = Wait> + 'a {
    world
        .blockages()
        .filter(|blockage| !matches!(blockage.kind, Hindrance::Paused | Hindrance::Comparing))
        .map(|blockage| explain(world, blockage))
}

/// The waits among [`reported`] that cost more than time.
pub fn harmful(world: &World) -> Vec<Wait> {
    reported(world).filter(|wait| wait.harm > Harm::Delay).collect()
}

/// The waits among [`reported`] about copies that are counted, and can't be counted on.
pub fn doubts(world: &World) -> Vec<Wait> {
    world.blockages().filter(|it| it.kind == Hindrance::InDoubt).map(|it| explain(world, it)).collect()
}

fn harm_of(kind: Hindrance) -> Harm {
    match kind {
        Hindrance::Impasse
        | Hindrance::SoleWitness
        | Hindrance::Damaged
        | Hindrance::Unreadable
        | Hindrance::Disputed => Harm::Data,
        Hindrance::TooFewZones
        | Hindrance::Minority
        | Hindrance::CatchingUp
        | Hindrance::Unresponsive
        | Hindrance::Full => Harm::Writes,
        _ => Harm::Delay,
    }
}

fn explain(world: &World, Blockage { kind, text, shards, members }: &Blockage) -> Wait {
    let name = world.cluster.name();
    let concerned: Vec<&Member> = members.iter().filter_map(|id| world.members.get(id)).collect();
    let down: Vec<&Member> = concerned.iter().copied().filter(|member| !member.is_up()).collect();
    let restarting = !down.is_empty() && down.iter().all(|member| member.down_for() < RESTART);
    let mut text = name_members(name, text);
    if !shards.is_empty() {
        text = format!("{}: {text}", count(shards.len(), "shard"));
    }
    // The store can't forget a host that it doesn't know.
    for MemberView { spec, .. } in
        world.strays.iter().filter(|it| !world.snapshot.hosts.contains_key(&it.spec.host))
    {
        let give_up =
            format!("`ebb recover {name} --accept-data-loss {name} --give-up {}`", world.name(spec.id));
        if members.contains(&spec.id) {
            text = text.replace(&format!("`ebb forget {}`", spec.host), &give_up);
        }
    }
    let advising = || world.blockages().filter(|it| it.text.contains(FORGET));
    let awaited = world.members().filter(|it| advising().any(|blockage| blockage.members.contains(&it.id)));
    if let Some((before, rest)) = text.split_once(FORGET)
        && let Some(((_, after), command)) =
            rest.split_once('`').zip(crate::forgets::give_up_command(world, awaited))
    {
        let before = match command.starts_with(FORGET) {
            true => before.to_owned(),
            false => before.replace("its host", "its disk").replace("their hosts", "their disks"),
        };
        text = format!("{before}{command}{after}");
    }
    let is_awaited = |stray: &&MemberView| members.contains(&stray.spec.id) && !world.is_lost(stray);
    let is_about_leavers = !concerned.is_empty() && concerned.iter().all(|it| it.stage.is_some());
    let heirs = if is_about_leavers { absent_heirs(world) } else { Vec::new() };
    let help = match kind {
        Hindrance::Impasse | Hindrance::TooFewZones | Hindrance::Minority if restarting => None,
        // After a lost store, a host that is away has yet to show its volumes.
        Hindrance::Impasse if world.strays.iter().any(is_awaited) => Some("ebb get hosts".into()),
        // While the disks are only out of reach, going on without them would lose writes for nothing.
        Hindrance::Impasse => revive(world, &down).or_else(|| {
            text += " (`ebb recover` goes on without, and may lose writes)";
            Some(format!("ebb recover {name} --dry-run"))
        }),
        Hindrance::Unresponsive | Hindrance::Unreadable => {
            concerned.first().map(|member| format!("ebb logs {}", world.name(member.id)))
        }
        Hindrance::SoleWitness => Some(format!("ebb recover {name} --dry-run")),
        Hindrance::Damaged => {
            let (revival, recovery) = (revive(world, &down), format!("ebb recover {name} --dry-run"));
            if revival.is_some() && !restarting {
                text += &format!(
                    "; bring back {}, which may have a sound copy, or if gone for good, see `{recovery}`",
                    world.list(ids(down.iter().copied()))
                );
            }
            revival.or(Some(recovery))
        }
        Hindrance::TooFewZones | Hindrance::Minority => {
            revive(world, &down).or_else(|| Some("ebb get hosts".into()))
        }
        Hindrance::NoRoom if !heirs.is_empty() => {
            let (shards, heirs_names) =
                (count(shards.len(), "shard"), world.list(ids(heirs.iter().copied())));
            text = format!(
                "{shards}: the drain waits for {heirs_names} to be up, as too few zones have a live member that stays"
            );
            revive(world, &heirs)
        }
        Hindrance::NoRoom => {
            text += "; raise volumeSize, add members or free disk space";
            revive(world, &down).or_else(|| Some(crate::disks::remedy(world)))
        }
        Hindrance::Full => {
            text += "; delete keys, raise volumeSize, add members or free disk space";
            Some(crate::disks::remedy(world))
        }
        Hindrance::SlowCopies | Hindrance::Sidelined | Hindrance::SlowMember => {
            Some(format!("ebb replace {name} {}", words(world, &concerned)))
        }
        _ => None,
    };
    Wait { text, members: members.clone(), shards: shards.clone(), help, harm: harm_of(*kind) }
}

/// The members that are down, if no drain could end without them however much room the others had.
fn absent_heirs<'w, 'a>(world: &'w World<'a>) -> Vec<&'w Member<'a>> {
    let live = BTreeSet::from_iter(world.staying().filter(|it| it.is_up()).map(Member::zone));
    Vec::from_iter(world.staying().filter(|it| live.len() < COPIES && !live.contains(it.zone())))
}

/// The one command that gives up those of these members' hosts that are away.
pub fn forget_command<'a>(members: impl Iterator<Item = &'a Member<'a>>) -> Option<String> {
    let away = members.filter(|it| !it.is_given_up).filter_map(|it| it.host).filter(|host| !host.ready);
    let hosts = Vec::from_iter(BTreeSet::from_iter(away.map(|host| host.metadata.name.as_str())));
    (!hosts.is_empty()).then(|| format!("`ebb forget {}`", hosts.join(" ")))
}

/// The command that would bring these members back, if there is one.
pub fn revive(world: &World, members: &[&Member]) -> Option<String> {
    let on_known_hosts = members.iter().filter(|member| member.host.is_some() && !member.is_given_up);
    let (attended, unattended): (Vec<&Member>, Vec<_>) =
        on_known_hosts.partition(|member| member.host_is_ready());
    if !unattended.is_empty() {
        return Some("ebb up".into());
    }
    let hung: Vec<&Member> = attended.iter().copied().filter(|member| member.is_running()).collect();
    match attended.first() {
        Some(_) if !hung.is_empty() => Some(format!("ebb delete pods {}", words(world, &hung))),
        first => first.map(|member| format!("ebb logs {}", world.name(member.id))),
    }
}

fn words(world: &World, members: &[&Member]) -> String {
    world.names(members.iter().map(|member| member.id)).join(" ")
}

/// The shards that are short of copies, and that miss a member for which `concerns` holds.
fn shards_missing(world: &World, concerns: impl Fn(&MemberId) -> bool) -> Vec<ShardId> {
    let short = world.observation.iter().flat_map(|seen| &seen.short_shards);
    short.filter(|(_, missed)| missed.iter().any(&concerns)).map(|(shard, _)| *shard).collect()
}

pub fn pause(world: &World) -> Wait {
    let held =
        world.blockages().filter(|blockage| blockage.kind == Hindrance::Paused).flat_map(|it| &it.shards);
    let wait = Wait::on("the cluster is paused: drains, restarts and removals are held");
    Wait { shards: held.copied().collect(), ..wait.helped_by(format!("ebb resume {}", world.cluster.name())) }
}

/// Adds to a wait for a proof what keeps it from being made.
pub fn unprovable(world: &World, wait: Wait) -> Wait {
    let short = || world.observation.iter().flat_map(|seen| &seen.short_shards);
    let missed: BTreeSet<MemberId> = short().flat_map(|(_, missed)| missed).copied().collect();
    let is_away = |member: &&Member| missed.contains(&member.id) && member.down_for() >= RESTART;
    let help = revive(world, &Vec::from_iter(world.members().filter(is_away)));
    Wait { shards: short().map(|(shard, _)| *shard).collect(), help, ..wait }
}

pub fn outgrown_drain(world: &World) -> Option<Wait> {
    let (name, members) = (world.cluster.name(), world.cluster.spec.members);
    let wait = Wait::on("the drain falls behind: clients add data faster than drainRate lets it be copied");
    drain::is_outgrown(world)
        .then(|| wait.helped_by(format!("ebb scale {name} --members {members} --drain-rate auto")))
}

pub fn absent_operator(world: &World, away: Duration) -> Option<Wait> {
    let text = format!(
        "the operator has not been heard making progress for {} s, and no change goes on without it",
        away.as_secs()
    );
    let any_host = world.snapshot.hosts.values().any(|host| host.ready);
    let help = if any_host { format!("ebb delete pods {OPERATOR_POD}") } else { "ebb up".into() };
    (away >= RESTART && !world.cluster.requests.deleted).then(|| Wait::on(text).helped_by(help))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Absence {
    Maintenance,
    HostNotReady,
    NoPod,
    BadConfig,
    Crashing,
    LongSilence,
    Starting,
}

/// Members that are down, grouped by what is known of the cause.
pub fn down_members(world: &World) -> Vec<Wait> {
    let heard =
        |member: &Member| if world.observation.is_some() { member.is_up() } else { member.host_is_ready() };
    let mut groups: BTreeMap<Absence, Vec<&Member>> = BTreeMap::new();
    // The orchestrator hears of a deleted pod before the coordinators miss it.
    for member in world.staying().filter(|member| !member.is_running() || !heard(member)) {
        let absence = match (member.pod, member.exit()) {
            _ if member.in_maintenance => Absence::Maintenance,
            _ if !member.host_is_ready() => Absence::HostNotReady,
            (None, _) => Absence::NoPod,
            _ if member.rejects_its_config() => Absence::BadConfig,
            (Some(pod), Some(exit))
                if exit.is_failure() && pod.status.restarts >= CRASH_LOOP && !member.is_running() =>
            {
                Absence::Crashing
            }
            _ if member.down_for() >= LONG_SILENCE => Absence::LongSilence,
            _ => Absence::Starting,
        };
        groups.entry(absence).or_default().push(member);
    }
    let wait = |(absence, members): (Absence, Vec<&Member>)| {
        let why = members[0].exit().map_or("", |exit| &exit.message);
        let (cause, help) = match absence {
            Absence::Maintenance => ("in maintenance".into(), None),
            Absence::HostNotReady => ("the host is not ready".into(), revive(world, &members)),
            Absence::NoPod => ("the pod is being recreated".into(), None),
            Absence::Crashing => (format!("it keeps stopping: {why}"), revive(world, &members)),
            Absence::BadConfig => {
                (format!("it can't start with its config: {why}"), Some("ebb apply -f FILE".into()))
            }
            Absence::LongSilence => ("it has been silent for a while".into(), revive(world, &members)),
            Absence::Starting => ("starting or not answering".into(), None),
        };
        let zones = list(members.iter().map(|member| member.zone()).collect::<BTreeSet<_>>());
        let wait =
            Wait::about(world, ids(members), |names| format!("{names} (zone {zones}) to be up: {cause}"))?;
        Some(Wait { shards: shards_missing(world, |id| wait.members.contains(id)), help, ..wait })
    };
    groups.into_iter().filter_map(wait).collect()
}
