//! The operator's two traits on the model, counting effects so that it can be crashed at any of them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use ebb_api::{Error, ErrorKind, Reply, Request, Result, Snapshot};
use ebb_operator::{Database, Orchestrator};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Inspection};
use ebb_protocol::format::Features;

use super::model::{Model, delete_all_pods};

#[derive(Clone, Copy, Debug)]
pub struct Crash {
    pub at_effect: usize,
    /// The effect happens, and its reply is lost.
    pub after_it: bool,
    /// Every pod dies with the operator.
    pub everything: bool,
}

/// For the cluster of this name.
pub struct Link<'a, 'b>(pub &'a RefCell<&'b mut Model>, pub &'a str);

impl Model {
    /// `None` if the operator is dead, or dies here.
    fn effect<T>(&mut self, act: impl FnOnce(&mut Model) -> T) -> Option<T> {
        self.lease?;
        let effect = self.effects;
        self.effects += 1;
        let Some(crash) = self.crash.take_if(|crash| crash.at_effect == effect) else {
            return Some(act(self));
        };
        if crash.after_it {
            act(self);
        }
        if crash.everything {
            self.ask(delete_all_pods());
        }
        self.lease = None;
        None
    }
}

impl Orchestrator for Link<'_, '_> {
    fn now(&self) -> jiff::Timestamp {
        self.0.borrow().now()
    }

    fn features(&self) -> Features {
        Features::default()
    }

    fn lease(&self) -> u64 {
        self.0.borrow().lease.unwrap_or(0)
    }

    fn snapshot(&mut self) -> Option<Arc<Snapshot>> {
        self.0.borrow().core.objects().snapshot(self.1).map(Arc::new)
    }

    async fn request(&mut self, request: Request) -> Result<Reply> {
        // An empty batch is only a question.
        if matches!(&request, Request::Operate(batch) if batch.writes.is_empty()) {
            return self.0.borrow_mut().handle(request);
        }
        let reply = self.0.borrow_mut().effect(|model| model.handle(request));
        reply.unwrap_or_else(|| Err(Error::new(ErrorKind::Unreachable, "the operator is dead")))
    }

    async fn raise_lease(&mut self, floor: u64) -> Result<()> {
        let raise = Request::RaiseLease { lease: self.lease(), floor };
        if let Reply::Lease(lease) = Orchestrator::request(self, raise).await? {
            self.0.borrow_mut().lease = Some(lease.number);
        }
        Ok(())
    }
}

impl Database for Link<'_, '_> {
    async fn request(&mut self, request: AdminRequest) -> Result<AdminReply, String> {
        let mut model = self.0.borrow_mut();
        let reply = match request {
            AdminRequest::Observe => model.database_of(self.1).answer(request),
            change => model.effect(|model| model.database_of(self.1).answer(change)).flatten(),
        };
        reply.ok_or_else(|| "no answer".into())
    }

    async fn inspect(&mut self) -> BTreeMap<MemberId, Inspection> {
        let mut model = self.0.borrow_mut();
        let (running, database) = (model.processes_of(self.1), model.database_of(self.1));
        running.into_keys().map(|id| (id, database.inspect(id))).collect()
    }
}
