//! The rig's flags, and the sizes and caps that follow from them.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum, value_parser};
use ebb_api::{Period, Size};
use serde::Serialize;

use super::slowdown::{Loss, Victim};

const MB: u64 = 1_000_000;
/// The share of an Ethernet frame of 1,514 bytes that TCP can fill.
const PAYLOAD: f64 = 1448.0 / 1514.0;
/// What a machine's file system and its member's log take.
const BYTES_BESIDE_THE_DATA: u64 = 150 * MB;

#[derive(Clone, Copy, ValueEnum)]
enum Preset {
    /// Links of 1 Gbit/s, and disks of 1,000 MB/s
    Links,
    /// Links of 10 Gbit/s, and disks of 250 MB/s
    Disks,
    /// 20 small members, with links of 8 MB/s and no large shard
    LightLinks,
    /// The same, with disks of 12 MB/s instead
    LightDisks,
}

#[derive(Args)]
pub struct Options {
    /// What limits the shrink
    preset: Preset,
    /// Members before, each on a machine of its own, in 5 zones [default: 10, or 20 if light]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(10..=200))]
    members: Option<u32>,
    /// Members after [default: three fifths]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(5..))]
    to: Option<u32>,
    /// [default: 64, or 256 if light]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    shards: Option<u32>,
    /// Spread over all shards, before replication [default: 1GB, or 16MB with --quick]
    #[arg(long, value_name = "SIZE")]
    data: Option<Size>,
    /// How many shards are made large [default: 1, or 0 if light]
    #[arg(long, value_name = "N")]
    large_shards: Option<u32>,
    /// What each of those gets besides [default: 2.9GB, or 16MB with --quick]
    #[arg(long, value_name = "SIZE")]
    large_size: Option<Size>,
    /// Of the data that the load leaves alone. Smaller values take longer to write, to check and to compare [default: 1KiB, or 16KiB if light]
    #[arg(long, value_name = "SIZE")]
    value_size: Option<Size>,
    /// Retire this many hosts of the first large shard, since Ebb would choose emptier ones [default: 2, or as many as leave]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..=3))]
    retire: Option<u32>,
    /// What each link carries in a second, each way [default: the preset's]
    #[arg(long, value_name = "SIZE")]
    link: Option<Size>,
    /// What each disk reads in a second, and also what it writes [default: the preset's]
    #[arg(long, value_name = "SIZE")]
    disk: Option<Size>,
    /// What the link of the first retired host carries instead
    #[arg(long, value_name = "SIZE")]
    pub(super) slow_leaver: Option<Size>,
    /// Slow these machines once 30% of the bytes have moved
    #[arg(long, value_name = "WHO", value_delimiter = ',')]
    pub(super) slow: Vec<Victim>,
    /// What they lose [default: the link or the disk, whichever limits the shrink]
    #[arg(long, value_name = "WHAT", requires = "slow")]
    pub(super) lose: Option<Loss>,
    /// At that moment, also run this shell command, which must succeed. It gets $EBB, $EBB_HOME, and hosts' names in $SLOWED and $LEAVERS
    #[arg(long, value_name = "COMMAND")]
    pub(super) meanwhile: Option<String>,
    /// Writes a second. A fifth as many reads are added [default: 5000, or 1500 and 500 if light, or 300 with --quick]
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// How many addresses the load comes from [default: 3, or 5 if light]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=50))]
    clients: Option<u32>,
    /// Delete every pod at half the bytes
    #[arg(long)]
    pub(super) deletion: bool,
    /// Then time `ebb compare`, under the same caps and load
    #[arg(long)]
    pub(super) compare: bool,
    /// More keys for the spec, such as 'drainRate: 100MB'
    #[arg(long, default_value = "", value_name = "YAML")]
    pub(super) spec: String,
    /// The most memory that the disks may take together
    #[arg(long, default_value = "24GB", value_name = "SIZE")]
    pub(super) space: Size,
    /// Give up on any one wait after this long
    #[arg(long, default_value = "10m", value_name = "TIME")]
    pub(super) timeout: Period,
    /// Keep every process's log in this folder, and every sample in its record.json
    #[arg(long, value_name = "DIR")]
    pub(super) out: Option<PathBuf>,
    /// The name of the enclosure that this process is in
    #[arg(long, hide = true)]
    pub inside: Option<String>,
}

/// The flags that have no one default. Rates are bytes a second.
#[derive(Clone, Copy, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Shape {
    pub members: u32,
    pub to: u32,
    pub retired: u32,
    pub shards: u32,
    pub data_bytes: u64,
    pub large_shards: u32,
    pub large_bytes: u64,
    pub value_bytes: u64,
    pub link_rate: u64,
    pub disk_rate: u64,
    pub clients: u32,
    pub writes_per_second: u64,
    pub before: Duration,
}

impl Options {
    pub fn name(&self) -> String {
        format!("rig {}", self.preset.to_possible_value().expect("none is skipped").get_name())
    }

    pub(super) fn shape(&self, quick: bool) -> Result<Shape> {
        let sized = |full: u64, small: u64| if quick { small } else { full };
        let bytes = |given: Option<Size>, default| given.map_or(default, |Size(bytes)| bytes);
        let is_light = matches!(self.preset, Preset::LightLinks | Preset::LightDisks);
        let weighed = |full: u32, light: u32| if is_light { light } else { full };
        let members = self.members.unwrap_or(weighed(10, 20));
        let (to, large_shards) =
            (self.to.unwrap_or(members * 3 / 5), self.large_shards.unwrap_or(weighed(1, 0)));
        ensure!(to < members, "--to must be under --members, which is {members}");
        let (link_rate, disk_rate) = match self.preset {
            Preset::Links => (125 * MB, 1000 * MB),
            Preset::Disks => (1250 * MB, 250 * MB),
            Preset::LightLinks => (8 * MB, 100 * MB),
            Preset::LightDisks => (100 * MB, 12 * MB),
        };
        let writes_per_second = match self.preset {
            Preset::Links | Preset::Disks => 5000,
            Preset::LightLinks => 1500,
            // Each sync writes whole blocks, so more would fill a slowed disk with no copies at all.
            Preset::LightDisks => 500,
        };
        let shape = Shape {
            members,
            to,
            retired: self.retire.unwrap_or(if large_shards > 0 { (members - to).min(2) } else { 0 }),
            shards: self.shards.unwrap_or(weighed(64, 256)),
            data_bytes: bytes(self.data, sized(1000, 16) * MB),
            large_shards,
            large_bytes: bytes(self.large_size, sized(2900, 16) * MB),
            value_bytes: bytes(self.value_size, weighed(1 << 10, 16 << 10).into()),
            link_rate: bytes(self.link, link_rate),
            disk_rate: bytes(self.disk, disk_rate),
            clients: self.clients.unwrap_or(weighed(3, 5)),
            writes_per_second: self.rate.unwrap_or(sized(writes_per_second, 300)),
            before: Duration::from_secs(sized(weighed(10, 5).into(), 2)),
        };
        ensure!(shape.retired <= members - to, "--retire can't be more than the {} that leave", members - to);
        ensure!(shape.retired > 0 || self.slow_leaver.is_none(), "--slow-leaver needs --retire 1 or more");
        ensure!(shape.large_shards <= shape.shards, "--large-shards can't be more than --shards");
        let slowest = shape.link_rate.min(shape.disk_rate).min(bytes(self.slow_leaver, MB));
        ensure!(slowest >= MB, "links and disks need at least 1MB a second");
        let needed = shape.bytes_needed() / 1e9;
        ensure!(needed <= self.space.0 as f64 / 1e9, "this needs about {needed:.1} GB; raise --space");
        Ok(shape)
    }
}

impl Shape {
    /// The most that a machine can take in.
    pub fn copy_rate(&self) -> f64 {
        (self.link_rate as f64 * PAYLOAD).min(self.disk_rate as f64)
    }

    pub fn scarcest(&self) -> Loss {
        if self.link_rate <= self.disk_rate { Loss::Link } else { Loss::Disk }
    }

    /// Leavers keep their replicas until the end, so each one that moves is there twice.
    fn bytes_needed(&self) -> f64 {
        let moved = 3.0 * f64::from(self.members - self.to) / f64::from(self.members);
        let large = f64::from(self.large_shards) * self.large_bytes as f64;
        (3.0 + moved) * self.data_bytes as f64
            + (3.0 + moved.max(self.retired.into())) * large
            + f64::from(self.members) * BYTES_BESIDE_THE_DATA as f64
    }
}
