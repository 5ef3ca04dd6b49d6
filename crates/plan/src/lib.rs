//! Every decision about a cluster, as pure functions of what the orchestrator stores (a
//! [`Snapshot`](ebb_api::Snapshot)), what the coordinators answered, if they did (an
//! [`Observation`](ebb_protocol::admin::Observation)), and the time.
//!
//! - The orchestrator judges requests with [`apply`], [`scale`], [`replace`], [`cancel`] and [`check_hosts`],
//!   and reports with [`status_with`].
//! - The operator does what [`missing_pods`] and [`next_step`] say.
//!
//! Both go through the same choice of leavers, joiners and coordinators, so a dry run shows what will happen.
//!
//! A step follows from the present state alone, so any number of crashes leads to the same end. A request is
//! accepted whole or refused whole (`admission`). `membership` then picks who leaves and joins, `coordinators` who
//! votes, `removal` each leaver's next stage, and `rollout` who restarts. `step` puts those in order, and
//! `judgement` says what is still missing.

mod admission;
mod advice;
mod autoscale;
mod balance;
mod blockers;
mod canary;
mod capacity;
mod comparisons;
pub mod coordinators;
mod departures;
mod disks;
mod draft;
mod drain;
mod forgets;
mod freeing;
pub mod gate;
mod gateways;
mod guards;
mod headroom;
mod hindsight;
mod history;
mod hosts;
mod judgement;
mod limits;
mod load;
mod maintenance;
mod membership;
mod names;
mod outage;
mod pods;
mod preview;
mod quorum;
mod recall;
pub mod removal;
mod renewal;
mod rests;
mod rollout;
mod shards;
mod status;
mod step;
mod surplus;
mod target;
mod throttle;
mod wait;
mod waits;
mod whole_sets;
mod witnesses;
mod world;
mod zones;

pub use admission::{
    apply, check_hosts, check_room, go_back, rebalance, reconcile_origin, replace, scale, undo,
};
pub use advice::advise;
pub use autoscale::{AUTOSCALER, Resizing, SAVE_INTERVAL, autoscale};
pub use capacity::has_outsized_shards;
pub use comparisons::{awaited_choices, choices_against};
pub use departures::{Intent, missing_departures, record_departures};
pub use draft::{Orders, Step};
pub use freeing::hosts_to_free;
pub use guards::{check_keeps_scale, follow_autoscale, is_scaled_alike, scaled_away_after};
pub use hindsight::Hindsight;
pub use history::{history_rows, undoing};
pub use hosts::{HostNeeds, clusters_in_maintenance};
pub use limits::held_leavers;
pub use load::{add_demands, check_load, is_serving};
pub use maintenance::check_maintenance;
pub use names::name_members;
pub use pods::{directory, missing_pods};
pub use preview::{placement_question, refine_preview};
pub use renewal::record_renewed;
pub use status::{shard_counts, status, status_with};
pub use step::{next_step, record_verified, request_note, urgent_policy};
pub use throttle::{Steering, steer};
pub use world::data_bytes;
