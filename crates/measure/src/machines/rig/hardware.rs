//! The rig's machines. Each is a network namespace on one bridge, and a host also has a disk and a share of memory.
//!
//! A disk is an ext4 on a loop device, whose image is in memory. So only its cap limits it, and members see that they
//! share no disk. All of this is made inside the enclosure, and is never undone by hand.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rustix::fs::{major, minor};

use super::enclosure;
use super::processors::Processors;
use crate::machines::command::output_of;
use crate::memory_cap::Cap;

/// The enclosure's own address, where the orchestrator and the driver listen.
pub const CONTROL_IP: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 1);
/// Holds the disks' images, and every home.
pub const ROOT: &str = "/run";
const ZONES: [char; 5] = ['a', 'b', 'c', 'd', 'e'];
/// An image takes only the memory that is in use.
const DISK_BYTES: u64 = 256 << 30;
/// Page cache included. It is far under a large shard's size, as a real machine's is under its data's.
const MEMORY_BYTES: u64 = 1 << 30;
/// A link's queue holds this much of its traffic.
const QUEUE_MILLISECONDS: u64 = 20;
/// The largest packet that the kernel hands over in one piece must fit in a burst.
const LEAST_BURST_BYTES: u64 = 128 << 10;

pub struct Hardware {
    pub hosts: Vec<Host>,
    blkio: PathBuf,
    memory: Cap,
    processors: Processors,
}

#[derive(Clone)]
pub struct Host {
    /// Also that of its namespace, and of its port on the bridge.
    pub name: String,
    pub zone: char,
    /// Its disk's, as MAJOR:MINOR.
    pub device: String,
    pub processors: Processors,
}

impl Hardware {
    /// Nothing is capped yet but memory. `space` is what all disks may take together.
    pub async fn build(enclosure: &str, hosts: u32, space: u64) -> Result<Hardware> {
        let blkio = enclosure::cgroup("blkio", enclosure)?;
        let memory = Cap::under(&enclosure::cgroup("memory", enclosure)?, MEMORY_BYTES)?;
        // Each disk has a limit of its own in this one group, which every process inherits.
        fs::write(blkio.join("cgroup.procs"), std::process::id().to_string())?;
        run_all([
            format!("mount -t tmpfs -o size={space},mode=755 tmpfs {ROOT}"),
            // Members keep their high-water marks there, which would outlast the run.
            "mount -t tmpfs -o X-mount.mkdir=0700,mode=700 tmpfs /dev/shm/ebb-0".into(),
            "ip link set lo up".into(),
            // A bridge with no address of its own would change it whenever a lower one joins.
            "ip link add lan address 02:00:00:00:00:01 up type bridge".into(),
            format!("ip address add {CONTROL_IP}/16 dev lan"),
        ])
        .await?;
        let processors = Processors::of_rig(enclosure, hosts)?;
        let hosts = try_join_all((0..hosts).map(|number| Host::build(number, &processors))).await?;
        Ok(Hardware { hosts, blkio, memory, processors })
    }

    /// Starts a program on a host, within its memory and its processors.
    pub fn start(&self, host: &Host, program: &Path, line: &str) -> Result<()> {
        let pid = start(&host.name, program, line)?;
        self.memory.hold(&host.name, pid)?;
        host.processors.hold(pid)
    }

    /// In bytes a second.
    pub async fn cap(&self, link_rate: u64, disk_rate: u64) -> Result<()> {
        self.processors.come_first()?;
        try_join_all(self.hosts.iter().map(|host| cap_link(&host.name, link_rate))).await?;
        self.hosts.iter().try_for_each(|host| self.cap_disk(host, disk_rate))
    }

    /// Memory's too, so that the last check is quick.
    pub async fn lift_caps(&self) -> Result<()> {
        try_join_all(self.hosts.iter().map(|host| change_queues(&host.name, "pfifo"))).await?;
        self.memory.lift()?;
        self.processors.take_turns(self.hosts.len() as u32)?;
        self.hosts.iter().try_for_each(|host| host.processors.lift().and(self.cap_disk(host, 0)))
    }

    /// A rate of 0 is no cap.
    pub fn cap_disk(&self, host: &Host, rate: u64) -> Result<()> {
        for way in ["read", "write"] {
            let file = self.blkio.join(format!("blkio.throttle.{way}_bps_device"));
            fs::write(file, format!("{} {rate}", host.device)).context("cannot cap a disk")?;
        }
        Ok(())
    }
}

impl Host {
    async fn build(number: u32, all: &Processors) -> Result<Host> {
        let zone = ZONES[number as usize % ZONES.len()];
        let name = format!("{zone}-{}", number as usize / ZONES.len() + 1);
        connect(&name, Ipv4Addr::new(10, 9, 1, number as u8 + 1)).await?;
        let (image, disk) = (format!("{ROOT}/{name}.img"), format!("{ROOT}/{name}"));
        File::create(&image)?.set_len(DISK_BYTES)?;
        run_all([
            // A new image reads as zeros, so nothing needs clearing.
            format!("mkfs.ext4 -q -m0 -T largefile -J size=32 -E lazy_journal_init {image}"),
            format!("mount -o loop,discard,noinit_itable,X-mount.mkdir {image} {disk}"),
        ])
        .await?;
        let device = fs::metadata(&disk)?.dev();
        Ok(Host {
            processors: all.of_host(&name)?,
            name,
            zone,
            device: format!("{}:{}", major(device), minor(device)),
        })
    }

    pub fn home(&self) -> String {
        format!("{ROOT}/{}/home", self.name)
    }
}

/// Starts a program on a new machine that has no disk and no caps.
pub async fn start_client(number: u32, program: &Path, line: &str) -> Result<()> {
    let name = format!("client-{}", number + 1);
    connect(&name, Ipv4Addr::new(10, 9, 2, number as u8 + 1)).await?;
    start(&name, program, line).map(drop)
}

/// Each way, in bytes a second.
pub async fn cap_link(machine: &str, rate: u64) -> Result<()> {
    let burst = LEAST_BURST_BYTES.max(rate / 1000);
    change_queues(machine, &format!("tbf rate {rate}bps burst {burst} latency {QUEUE_MILLISECONDS}ms")).await
}

async fn change_queues(machine: &str, discipline: &str) -> Result<()> {
    run_all([
        format!("tc qdisc replace dev {machine} root {discipline}"),
        format!("tc -n {machine} qdisc replace dev own root {discipline}"),
    ])
    .await
}

async fn connect(machine: &str, address: Ipv4Addr) -> Result<()> {
    run_all([
        format!("ip netns add {machine}"),
        format!("ip link add name {machine} master lan up type veth peer name own netns {machine}"),
        format!("ip -n {machine} address add {address}/16 dev own"),
        format!("ip -n {machine} link set own up"),
        format!("ip -n {machine} link set lo up"),
    ])
    .await
}

/// Returns its id. It gets a session of its own, as it would on a machine of its own.
fn start(machine: &str, program: impl AsRef<OsStr>, line: &str) -> Result<u32> {
    let log = File::create(format!("{ROOT}/{machine}.log"))?;
    let mut command = Command::new("setsid");
    command.args(["nsenter", &format!("--net=/run/netns/{machine}")]).arg(program).args(line.split(' '));
    Ok(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?.id())
}

async fn run_all(lines: impl IntoIterator<Item = String>) -> Result<()> {
    for line in lines {
        let (program, line) = line.split_once(' ').expect("each has arguments");
        output_of(program, line).await?;
    }
    Ok(())
}
