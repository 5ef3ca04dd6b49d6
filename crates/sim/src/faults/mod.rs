//! What goes wrong, and when. Each fault is aimed near one member, at a random time or at a delicate moment.

mod clocks;
mod control;
mod disks;
mod gateways;
mod requests;
mod schemes;
mod slowness;
mod splits;
mod voters;

use std::time::Duration;

use ebb_api::Request;
use ebb_protocol::{MemberId, ShardId, Time};
use jiff::SignedDuration;
use rand::Rng;
use rand::seq::IndexedRandom;
use tracing::info;

pub use self::control::{ControlScheme, ControlStep};
pub use self::disks::DiskFault;
pub use self::gateways::GatewayFault;
pub use self::requests::UserRequest;
pub use self::schemes::{Scheme, Sequel};
pub use self::slowness::Slowness;
pub use self::splits::SplitFault;
use crate::environment::{HostId, Partition, Random, Side, Site, millis};
use crate::member::End;
use crate::scenario::Plot;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash(Reach),
    PowerLoss(Reach),
    Pause(Reach),
    Partition(Reach),
    HangDisk,
    Slow(Slowness),
    BreakSession,
    LateOrders(Reach),
    ClockJump,
    /// These two are drawn only where keys expire.
    TimeOfDay(Reach),
    RunawayClock,
    ConfigDrift,
    CrashOperator,
    PauseOperator,
    /// From the database, or with its agent from the orchestrator, which then starts a second operator.
    CutOperator,
    StaleView,
    /// The operator's next call to delete volumes is held up until its ticket has lapsed.
    LateDestruction,
    CrashOrchestrator,
    Gateway(GatewayFault),
    Split(SplitFault),
    Disk(DiskFault),
    Scheme(Scheme),
    Control(ControlScheme),
    Request(UserRequest),
}

/// Who is hit along with the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Member,
    /// The replicas of one of its shards.
    Shard,
    Zone,
    Everything,
}

impl Fault {
    /// With how often each is drawn.
    const ALL: &[(Fault, u32)] = &[
        (Fault::Crash(Reach::Member), 6),
        (Fault::Crash(Reach::Shard), 2),
        (Fault::Crash(Reach::Everything), 1),
        (Fault::PowerLoss(Reach::Member), 3),
        (Fault::PowerLoss(Reach::Shard), 2),
        (Fault::PowerLoss(Reach::Zone), 2),
        (Fault::PowerLoss(Reach::Everything), 2),
        (Fault::Pause(Reach::Member), 4),
        (Fault::Pause(Reach::Zone), 1),
        (Fault::Partition(Reach::Member), 4),
        (Fault::Partition(Reach::Shard), 3),
        (Fault::Partition(Reach::Zone), 2),
        (Fault::HangDisk, 2),
        (Fault::Slow(Slowness::Disk), 3),
        (Fault::Slow(Slowness::Link), 2),
        (Fault::BreakSession, 2),
        (Fault::LateOrders(Reach::Member), 2),
        (Fault::LateOrders(Reach::Shard), 1),
        (Fault::ClockJump, 2),
        (Fault::ConfigDrift, 1),
        (Fault::CrashOperator, 2),
        (Fault::PauseOperator, 1),
        (Fault::CutOperator, 2),
        (Fault::StaleView, 1),
        (Fault::LateDestruction, 1),
        (Fault::CrashOrchestrator, 1),
        (Fault::Gateway(GatewayFault::Restart), 1),
        (Fault::Gateway(GatewayFault::Impatience), 1),
        (Fault::Gateway(GatewayFault::LateLinks), 3),
        (Fault::Gateway(GatewayFault::StuckWrite), 1),
        (Fault::Gateway(GatewayFault::Crowd), 1),
        (Fault::Gateway(GatewayFault::Flapping), 2),
        (Fault::Gateway(GatewayFault::NoRoom), 2),
        (Fault::Split(SplitFault::Requested), 3),
        (Fault::Split(SplitFault::Sudden), 4),
        (Fault::Split(SplitFault::Unheard), 2),
        (Fault::Split(SplitFault::InDrain), 2),
        (Fault::Disk(DiskFault::Old), 5),
        (Fault::Disk(DiskFault::Copied), 2),
        (Fault::Disk(DiskFault::Empty), 3),
        (Fault::Disk(DiskFault::TwoZonesEmpty), 1),
        (Fault::Disk(DiskFault::DamagedTree), 2),
        (Fault::Disk(DiskFault::DamagedEverywhere), 2),
        (Fault::Disk(DiskFault::ReadErrors), 2),
        (Fault::Disk(DiskFault::DamagedLog), 1),
        (Fault::Disk(DiskFault::FailedSync), 3),
        (Fault::Disk(DiskFault::HostDestroyed), 1),
        (Fault::Disk(DiskFault::OldStore), 1),
        (Fault::Disk(DiskFault::LostStore), 1),
        (Fault::Scheme(Scheme::OldWitness), 1),
        (Fault::Scheme(Scheme::TwoOldWitnesses), 1),
        (Fault::Scheme(Scheme::CopiedWitnesses), 1),
        (Fault::Scheme(Scheme::OldAndEmptyWitnesses), 1),
        (Fault::Scheme(Scheme::DeposedPrimary), 1),
        (Fault::Scheme(Scheme::LateMap), 1),
        (Fault::Scheme(Scheme::SupersededEpoch), 2),
        (Fault::Scheme(Scheme::ForgetfulVoter), 1),
        (Fault::Scheme(Scheme::OldVoterBesideLostLogs), 1),
        (Fault::Scheme(Scheme::OldVoterBesideOldSeed), 1),
        (Fault::Scheme(Scheme::SeedBesideLostVoters), 1),
        (Fault::Scheme(Scheme::BadRollout), 1),
        (Fault::Scheme(Scheme::Amnesia), 1),
        (Fault::Scheme(Scheme::FailedReplicaSyncs), 1),
        (Fault::Scheme(Scheme::FailedVoterSyncs), 1),
        (Fault::Scheme(Scheme::DamagedVoters), 1),
        (Fault::Scheme(Scheme::OldSoleWitness), 1),
        (Fault::Scheme(Scheme::SeedWithRebuiltDirectory), 1),
        (Fault::Scheme(Scheme::LateBootstrap), 1),
        (Fault::Scheme(Scheme::NeedlessRecovery), 1),
        (Fault::Control(ControlScheme::LateDeletion), 1),
        (Fault::Control(ControlScheme::PausedDeletion), 1),
        (Fault::Control(ControlScheme::ZoneDropsInDeletion), 1),
        (Fault::Control(ControlScheme::LostPause), 1),
        (Fault::Control(ControlScheme::RequestOnOldStore), 1),
        (Fault::Control(ControlScheme::ClonedMachine), 1),
        (Fault::Control(ControlScheme::RetiredZone), 1),
        (Fault::Request(UserRequest::Scale), 6),
        (Fault::Request(UserRequest::Zones), 1),
        (Fault::Request(UserRequest::Coordinators), 1),
        (Fault::Request(UserRequest::Replace), 3),
        (Fault::Request(UserRequest::Retire), 2),
        (Fault::Request(UserRequest::Cancel), 2),
        (Fault::Request(UserRequest::Pause), 1),
        (Fault::Request(UserRequest::Maintenance), 1),
        (Fault::Request(UserRequest::Config), 2),
        (Fault::Request(UserRequest::DeletePods), 3),
    ];

    pub fn draw(random: &mut Random) -> Fault {
        Fault::ALL.choose_weighted(random, |(_, weight)| *weight).expect("the weights are sound").0
    }
}

/// Where a fault can lie in wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    WriteAcknowledged,
    EpochPrepared,
    CopyArrived,
    CoordinatorWrites,
    MapChanged,
    VotersChanged,
    StageRecorded,
}

impl Moment {
    const ALL: [Moment; 7] = [
        Moment::WriteAcknowledged,
        Moment::EpochPrepared,
        Moment::CopyArrived,
        Moment::CoordinatorWrites,
        Moment::MapChanged,
        Moment::VotersChanged,
        Moment::StageRecorded,
    ];
}

#[derive(Clone, Copy, Debug)]
pub enum Repair {
    SwitchOn(HostId),
    Resume(MemberId),
    Heal(Partition),
    ResumeOperator(u64),
    RefreshView,
    StartOrchestrator,
}

#[derive(Default)]
pub struct Nemesis {
    pub clocks: clocks::Clocks,
    pub count: u32,
    /// When the last fault so far will have been repaired.
    pub repaired_at: Time,
    pub losses: disks::Losses,
    pub control: control::Control,
    pub crippled: Option<MemberId>,
    ambushes: Vec<(Moment, Fault)>,
    delays_destruction: bool,
}

impl World {
    pub fn next_fault(&mut self) {
        let Plot::Storm { faults, mean_gap, .. } = &self.scenario.plot else { return };
        if !self.story.is_stormy() {
            return;
        }
        let (fault, gap) =
            (*self.env.pick(faults).expect("a storm has faults"), self.env.up_to(2 * *mean_gap));
        self.env.after(gap, Event::NextFault);
        self.take_backups();
        if self.env.chance(0.4) {
            self.nemesis.ambushes.extend(self.env.pick(Moment::ALL).map(|moment| (moment, fault)));
        } else if let Some(member) = self.choose_victim() {
            self.strike(fault, member);
        }
    }

    fn choose_victim(&mut self) -> Option<MemberId> {
        let shard = ShardId(self.env.random.random_range(0..self.checks.sharding.count() as u16));
        let preferred = match self.env.random.random_range(0..5) {
            0 => self.would_serve(shard),
            1 => self.replicas_of(shard),
            2 => self.checks.voters.iter().copied().collect(),
            3 => self.find_leader(Site::Orchestrator, 0).map(|((leader, _), _)| leader).into_iter().collect(),
            _ => Vec::new(),
        };
        self.env.pick(preferred).or_else(|| self.env.pick(self.members.keys().copied()))
    }

    /// Springs a fault that lies in wait for this moment.
    pub fn notice(&mut self, moment: Moment, member: MemberId) {
        let Some(place) = self.nemesis.ambushes.iter().position(|(awaited, _)| *awaited == moment) else {
            return;
        };
        let (_, fault) = self.nemesis.ambushes.remove(place);
        let victim = if self.env.chance(0.6) { member } else { self.choose_victim().unwrap_or(member) };
        let delay = if self.env.chance(0.5) { Duration::ZERO } else { self.env.latency() * 2 };
        self.env.after(delay, Event::Strike(fault, victim));
    }

    pub fn delays_destruction(&mut self, request: &Request) -> bool {
        matches!(request, Request::Destroy { .. }) && std::mem::take(&mut self.nemesis.delays_destruction)
    }

    pub fn strike(&mut self, fault: Fault, member: MemberId) {
        if !self.story.is_stormy() || !self.members.contains_key(&member) {
            return;
        }
        let length = self.env.between(millis(20), millis(8000));
        let length = if self.env.chance(0.03) { length + millis(20_000) } else { length };
        // It takes seconds to be noticed.
        let length = if matches!(fault, Fault::Slow(_)) { 2 * length + millis(5000) } else { length };
        info!("FAULT {fault:?} near member {member}, for {length:.3?}");
        self.nemesis.count += 1;
        self.expect_repair_within(length);
        match fault {
            Fault::Crash(Reach::Everything) => self.stop_everything(End::Killed, length),
            Fault::PowerLoss(Reach::Everything) => self.stop_everything(End::PowerLost, length),
            Fault::Crash(reach) => {
                for member in self.within(reach, member) {
                    let restart_after = self.env.up_to(length);
                    self.crash_member(member, restart_after);
                }
            }
            Fault::PowerLoss(reach) => {
                let hosts = self.within(reach, member).into_iter().map(|member| self.env.hosts[&member]);
                Vec::from_iter(hosts)
                    .into_iter()
                    .for_each(|host| self.stop_host(host, End::PowerLost, length));
            }
            Fault::Pause(reach) => {
                self.within(reach, member).into_iter().for_each(|it| self.pause(it, length))
            }
            Fault::Partition(reach) => self.partition(reach, member, length),
            Fault::HangDisk => {
                self.members.get_mut(&member).expect("it exists").disk_hangs_until = self.env.now + length
            }
            Fault::Slow(slowness) => self.slow_down(slowness, member, length),
            Fault::BreakSession => self.break_session(member),
            Fault::LateOrders(reach) => {
                self.within(reach, member).into_iter().for_each(|it| self.hold_orders(it, length))
            }
            Fault::Scheme(scheme) => self.begin_scheme(scheme),
            Fault::Control(scheme) => self.begin_control_scheme(scheme, member),
            Fault::ClockJump => self.jump_a_clock(member),
            Fault::TimeOfDay(reach) => self.set_time_of_day(reach, member),
            Fault::RunawayClock => self.let_a_clock_run_away(member),
            Fault::ConfigDrift => {
                let config = ebb_protocol::MemberConfig { cache_size: 12_345_678, ..Default::default() };
                self.members.get_mut(&member).expect("it exists").drift = Some(config);
                self.crash_member(member, millis(10));
            }
            Fault::LateDestruction => self.nemesis.delays_destruction = true,
            Fault::CrashOrchestrator => self.stop_orchestrator(length),
            Fault::CrashOperator | Fault::PauseOperator | Fault::CutOperator | Fault::StaleView => {
                self.strike_operator(fault, length);
            }
            Fault::Gateway(fault) => self.strike_gateway(fault, member, length),
            Fault::Split(fault) => self.strike_split(fault, member),
            Fault::Disk(fault) => self.strike_disk(fault, member, length),
            Fault::Request(request) => self.make_request(request, member),
        }
    }

    pub fn expect_repair_within(&mut self, length: Duration) {
        self.nemesis.repaired_at = self.nemesis.repaired_at.max(self.env.now + length);
    }

    fn within(&mut self, reach: Reach, member: MemberId) -> Vec<MemberId> {
        let zone = self.env.hosts[&member].zone;
        match reach {
            Reach::Member => vec![member],
            Reach::Shard => {
                let shards = self.checks.records.iter().filter(|record| record.names(member));
                let shard = self.env.pick(shards.map(|record| record.id));
                shard.map_or(vec![member], |shard| self.replicas_of(shard))
            }
            Reach::Zone => {
                self.members.keys().copied().filter(|id| self.env.hosts[id].zone == zone).collect()
            }
            Reach::Everything => self.members.keys().copied().collect(),
        }
    }

    fn stop_host(&mut self, host: HostId, end: End, longest: Duration) {
        self.switch_off(host, end);
        let length = self.env.up_to(longest);
        self.env.after(length, Event::Repair(Repair::SwitchOn(host)));
    }

    fn stop_orchestrator(&mut self, length: Duration) {
        self.orchestrator.core = None;
        self.env.after(length, Event::Repair(Repair::StartOrchestrator));
    }

    pub fn stop_everything(&mut self, end: End, longest: Duration) {
        let length = self.env.up_to(longest);
        self.stop_orchestrator(length);
        Vec::from_iter(self.hosts.keys().copied())
            .into_iter()
            .for_each(|host| self.stop_host(host, end, longest));
    }

    fn pause(&mut self, member: MemberId, length: Duration) {
        let now = self.env.now;
        if let Some(process) = self.process(member) {
            process.paused.get_or_insert((now, Vec::new()));
            self.env.after(length, Event::Repair(Repair::Resume(member)));
        }
    }

    fn partition(&mut self, reach: Reach, member: MemberId, length: Duration) {
        let only = |member| Side::Only(Site::Member(member));
        let (one, other) = match reach {
            Reach::Shard => {
                let peers = self.within(reach, member).into_iter().chain(self.checks.voters.iter().copied());
                (only(member), only(self.env.pick(peers).unwrap_or(member)))
            }
            Reach::Zone => (Side::Zone(self.env.hosts[&member].zone), Side::Everyone),
            _ => (only(member), Side::Everyone),
        };
        self.cut(one, other, length);
    }

    /// Both ways, or either one.
    fn cut(&mut self, one: Side, other: Side, length: Duration) {
        let (ways, holds) = (self.env.random.random_range(0..4), self.env.chance(0.5));
        for (way, (from, to)) in [(one, other), (other, one)].into_iter().enumerate() {
            if way != ways {
                let cut = Partition { from, to, holds };
                info!("{cut:?}");
                self.env.cut(cut);
                self.env.after(length, Event::Repair(Repair::Heal(cut)));
            }
        }
    }

    fn jump_a_clock(&mut self, member: MemberId) {
        let jump = self.env.between(millis(100), millis(600_000));
        let error =
            SignedDuration::try_from(jump).expect("it is short") * if self.env.chance(0.5) { 1 } else { -1 };
        match self.env.random.random_range(0..5) {
            0 => self.operators.values_mut().for_each(|operator| operator.clock_error = error),
            1 => self.orchestrator.clock_error = error,
            2 => self.orchestrator.clock.jump(jump),
            _ => self.process(member).into_iter().for_each(|process| process.clock.jump(jump)),
        }
    }

    fn strike_operator(&mut self, fault: Fault, length: Duration) {
        let Some((&id, operator)) = self.env.pick(&mut self.operators) else { return };
        let host = operator.host;
        match fault {
            Fault::PauseOperator => {
                operator.paused.get_or_insert_default();
                self.env.after(length, Event::Repair(Repair::ResumeOperator(id)));
            }
            Fault::StaleView => {
                operator.stale_until = self.env.now + length;
                self.env.after(length, Event::Repair(Repair::RefreshView));
            }
            Fault::CutOperator if self.env.chance(0.3) => {
                self.cut(Side::Only(Site::Operator(host)), Side::Database, length);
            }
            Fault::CutOperator => {
                self.cut(Side::Host(host), Side::Only(Site::Orchestrator), length);
                self.delete_operator_pod();
            }
            _ => self.crash_operator(host, "crashes"),
        }
    }

    pub fn repair(&mut self, repair: Repair) {
        info!("{repair:?}");
        match repair {
            Repair::SwitchOn(host) => self.switch_on(host),
            Repair::Resume(member) => {
                let clock_stood_still = self.env.chance(0.3);
                self.checks.history.has_clock_stood_still |= clock_stood_still;
                self.resume_member(member, clock_stood_still);
            }
            Repair::Heal(cut) => self.env.heal(cut),
            Repair::ResumeOperator(id) => self.resume_operator(id),
            Repair::RefreshView => self.show_operators(),
            Repair::StartOrchestrator => {
                self.note_store();
                self.orchestrator.start(&mut self.env);
                self.show_operators();
            }
        }
    }
}
