//! The cluster spec: what a user asks for. This module checks that a spec makes sense on its own; whether it can
//! be met on the present hosts is the planner's question.

mod limits;
mod parse;
mod problem;
mod units;
mod window;

use std::collections::BTreeMap;

use self::problem::{Problem, problem};
use ebb_protocol::{LogLevel, MemberConfig};
pub use limits::Limits;
pub use parse::parse_manifests;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize, de::IgnoredAny as Ignored};
pub use units::Objective;
pub use units::{DrainRate, Period, Size};
pub use window::Window;

use crate::{Error, MOST_HOST_LABELS, Result, UNDO_ANNOTATION, validate_label, validate_name};

pub const API_VERSION: &str = "ebb/v1";
pub const MOST_MEMBERS: u32 = 10_000;
const MOST_SHARDS: u32 = 16_384;
const DEFAULT_ONCE_WINDOW: Period = Period(std::time::Duration::from_mins(30));
/// For labels and annotations together, as each volume keeps a copy. Kubernetes allows as much.
const MOST_METADATA_BYTES: usize = 256 << 10;

/// An Ebb cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Manifest {
    #[schemars(extend("const" = API_VERSION))]
    pub api_version: String,
    #[schemars(extend("const" = "Cluster"))]
    pub kind: String,
    pub metadata: ManifestMetadata,
    pub spec: ClusterSpec,
    /// As `kubectl get -o yaml` prints it.
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    status: Ignored,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ManifestMetadata {
    /// Letters and digits, with `-`, `_` or `.` between them.
    pub name: String,
    /// Allowed for the sake of Kubernetes tools. Clusters have no namespaces.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(extend("const" = "default"))]
    pub namespace: Option<String>,
    /// What `-l` selects clusters by.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// Kept for your own tools; Ebb does not read them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub annotations: BTreeMap<String, String>,
    /// This and the rest are as `kubectl get -o yaml` prints them.
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    uid: Ignored,
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    resource_version: Ignored,
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    generation: Ignored,
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    creation_timestamp: Ignored,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ClusterSpec {
    /// The number of storage processes.
    #[schemars(range(min = 3, max = MOST_MEMBERS))]
    pub members: u32,
    /// Members in each zone. Sums to `members`; 0 empties a zone. Default: even over the hosts' zones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zones: Option<BTreeMap<String, u32>>,
    /// Members run only on hosts that have all of these labels.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "default_if_empty")]
    pub host_selector: BTreeMap<String, String>,
    /// How many members are also coordinators.
    #[serde(default = "default_coordinators")]
    #[schemars(extend("enum" = [3, 5, 7, 9]))]
    pub coordinators: u32,
    /// Distinct zones that the coordinators must span. Default: one zone each.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(range(min = 3, max = 9))]
    pub coordinator_zones: Option<u32>,
    /// `auto`, the default, splits shards as data and members grow. A number stays as it is until it is raised.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "units::shards")]
    #[schemars(range(min = 1, max = MOST_SHARDS), extend("type" = ["integer", "string", "null"], "pattern" = "^auto$"))]
    pub shards: Option<u32>,
    /// Any request for fewer members is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_members: Option<u32>,
    /// Keeps the cluster at the size that `ebb plan` gives, within these bounds. It shrinks only in the `window`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub autoscale: Option<Autoscale>,
    /// With `zone`, a shrink must leave the room to rebuild a lost zone's copies. With `none` it need not.
    #[serde(default, skip_serializing_if = "Headroom::is_default")]
    pub headroom: Headroom,
    /// Any request to delete the cluster is refused, whether or not it would destroy the data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deletion_protection: bool,
    /// Whether clients must use TLS.
    #[serde(default, skip_serializing_if = "Tls::is_default")]
    pub tls: Tls,
    /// The most that a member may hold, whatever its disk has.
    #[serde(default = "default_volume_size", deserialize_with = "units::volume_size")]
    pub volume_size: Size,
    /// `auto`, or a cap on what each member copies in a second.
    #[serde(default, deserialize_with = "units::drain_rate")]
    pub drain_rate: DrainRate,
    /// The hours in which members are drained. Default: any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window: Option<Window>,
    /// A drain slows, and then holds, while clients' 99th percentile of latency is over this.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "units::max_p99")]
    pub max_p99: Option<Objective>,
    /// How long leavers are kept once they are drained, so that a cancel can still keep them.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "units::hold")]
    pub hold: Option<Period>,
    /// How long a member may stay dead before a new one takes its place.
    #[serde(default = "default_replace_after")]
    pub replace_after: Period,
    /// How long a token of `ONCE` is remembered, counting only time in which its shard serves. Default: 30m.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub once_window: Option<Period>,
    /// Backs the cluster up all the time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<crate::BackupSpec>,
    /// What every member must be running with.
    #[serde(default, deserialize_with = "default_if_empty")]
    pub config: Config,
}

/// In members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Autoscale {
    #[schemars(range(min = 3, max = MOST_MEMBERS))]
    pub min: u32,
    #[schemars(range(min = 3, max = MOST_MEMBERS))]
    pub max: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, default)]
pub struct Tls {
    /// With `required`, no port takes a plain login.
    pub clients: ClientTls,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ClientTls {
    #[default]
    Optional,
    Required,
}

/// The loss after which a cluster must still have room for all its copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Headroom {
    #[default]
    Zone,
    None,
}

impl Headroom {
    pub fn is_default(&self) -> bool {
        *self == Headroom::default()
    }
}

impl std::fmt::Display for Headroom {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl Tls {
    pub fn is_required(self) -> bool {
        self.clients == ClientTls::Required
    }

    fn is_default(&self) -> bool {
        *self == Tls::default()
    }
}

/// A member's configuration, with the spec's keys. Converts to and from [`MemberConfig`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields, default)]
pub struct Config {
    #[serde(deserialize_with = "units::log_level")]
    #[schemars(with = "String", extend("enum" = units::LOG_LEVELS))]
    pub log_level: LogLevel,
    /// Memory for cached table blocks.
    #[serde(deserialize_with = "units::cache_size")]
    pub cache_size: Size,
}

fn default_if_empty<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

fn default_coordinators() -> u32 {
    5
}

fn default_volume_size() -> Size {
    Size(1 << 40)
}

fn default_replace_after() -> Period {
    Period(std::time::Duration::from_secs(300))
}

impl From<MemberConfig> for Config {
    fn from(config: MemberConfig) -> Self {
        Config { log_level: config.log_level, cache_size: Size(config.cache_size) }
    }
}

impl From<Config> for MemberConfig {
    fn from(config: Config) -> Self {
        MemberConfig { log_level: config.log_level, cache_size: config.cache_size.0 }
    }
}

impl Default for Config {
    fn default() -> Self {
        MemberConfig::default().into()
    }
}

impl Manifest {
    pub fn new(name: impl Into<String>, spec: ClusterSpec) -> Self {
        let metadata = ManifestMetadata { name: name.into(), ..Default::default() };
        Manifest { api_version: API_VERSION.into(), kind: "Cluster".into(), metadata, spec, status: Ignored }
    }

    pub fn validate(&self) -> Result<()> {
        self.problem().map_or(Ok(()), |problem| Err(Error::invalid(problem.message)))
    }

    fn problem(&self) -> Option<Problem> {
        if !self.api_version.eq_ignore_ascii_case(API_VERSION) {
            return problem(
                "apiVersion",
                format!("apiVersion is {:?}; write {API_VERSION}", self.api_version),
            );
        }
        if !self.kind.eq_ignore_ascii_case("Cluster") {
            return problem("kind", format!("kind is {:?}; the only kind is Cluster", self.kind));
        }
        if let Some(namespace) = self.metadata.namespace.as_ref().filter(|name| *name != "default") {
            let message = format!("namespace is {namespace:?}, but clusters have none; leave it out");
            return problem("namespace", message);
        }
        let ManifestMetadata { labels, annotations, .. } = &self.metadata;
        if annotations.contains_key(UNDO_ANNOTATION) {
            let message = format!(
                "{UNDO_ANNOTATION} is a request, and no part of a file; use `kubectl annotate` or `ebb undo`"
            );
            return problem("annotations", message);
        }
        let bytes: usize = labels.iter().chain(annotations).map(|(key, value)| key.len() + value.len()).sum();
        if bytes > MOST_METADATA_BYTES {
            let most = Size(MOST_METADATA_BYTES as u64);
            let message =
                format!("labels and annotations take {bytes} bytes; keep them within {most} together");
            return problem(if annotations.is_empty() { "labels" } else { "annotations" }, message);
        }
        match validate_name("cluster", &self.metadata.name) {
            Ok(()) => self.spec.problem(),
            Err(error) => problem("name", error.message),
        }
    }
}

impl ClusterSpec {
    /// A spec with every optional key left out.
    pub fn new(members: u32) -> Self {
        ClusterSpec {
            members,
            zones: None,
            host_selector: BTreeMap::new(),
            coordinators: default_coordinators(),
            coordinator_zones: None,
            shards: None,
            min_members: None,
            autoscale: None,
            headroom: Headroom::Zone,
            volume_size: default_volume_size(),
            drain_rate: DrainRate::Auto,
            window: None,
            max_p99: None,
            hold: None,
            replace_after: default_replace_after(),
            once_window: None,
            backup: None,
            deletion_protection: false,
            tls: Tls::default(),
            config: Config::default(),
        }
    }

    pub fn once_window(&self) -> Period {
        self.once_window.unwrap_or(DEFAULT_ONCE_WINDOW)
    }

    pub fn selects(&self, host: &crate::Host) -> bool {
        self.host_selector.iter().all(|(key, value)| host.metadata.labels.get(key) == Some(value))
    }

    pub fn limits(&self) -> Limits {
        Limits { hold: self.hold, window: self.window.clone(), max_p99: self.max_p99 }
    }

    /// Keeps the keys of `present` that guard data, which only a spec that says so may weaken.
    pub fn keep_guards_of(&mut self, present: &ClusterSpec) {
        self.deletion_protection |= present.deletion_protection;
        self.tls = present.tls;
        self.backup.clone_from(&present.backup);
        if present.once_window().0 > self.once_window().0 {
            self.once_window = present.once_window;
        }
    }

    /// The number of distinct zones that the coordinators must span.
    pub fn required_coordinator_zones(&self) -> u32 {
        self.coordinator_zones.unwrap_or(self.coordinators)
    }

    pub fn validate(&self) -> Result<()> {
        self.problem().map_or(Ok(()), |problem| Err(Error::invalid(problem.message)))
    }

    fn problem(&self) -> Option<Problem> {
        let ClusterSpec { members, coordinators, .. } = *self;
        let spread = self.required_coordinator_zones();
        if members > MOST_MEMBERS {
            problem("members", format!("members is {members}; a cluster can have at most {MOST_MEMBERS}"))
        } else if !matches!(coordinators, 3 | 5 | 7 | 9) {
            problem("coordinators", format!("coordinators is {coordinators}; use 3, 5, 7 or 9"))
        } else if !(3..=coordinators).contains(&spread) {
            let message =
                format!("coordinatorZones is {spread}; use 3 or more, up to coordinators ({coordinators})");
            problem("coordinatorZones", message)
        } else if let Some(shards) = self.shards.filter(|shards| !(1..=MOST_SHARDS).contains(shards)) {
            problem("shards", format!("shards is {shards}; use 1 to {MOST_SHARDS}, or auto"))
        } else if self.once_window().0.as_secs() == 0 {
            problem("onceWindow", format!("onceWindow is {}; give at least 1s", self.once_window()))
        } else if let Some((key, message)) = self.backup.as_ref().and_then(|it| it.problem()) {
            problem(key, message)
        } else if let Some(error) =
            self.host_selector.iter().find_map(|(key, value)| validate_label(key, value).err())
        {
            problem("hostSelector", format!("hostSelector: {error}"))
        } else if self.host_selector.len() > MOST_HOST_LABELS {
            problem(
                "hostSelector",
                format!("hostSelector has more labels than the {MOST_HOST_LABELS} that a host can"),
            )
        } else if self.volume_size.0 == 0 {
            problem("volumeSize", "volumeSize is 0; give a member's capacity, such as 256GiB".into())
        } else {
            self.zones_problem().or_else(|| self.limits().problem()).or_else(|| self.autoscale_problem())
        }
    }

    fn autoscale_problem(&self) -> Option<Problem> {
        let (Autoscale { min, max }, least) =
            (self.autoscale?, self.min_members.unwrap_or(0).max(self.coordinators));
        let message = if min < 3 {
            format!("autoscale.min is {min}; a cluster needs 3 members or more")
        } else if max > MOST_MEMBERS {
            format!("autoscale.max is {max}; a cluster can have at most {MOST_MEMBERS}")
        } else if max < min {
            format!("autoscale.max is {max}, which is under its min of {min}")
        } else if max < least {
            format!("autoscale.max is {max}, but coordinators or minMembers need {least} members")
        } else {
            return None;
        };
        problem("autoscale", message)
    }

    fn zones_problem(&self) -> Option<Problem> {
        let zones = self.zones.as_ref()?;
        if let Some(error) = zones.keys().find_map(|zone| validate_name("zone", zone).err()) {
            return problem("zones", error.message);
        }
        let (sum, members) = (zones.values().map(|&count| u64::from(count)).sum::<u64>(), self.members);
        if sum == u64::from(members) {
            return None;
        }
        problem("zones", format!("zones add up to {sum}, but members is {members}; make them equal"))
    }
}

/// The JSON Schema of a spec file, for editors.
pub fn json_schema() -> serde_json::Value {
    schemars::schema_for!(Manifest).to_value()
}
