//! Specs, the orchestrator's objects, and the client that reaches them.
//!
//! - People write a [`Manifest`], send a [`Command`], and read a [`Status`] or a [`Preview`].
//! - An agent sends a [`Join`], follows a [`Watch`] of its host, and sends [`Report`]s.
//! - The operator takes the [`Lease`], plans from a [`Snapshot`], and sends a [`Batch`] of [`Write`]s.

mod access;
mod advice;
mod agent_report;
mod backup;
mod client;
mod command;
mod controller;
mod conversion;
mod diagnosis;
mod error;
mod fleet;
mod home;
mod identity;
mod judgement;
mod local_gateway;
mod metrics;
mod names;
mod object;
mod objects;
mod query;
mod record;
mod report;
mod request;
mod serving;
mod spec;
mod upgrade;
pub mod words;

pub use access::*;
pub use advice::*;
pub use agent_report::*;
pub use backup::*;
pub use client::{Client, Link, Login, Touched, Watch};
pub use command::*;
pub use controller::*;
pub use conversion::Conversion;
pub use diagnosis::{ClientRow, Gathered, SlowRow, TopRow};
pub use error::{Error, ErrorKind, Result};
pub use fleet::{Action, Resize, Retirement, Selection, selects};
pub use home::{ControllerList, Credentials, Home};
pub use identity::{AuthorityRecord, IDENTITY_PATH, IdentityCall, Issued};
pub use judgement::{Harm, Safety, State};
pub use local_gateway::{LocalGatewayAnswer, LocalGatewayCall, LocalGatewayReport, Permit};
pub use metrics::{GatewayName, GatewayReport, Measured, OperatorMetrics, Passes};
pub use names::{
    LAST_APPLIED, MOST_HOST_LABELS, OPERATOR_POD, UNDO_ANNOTATION, ZONE_LABEL, closest, in_member_order,
    member_name, split_member_name, validate_label, validate_name,
};
pub use object::*;
pub use objects::{Change, Objects, Snapshot};
pub use query::*;
pub use record::*;
pub use report::*;
pub use request::*;
pub use serving::*;
pub use spec::*;
pub use upgrade::*;

#[cfg(test)]
ebb_pins::pin! {
    json: Request, Reply, Query, Delta, Error, VolumeLabel, OperatorLaunch, ControllerCall, ControllerLog, LogRequest, IdentityCall, Issued, SharedIdentity;
}
