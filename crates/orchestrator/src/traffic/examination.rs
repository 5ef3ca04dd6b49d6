//! Watches a cluster for a few seconds, for `ebb diagnose` and the web page.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ebb_api::{Diagnosis, MemberLoad, Result, Symptoms, TagLoad, member_name};
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::traffic::Grouping;
use tokio::time::sleep;

use crate::lookup;
use crate::service::Service;

/// Long enough for members to time their links, and to miss a gateway that has just frozen.
const WATCHED_FOR: Duration = Duration::from_secs(4);
/// The clients' figures cover 10 s, and requests that waited for a member are answered some seconds after its start.
const RESTART_SHOWS_FOR: Duration = Duration::from_secs(15);
const TAGS_KEPT: usize = 5;
/// However many pages are open, a cluster is examined for them only one time after another, with this rest for each
/// of its members.
const REST_PER_MEMBER: Duration = Duration::from_millis(10);
/// Anything older says nothing about now.
const SHOWN_FOR: Duration = Duration::from_secs(30);

/// For the web page, by cluster.
#[derive(Default)]
pub struct Examinations(Mutex<BTreeMap<String, Latest>>);

#[derive(Default)]
struct Latest {
    is_running: bool,
    result: Option<(Instant, Arc<Diagnosis>)>,
}

impl Examinations {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Latest>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Service {
    /// Hash tags are parts of keys, which not every caller may see.
    pub async fn diagnose(&self, cluster: &str, names_tags: bool) -> Result<Diagnosis> {
        lookup::running_cluster(&self.feed.read().objects, cluster)?;
        let (mut members, mut tags) = tokio::join!(self.member_loads(cluster), self.tag_loads(cluster));
        let status = self.prompt_status(cluster).await?;
        tags.iter_mut().for_each(|tag| drop(tag.name.take_if(|_| !names_tags)));
        let rows = BTreeMap::from_iter(status.members.iter().map(|row| (&row.name, row)));
        members.retain_mut(|load| {
            rows.get(&load.name)
                .map(|row| (load.host, load.zone) = (row.host.clone(), row.zone.clone()))
                .is_some()
        });
        let disks = {
            let hosts = &self.feed.read().objects.hosts;
            let disk = |host: &String| {
                Some((host.clone(), hosts.get(host).filter(|it| it.ready)?.disk.as_ref()?.space))
            };
            status.members.iter().filter_map(|member| disk(&member.host)).collect()
        };
        let (restarted, gateways) = (self.restarted_members(cluster), self.history.loads(cluster));
        let symptoms = Symptoms { status, members, restarted, gateways, tags, disks };
        Ok(Diagnosis { findings: ebb_monitor::diagnose(&symptoms), symptoms })
    }

    /// Returns at once, and begins the next examination if one is due.
    pub fn last_diagnosis(self: &Arc<Self>, cluster: &str) -> Option<Arc<Diagnosis>> {
        let mut all = self.examinations.lock();
        all.retain(|_, latest| {
            latest.result.take_if(|(at, _)| at.elapsed() > SHOWN_FOR);
            latest.is_running || latest.result.is_some()
        });
        let latest = all.entry(cluster.into()).or_default();
        let has_rested = |(at, it): &(Instant, Arc<Diagnosis>)| {
            at.elapsed() >= REST_PER_MEMBER * it.symptoms.members.len() as u32
        };
        if latest.result.as_ref().is_none_or(has_rested) && !std::mem::replace(&mut latest.is_running, true) {
            let (service, cluster) = (self.clone(), cluster.to_owned());
            tokio::spawn(async move {
                let result =
                    service.diagnose(&cluster, false).await.ok().map(|it| (Instant::now(), Arc::new(it)));
                service.examinations.lock().insert(cluster, Latest { is_running: false, result });
            });
        }
        latest.result.as_ref().map(|(_, diagnosis)| diagnosis.clone())
    }

    fn restarted_members(&self, cluster: &str) -> Vec<String> {
        let lately = self.feed.now() - RESTART_SHOWS_FOR;
        let objects = &self.feed.read().objects;
        let pods = BTreeMap::from_iter(objects.pods_of(cluster));
        let has_started = |id: &_| pods.get(id).is_some_and(|pod| pod.status.started_at > Some(lately));
        let older = objects.volumes_of(cluster).filter(|(_, it)| it.metadata.creation_timestamp < lately);
        older.map(|(id, _)| id).filter(has_started).map(|id| member_name(cluster, id)).collect()
    }

    async fn member_loads(&self, cluster: &str) -> Vec<MemberLoad> {
        let earlier = self.collector.members(cluster).await;
        sleep(WATCHED_FOR).await;
        let (later, overload) = (self.collector.members(cluster).await, self.history.overload(cluster));
        let name = |member| member_name(cluster, member);
        let loads = later.iter().filter_map(|(id, later)| {
            let earlier = earlier.get(id).filter(|it| it.boot == later.boot)?;
            let seconds = (later.at - earlier.at).as_secs_f64();
            let load = ebb_monitor::rates::of_member([&earlier.value, &later.value], seconds, name);
            let overloaded = overload.by_reads.contains(id) || overload.by_writes.contains(id);
            Some(MemberLoad { name: name(*id), overloaded, ..load })
        });
        loads.collect()
    }

    /// Gateways of the release before count only by key, which still finds a hot one.
    async fn tag_loads(&self, cluster: &str) -> Vec<TagLoad> {
        let by = if Features::of_process().has(Feature::TopByTag) { Grouping::Tag } else { Grouping::Key };
        let rows = self.top(cluster, by).await.map(|it| it.rows).unwrap_or_default();
        let load = |row: ebb_api::TopRow| TagLoad {
            name: Some(row.name),
            member: row.member,
            requests_per_second: row.requests_per_second,
            share: row.share,
        };
        rows.into_iter().take(TAGS_KEPT).map(load).collect()
    }
}
