//! Schemes that give the orchestrator or an agent a wrong picture, and the checks that nothing acts on it.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_agent::{Action, Core, Found};
use ebb_api::{Change, Command, Place, Reply, Request, Touched};
use ebb_orchestrator::Entry;
use ebb_protocol::launch::Directory;
use ebb_protocol::{MemberId, Time};
use tracing::info;

use super::{Fault, Reach};
use crate::environment::{HostId, Side, Site, millis};
use crate::scenario::{CLUSTER, Plot};
use crate::verdict::require;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlScheme {
    /// A member is replaced while its agent is cut off, so the agent hears of the tombstone long after the proof.
    LateDeletion,
    /// The agent is paused just after it is allowed to delete the folder.
    PausedDeletion,
    /// A zone freezes between the last proof and the deletion of the folder.
    ZoneDropsInDeletion,
    /// The store is lost while a shrink is paused.
    LostPause,
    /// The store is put back to just before a shrink was paused, and the operator reaches it before any agent does.
    StoreFromBeforePause,
    /// The store is lost during the creation, once every volume has a label and before any says that the cluster ran.
    LostCreation,
    /// The store is put back, and takes a request before any host can show it the later spec.
    RequestOnOldStore,
    /// The store is lost, and one host is slow to rejoin.
    SlowRebuild,
    /// The store is put back to when a cluster that has been destroyed since had the name.
    EarlierNamesake,
    /// The store is swapped for one with an unrelated cluster of the same name, which a person then destroys.
    StrangeNamesake,
    /// A host's disk, and perhaps its memory, is copied to another machine, which starts beside it.
    ClonedMachine,
    /// Both hosts of a zone are retired, before the operator can move anything from one to the other.
    RetiredZone,
}

pub enum ControlStep {
    ReplaceStore { with: Vec<Vec<Entry>>, unreachable_for: Duration },
    CutAgents(Duration),
    Scale(u32),
    DestroyNamesake,
    Twin(Box<Twin>),
}

/// The agent on a copy of a machine. Its pods are only names, since they must never run.
pub struct Twin {
    member: MemberId,
    core: Core,
    place: Place,
    running: BTreeSet<String>,
    is_cut_until: Time,
    until: Time,
}

/// What people were told, whatever the store remembers.
#[derive(Default)]
pub struct Control {
    /// A pause was accepted, and then whether every label has had it.
    pause: Option<bool>,
    /// The size last asked for, and the length of the store that has the request.
    size: Option<(u32, usize)>,
    namesakes_store: Vec<Vec<Entry>>,
    loses_creation: bool,
    directories_stay_whole_until: Time,
}

impl World {
    /// Before the cluster is created.
    pub fn prepare_namesake(&mut self) {
        let Plot::Storm { faults, .. } = &self.scenario.plot else { return };
        let [earlier, strange] = [ControlScheme::EarlierNamesake, ControlScheme::StrangeNamesake]
            .map(|scheme| faults.contains(&Fault::Control(scheme)));
        self.nemesis.control.loses_creation = faults.contains(&Fault::Control(ControlScheme::LostCreation));
        if !earlier && !strange {
            return;
        }
        let without = self.orchestrator.store.clone();
        assert!(self.apply(self.scenario.spec.clone()) && self.delete_cluster(false));
        self.nemesis.control.namesakes_store = self.orchestrator.store.clone();
        if earlier {
            assert!(self.delete_cluster(true));
        } else {
            // One that had never run would give way by itself.
            for entry in self.nemesis.control.namesakes_store.iter_mut().flatten() {
                if let Entry::Change(change) = entry
                    && let Change::Cluster(_, Some(cluster)) = &mut **change
                {
                    cluster.state.initialised = true;
                }
            }
            (self.orchestrator.core, self.orchestrator.store) = (None, without);
            self.orchestrator.start(&mut self.env);
            Vec::from_iter(self.hosts.keys().copied()).into_iter().for_each(|host| self.run_agent(host));
        }
    }

    fn delete_cluster(&mut self, destroy: bool) -> bool {
        self.command(Command::DeleteCluster {
            cluster: CLUSTER.into(),
            destroy_data: destroy.then(|| CLUSTER.into()),
        })
    }

    pub fn freeze_a_zone(&mut self) {
        let Some(member) = self.env.pick(self.members.keys().copied()) else { return };
        let length = self.env.between(millis(500), millis(5000));
        info!("freezes the zone of member {member} for {length:.3?}");
        self.expect_repair_within(length);
        self.within(Reach::Zone, member).into_iter().for_each(|it| self.pause(it, length));
    }

    pub(super) fn begin_control_scheme(&mut self, scheme: ControlScheme, member: MemberId) {
        let (host, now) = (self.env.hosts[&member], self.env.now);
        let Some(size) = self.orchestrator.snapshot().map(|snapshot| snapshot.cluster.spec.members) else {
            return;
        };
        self.expect_repair_within(millis(12_000));
        match scheme {
            ControlScheme::LateDeletion => {
                self.replace(member);
                self.cut(Side::Only(Site::Agent(host)), Side::Only(Site::Orchestrator), millis(12_000));
            }
            ControlScheme::PausedDeletion => {
                self.replace(member);
                self.host(host).pause_in_deletion = Some(self.env.between(millis(1000), millis(8000)));
            }
            ControlScheme::ZoneDropsInDeletion => {
                self.replace(member);
                self.host(host).drops_zone_in_deletion = true;
            }
            ControlScheme::ClonedMachine => self.clone_machine(member),
            ControlScheme::RetiredZone => self.retire_zone(host),
            ControlScheme::LostCreation => {}
            // The rest replace the store, which happens once in a run.
            _ if self.checks.history.acknowledged == 0 => {}
            _ if std::mem::replace(&mut self.nemesis.losses.store_was_hit, true) => {}
            ControlScheme::LostPause => {
                self.command(Command::Pause { cluster: CLUSTER.into(), paused: true });
                self.scale(size - 1);
                self.replace_store_soon(Vec::new(), Duration::ZERO);
            }
            ControlScheme::StoreFromBeforePause => {
                self.scale(size - 1);
                let with = self.orchestrator.store.clone();
                self.command(Command::Pause { cluster: CLUSTER.into(), paused: true });
                self.env.after(millis(300), Event::Control(ControlStep::CutAgents(millis(8000))));
                let step = ControlStep::ReplaceStore { with, unreachable_for: Duration::ZERO };
                self.env.after(millis(300), Event::Control(step));
            }
            ControlScheme::RequestOnOldStore => {
                self.replace_store_soon(self.orchestrator.store.clone(), millis(9000));
                self.scale(size + 2);
                self.scale(size + 3);
                self.env.after(millis(8000), Event::Control(ControlStep::Scale(size + 1)));
            }
            ControlScheme::SlowRebuild => {
                self.cut(Side::Only(Site::Agent(host)), Side::Only(Site::Orchestrator), millis(4000));
                self.nemesis.control.directories_stay_whole_until = now + millis(4000);
                self.replace_store_soon(Vec::new(), Duration::ZERO);
            }
            ControlScheme::EarlierNamesake | ControlScheme::StrangeNamesake => {
                self.replace_store_soon(self.nemesis.control.namesakes_store.clone(), Duration::ZERO);
                if scheme == ControlScheme::StrangeNamesake {
                    self.env.after(millis(8000), Event::Control(ControlStep::DestroyNamesake));
                }
            }
        }
    }

    fn replace_store_soon(&mut self, with: Vec<Vec<Entry>>, unreachable_for: Duration) {
        let delay = self.env.between(millis(100), millis(1000));
        self.env.after(delay, Event::Control(ControlStep::ReplaceStore { with, unreachable_for }));
    }

    pub fn take_control_step(&mut self, step: ControlStep) {
        match step {
            ControlStep::ReplaceStore { with, unreachable_for } => {
                info!("FAULT the store is replaced by one of {} transactions", with.len());
                self.stop_orchestrator(millis(100));
                (self.orchestrator.store, self.nemesis.control.size) = (with, None);
                if !unreachable_for.is_zero() {
                    self.cut(Side::Only(Site::Orchestrator), Side::Everyone, unreachable_for);
                }
            }
            ControlStep::CutAgents(length) => {
                for host in Vec::from_iter(self.hosts.keys().copied()) {
                    self.cut(Side::Only(Site::Agent(host)), Side::Only(Site::Orchestrator), length);
                }
            }
            ControlStep::Scale(members) => drop(self.scale(members)),
            ControlStep::DestroyNamesake => {
                assert!(self.delete_cluster(true), "the hosts have rejoined by now")
            }
            ControlStep::Twin(twin) => self.run_twin(twin),
        }
    }

    fn retire_zone(&mut self, host: HostId) {
        let zone = Vec::from_iter(self.hosts.keys().copied().filter(|other| other.zone == host.zone));
        if zone.iter().all(|host| !self.hosts[host].is_destroyed) {
            self.story.retired_in.insert(host.zone);
            for host in [host].into_iter().chain(zone.into_iter().filter(|other| *other != host)) {
                self.command(Command::Retire { hosts: vec![host.to_string()], undo: false });
            }
        }
    }

    fn clone_machine(&mut self, member: MemberId) {
        let (host, now, has_memory) = (self.env.hosts[&member], self.env.now, self.env.chance(0.3));
        if self.env.chance(0.5) {
            self.cut(Side::Only(Site::Agent(host)), Side::Only(Site::Orchestrator), millis(8000));
        }
        let place = Place { ip: [127, 0, 0, 2].into(), fingerprint: "a copy".into(), ..host.place() };
        let copy = |found: Found| Found { is_running: found.is_running && has_memory, ..found };
        let found = Vec::from_iter(self.pods_on_disk(host).into_iter().map(copy));
        let running =
            found.iter().filter(|it| it.is_running).map(|it| it.pod.metadata.name.clone()).collect();
        let (core, _) = Core::resume(host.to_string(), place.clone(), found, Default::default());
        let (is_cut_until, until) = (now + self.env.between(millis(1), millis(3000)), now + millis(8000));
        self.run_twin(Box::new(Twin { member, core, place, running, is_cut_until, until }));
    }

    fn run_twin(&mut self, mut twin: Box<Twin>) {
        let host = self.env.hosts[&twin.member];
        // A host that holds nothing, or is forgotten, may go to any machine.
        let is_free = self.checks.retired.contains(&twin.member) || self.hosts[&host].is_destroyed;
        if self.env.now > twin.until || is_free || !self.members.contains_key(&twin.member) {
            return;
        }
        let join = Request::Join(self.join_from(host, twin.place.clone()));
        let reply = (self.env.now >= twin.is_cut_until).then(|| self.call_orchestrator(join));
        let actions = match (&reply, self.orchestrator.objects()) {
            (Some(Ok(Reply::Contested { must_stop: true, .. })), _) => twin.core.stand_down(),
            (Some(Ok(_)), Some(objects)) => {
                twin.core.sync(objects, &Touched { everything: true, ..Touched::default() })
            }
            _ => twin.core.resume_pods(),
        };
        for action in actions {
            let starts = matches!(action, Action::Start(_) | Action::Resume(_));
            require!(Invariant, !starts, "a copy of host {host} starts a pod: {action:?}");
            if let Action::Stop(pod) = action {
                twin.running.remove(&pod.metadata.name);
            }
        }
        if let (Some(Ok(_)), Some(objects)) = (reply, self.orchestrator.objects()) {
            require!(Invariant, twin.running.is_empty(), "a copy of host {host} runs on: {:?}", twin.running);
            let is_shown = objects.hosts[&host.to_string()].contest.is_some();
            require!(Invariant, is_shown, "nothing shows that host {host} is contested");
        }
        self.env.after(millis(500), Event::Control(ControlStep::Twin(twin)));
    }

    /// After the orchestrator has accepted a person's command. A draft gives way to requests that the store has missed.
    pub fn note_command(&mut self, command: &Command, is_draft: bool) {
        let Some(snapshot) = self.orchestrator.snapshot() else { return };
        let control = &mut self.nemesis.control;
        match command {
            Command::Pause { paused: true, .. } if is_draft => {}
            Command::Pause { paused, .. } => control.pause = paused.then_some(control.pause == Some(true)),
            Command::Apply { .. } | Command::Scale { .. } if is_draft => control.size = None,
            Command::Apply { .. } | Command::Scale { .. } => {
                control.size = Some((snapshot.cluster.spec.members, self.orchestrator.store.len()));
            }
            Command::Cancel { .. } | Command::DeleteCluster { .. } => control.size = None,
            Command::Retire { hosts, undo: false } => {
                let zone = &snapshot.hosts[&hosts[0]].zone;
                let has_host = snapshot.hosts.values().any(|host| host.zone == *zone && !host.is_leaving());
                let is_needed = snapshot.cluster.layout.zones.contains_key(zone);
                require!(ZoneSpread, has_host || !is_needed, "every host of zone {zone} is retiring");
            }
            _ => {}
        }
    }

    /// When the orchestrator starts on a store that may have been cut short.
    pub fn note_store(&mut self) {
        self.nemesis.control.size.take_if(|(_, length)| *length > self.orchestrator.store.len());
    }

    pub fn note_labels(&mut self) {
        let mut present = self.members.values().filter(|member| !self.hosts[&member.host].is_destroyed);
        let is_everywhere = present.all(|member| member.label.cluster.requests.paused);
        self.nemesis.control.pause.iter_mut().for_each(|is_saved| *is_saved |= is_everywhere);
        let is_labelled = self.members.len() == self.scenario.spec.members as usize;
        if is_labelled && std::mem::take(&mut self.nemesis.control.loses_creation) {
            let step = ControlStep::ReplaceStore { with: Vec::new(), unreachable_for: Duration::ZERO };
            self.env.after(Duration::ZERO, Event::Control(step));
        }
    }

    /// After a host has joined.
    pub fn check_that_the_request_stands(&self) {
        let stored = self.orchestrator.objects().and_then(|objects| objects.clusters.get(CLUSTER));
        if let Some(((asked, _), cluster)) = self.nemesis.control.size.zip(stored) {
            let members = cluster.spec.members;
            require!(
                Convergence,
                members == asked,
                "a label made it {members} members, where {asked} were asked for"
            );
        }
    }

    pub fn check_that_nobody_holds(&self, member: MemberId) {
        let is_held = self.nemesis.control.pause == Some(true);
        require!(DestroyedOnlyOnProof, !is_held, "member {member} is destroyed during a pause");
    }

    /// A sole voter that restarts goes by this list, so a store that knows less must not shorten it.
    pub fn check_directory(&self, before: &Directory, after: &Directory) {
        let dropped = before.members.keys().filter(|member| !after.members.contains_key(member));
        let mut dropped = dropped.filter(|member| !self.checks.retired.contains(member));
        let is_watched = self.env.now < self.nemesis.control.directories_stay_whole_until;
        require!(Invariant, !is_watched || dropped.next().is_none(), "a directory omits a live member");
    }
}
