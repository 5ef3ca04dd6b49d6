//! Slow disks and links, which members put on for themselves as the partitions' file tells them.

use std::time::Duration;

use anyhow::Result;
use ebb_api::Period;
use ebb_net::cuts::Drag;

use super::partition;
use super::target::Selection;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "slowdown", required = true, multiple = true)]
pub struct Slowdown {
    /// Add this to each sync of the log, such as 50ms
    #[arg(long, value_name = "TIME")]
    pub disk: Option<Period>,
    /// Hold each packet to or from another member back for this long
    #[arg(long, value_name = "TIME")]
    pub link: Option<Period>,
    /// Hold this share of those packets back for 200 ms, as TCP does after a loss
    #[arg(long, value_name = "PERCENT", value_parser = percentage)]
    pub loss: Option<f64>,
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|percent| (0.0..=100.0).contains(percent)).ok_or("write a number from 0 to 100")
}

/// Replaces any earlier slowdown of these members.
pub(super) fn slow_down(selection: &Selection, slowdown: &Slowdown) -> Result<String> {
    let members = selection.members()?;
    let [disk, link] = [slowdown.disk, slowdown.link].map(|time| time.map_or(Duration::ZERO, |time| time.0));
    let drag = Drag { disk, link, loss_percent: slowdown.loss.unwrap_or(0.0) };
    for launch in members.iter().map(|member| &member.launch) {
        partition::edit(selection.installation, launch.cluster, |cuts| {
            cuts.drags.insert(launch.member, drag);
        })?;
    }
    let slowed = ebb_api::words::count(members.len(), "member");
    Ok(format!("slowed {slowed}; it takes effect within a second, and lasts until `ebb chaos heal`"))
}
