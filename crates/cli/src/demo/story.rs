//! What the demo does, step by step, and what it sees on the way.

use std::time::{Duration, Instant};

use anyhow::Result;
use ebb_api::{Action, Command, Drain, DrainRate, ErrorKind, Resize, Retirement, Scale, Selection, Status};
use ebb_chaos::Fault;
use jiff::Timestamp;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Report;
use super::costs::CostMeter;
use super::evidence::{Deletion, Evidence, NAME, Sample, State, SwitchOff};
use super::options::Options;
use crate::lab::load::Load;
use crate::lab::{Lab, PATIENCE, leader, timed};
use crate::output::{Progress, note};
use crate::view::units::{bytes, seconds};

const WINDOW: Duration = Duration::from_secs(5);
const AFTER: Duration = Duration::from_secs(1);

struct Story<'a> {
    lab: &'a Lab,
    options: &'a Options,
    load: Load,
    started: Instant,
}

pub async fn tell(lab: &Lab, options: &Options) -> Result<Report> {
    note(&format!("Creating {} members in 5 zones, under {}", options.members, lab.home.root().display()));
    let (_, create_seconds) = timed(lab.create(NAME, options.spec())).await?;

    note(&format!("Writing {} of {} B values", bytes(options.data.0), options.value_size));
    let load = lab.load(NAME, options.workload()).await?;
    let ((), preload_seconds) = timed(load.preload(Some(Progress::new()))).await?;
    let refusal = ask_the_impossible(lab, options.members).await?;

    note(&format!("Starting {} writes and {} reads a second", options.rate, options.read_rate()));
    load.start("warm-up");
    let story = Story { lab, options, load, started: Instant::now() };
    sleep(options.warm_up.0).await;
    story.load.begin_phase("before");
    let meter = CostMeter::start(lab.home.root().into());
    sleep(options.before.0).await;
    let costs_before = meter.finish().await;
    let before = State::of(lab).await?;

    let meter = CostMeter::start(lab.home.root().into());
    let (requested_at, requested_by_the_clock) = (story.now(), Timestamp::now());
    let (samples, deletion, zone_lost_at) = story.shrink(&before).await?;
    let shrink_seconds = story.now() - requested_at;
    let folders = before.volumes.iter().filter(|volume| volume.path.exists());
    let folders: Vec<_> = folders.map(|volume| &volume.name).collect();
    story.load.begin_phase("after");
    note(&format!("Converged on {} members after {}", options.to(), seconds(shrink_seconds)));
    let costs = [costs_before, meter.finish().await];
    sleep(AFTER).await;
    let after = State::of(lab).await?;
    let folders_left =
        folders.iter().filter(|name| after.volumes.iter().all(|kept| kept.name != ***name)).count();
    let switch_off = story.switch_off_freed_hosts(&before, &after).await?;

    note("Reading back every acknowledged write");
    let load = story.load.finish(Some(Progress::new())).await?;
    let ledger = lab.client.ledger(NAME).await?;
    let evidence = Evidence {
        create_seconds,
        preload_seconds,
        before,
        after,
        refusal,
        requested_at,
        requested_by_the_clock,
        shrink_seconds,
        costs,
        samples,
        deletion,
        zone_lost_at,
        switch_off,
        ledger,
        folders_left,
        load,
    };
    Ok(Report::new(options, evidence))
}

/// Asks for 5 coordinators in distinct zones, with members in only 4.
async fn ask_the_impossible(lab: &Lab, members: u32) -> Result<Option<String>> {
    let zones = [("a", members - 3), ("b", 1), ("c", 1), ("d", 1), ("e", 0)];
    let zones = Some(zones.into_iter().map(|(zone, count)| (zone.into(), count)).collect());
    let scale = Scale { members, zones, coordinator_zones: Some(5), ..Scale::default() };
    let before = lab.client.clusters().await?;
    let answer = lab.request(Command::Scale { cluster: NAME.into(), scale }).await;
    let unchanged = lab.client.clusters().await? == before;
    Ok(answer.err().filter(|error| error.kind == ErrorKind::Refused && unchanged).map(|error| error.message))
}

impl Story<'_> {
    fn now(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    async fn shrink(&self, before: &State) -> Result<(Vec<Sample>, Option<Deletion>, Option<f64>)> {
        let (latest, progress) = watch::channel(Sample::default());
        let follow = async move {
            self.request_shrink(&before.status).await?;
            let mut samples = Vec::new();
            let observe = |status: &Status| {
                if status.database_up {
                    let sample = self.sample(status);
                    latest.send_replace(sample.clone());
                    samples.push(sample);
                }
            };
            let last = self.lab.converge(NAME, observe).await?;
            samples.push(self.sample(&last));
            Ok(samples)
        };
        let disturb = async {
            let zone_lost_at = self.lose_zone(before, progress.clone()).await?;
            Ok::<_, anyhow::Error>((self.delete_pods(before, progress).await?, zone_lost_at))
        };
        tokio::select! {
            biased;
            never = self.count_windows() => match never {},
            both = async { tokio::try_join!(follow, disturb) } => {
                both.map(|(samples, (deletion, zone_lost_at))| (samples, deletion, zone_lost_at))
            }
        }
    }

    async fn count_windows(&self) -> std::convert::Infallible {
        loop {
            self.load.begin_phase("shrink");
            sleep(WINDOW).await;
        }
    }

    /// A shrink spares coordinators if it can, but takes its leavers from retiring hosts first.
    async fn request_shrink(&self, status: &Status) -> Result<()> {
        let leader = leader(status)?;
        note(&format!(
            "Shrinking to {} members, and retiring host {}, where {} leads the coordinators",
            self.options.to(),
            leader.host,
            leader.name
        ));
        if let DrainRate::PerSecond(cap) = self.options.drain_rate() {
            note(&format!("Each member may copy {}/s (--drain-rate auto lifts the cap)", bytes(cap.0)));
        }
        let retire = Some(Retirement::Hosts(vec![leader.host.clone()]));
        let action = Action::Scale(Resize { members: Some(self.options.to()), retire, ..Resize::default() });
        self.lab.request(Command::Each { clusters: Selection::Named(vec![NAME.into()]), action }).await?;
        Ok(())
    }

    async fn switch_off_freed_hosts(&self, before: &State, after: &State) -> Result<SwitchOff> {
        let hosts = |state: &State| {
            std::collections::BTreeSet::from_iter(state.volumes.iter().map(|it| it.host.clone()))
        };
        let hosts = Vec::from_iter(&hosts(before) - &hosts(after));
        self.load.begin_phase("switch-off");
        let before = self.load.progress().counts;
        self.lab.request(Command::Retire { hosts: hosts.clone(), undo: false }).await?;
        // Running out of time is a plain failure here, not the exit code of `wait`.
        crate::wait::safe_to_stop(&self.lab.client, &hosts, Some(PATIENCE))
            .await
            .map_err(|it| anyhow::anyhow!("{it:#}"))?;
        note(&format!("Switching off the hosts that are now safe to stop: {}", hosts.join(" ")));
        self.lab.inject(Fault::Down, &Vec::from_iter(hosts.iter().map(String::as_str))).await?;
        sleep(AFTER).await;
        Ok(SwitchOff { hosts, before, after: self.load.progress().counts })
    }

    fn sample(&self, status: &Status) -> Sample {
        let voters = status.members.iter().filter(|member| status.coordinators.contains(&member.name));
        let zones: std::collections::BTreeSet<_> = voters.map(|member| &member.zone).collect();
        let Drain { bytes_moved, bytes_left, bytes_to_read_back, pace_percent, .. } = status.drain;
        let coordinators = status.coordinators.clone();
        Sample {
            at: self.now(),
            bytes_moved,
            bytes_left,
            bytes_to_read_back,
            pace_percent,
            coordinators,
            coordinator_zones: zones.len(),
        }
    }

    async fn lose_zone(&self, before: &State, progress: watch::Receiver<Sample>) -> Result<Option<f64>> {
        let Some(zone) = &self.options.lose_zone else { return Ok(None) };
        if reach(progress, 0.25).await.is_none() {
            return Ok(None);
        }
        note(&format!("Losing zone {zone}"));
        let at = self.now();
        self.lab.inject(Fault::Down, &[zone]).await?;
        self.lab.write_to_every_shard(NAME, &before.shards).await?;
        note(&format!(
            "Every shard takes writes without it after {}; bringing it back",
            seconds(self.now() - at)
        ));
        self.lab.inject(Fault::Revive, &[zone]).await?;
        Ok(Some(at))
    }

    async fn delete_pods(
        &self,
        before: &State,
        progress: watch::Receiver<Sample>,
    ) -> Result<Option<Deletion>> {
        if self.options.no_deletion {
            return Ok(None);
        }
        let Some(sample) = reach(progress, 0.5).await else { return Ok(None) };
        let (moved, left) = (bytes(sample.bytes_moved), bytes(sample.bytes_left));
        note(&format!("Deleting every pod and the operator, with {moved} moved and {left} to go"));
        let (at, by_the_clock) = (self.now(), Timestamp::now());
        self.lab.delete_every_pod(true).await?;
        let ledger = self.lab.client.ledger(NAME).await?;
        self.lab.write_to_every_shard(NAME, &before.shards).await?;
        let writable_seconds = self.now() - at;
        note(&format!(
            "Every shard takes writes again after {}, on new addresses",
            seconds(writable_seconds)
        ));
        let starts =
            self.lab.client.objects().await?.pods.into_values().filter_map(|pod| pod.status.started_at);
        let last_pod_started_seconds =
            starts.max().map_or(0.0, |last| last.duration_since(by_the_clock).as_secs_f64());
        Ok(Some(Deletion { at, sample, ledger, writable_seconds, last_pod_started_seconds }))
    }
}

/// Waits until this share of the bytes has moved. `None` if the shrink ends without that being seen.
async fn reach(mut progress: watch::Receiver<Sample>, share: f64) -> Option<Sample> {
    let reached = |sample: &Sample| {
        sample.bytes_left > 0
            && sample.bytes_moved as f64 >= share * (sample.bytes_moved + sample.bytes_left) as f64
    };
    progress.wait_for(reached).await.ok().map(|sample| sample.clone())
}
