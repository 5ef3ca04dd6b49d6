//! Shard copies: they take a while, and either end can fail meanwhile.

use std::time::Duration;

use ebb_protocol::{BootId, MemberId};
use ebb_replication::CopyRequest;
use ebb_storage::MemoryCopy;
use tracing::info;

use super::{Input, Process};
use crate::environment::{Environment, Site, millis};
use crate::faults::Moment;
use crate::world::{Event, World};

const TIMEOUT: Duration = Duration::from_secs(10);
/// The source may hear of a commit a moment after it is asked for files that cover it.
const EXPORT_TRIES: u32 = 10;

impl Process {
    pub(super) fn start_copy(&mut self, request: CopyRequest, env: &mut Environment) {
        let (me, boot) = self.id;
        self.copies.insert(request.id);
        let wanted = Event::Member(request.from, None, Input::FilesWanted(me, boot, request, 0));
        let stream = (env.new_id(), true);
        env.send_in_order(Site::Member(me), Site::Member(request.from), stream, wanted);
        env.remind(self.id, TIMEOUT, Input::Files(request, None));
    }
}

impl World {
    pub(super) fn export(&mut self, id: MemberId, to: (MemberId, BootId), request: CopyRequest, tries: u32) {
        let (process, env) = self.running(id);
        let files = process.node.store_mut().export(request.shard, request.min_index).ok();
        if files.is_none() && tries < EXPORT_TRIES {
            env.remind(process.id, millis(100), Input::FilesWanted(to.0, to.1, request, tries + 1));
        } else if env.reaches(Site::Member(id), Site::Member(to.0)) {
            let length = env.up_to(env.conditions.copy);
            env.remind(to, length, Input::Files(request, files));
        }
    }

    pub(super) fn import(&mut self, id: MemberId, request: CopyRequest, files: Option<MemoryCopy>) {
        let (process, _) = self.running(id);
        if !process.copies.remove(&request.id) {
            return;
        }
        let bytes = files.as_ref().map(MemoryCopy::bytes);
        process.copied_bytes += bytes.unwrap_or(0);
        process.node.copy_finished(request, files);
        if bytes.is_some() {
            self.note_effect(|| format!("member {id} gets the files of shard {}", request.shard));
            self.notice(Moment::CopyArrived, id);
        }
        info!("{request:?} {}", if bytes.is_some() { "arrived" } else { "failed" });
    }
}
