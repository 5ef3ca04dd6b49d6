//! Frees a copy, or fragments, that the shard no longer needs.
//!
//! A record describes the last epoch, however old: after a restart it lists three full replicas until the dead are
//! noticed. So each of them must say, after the question, that it is still that process and still has a sound copy.
//! Nobody knows of damage in a file that nobody reads. So they first read theirs back, unless one has just been made from
//! this copy.

use std::collections::BTreeMap;

use ebb_protocol::guard::Guard;
use ebb_protocol::log::Position;
use ebb_protocol::map::{ActiveEpoch, Replica};
use ebb_protocol::operation::Operation;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, MemberId, Time};

use super::{Role, Shard};
use crate::copying::Copying;
use crate::local::{Local, Term};
use crate::message::{Ask, Testimony};

/// The answers must all come within this, which is a few rounds of questions.
const FRESH: Time = Time::from_secs(3);
const ASKING_GAP: Time = Time::from_secs(1);
/// How long a replica that has moved away is kept, while a backup lacks some of its log.
const KEPT_FOR_A_BACKUP: Time = Time::from_secs(30);
/// How long a new replica passes for one that was read back.
const JUST_COPIED: Time = Time::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct CopiedTo {
    member: MemberId,
    /// When this process first saw that member as a full replica.
    joined: Option<Time>,
}

impl CopiedTo {
    pub fn new(member: MemberId) -> Self {
        Self { member, joined: None }
    }
}

impl<O: Operation> Shard<O> {
    pub fn drop_if_unneeded<S: Store>(&mut self, local: &mut Local<S, O::Reply>) {
        let (has_copy, has_fragments) = (self.has_spare_copy(local), self.has_spare_fragments(local));
        let (earlier, was_copied) = (self.roll_call.take(), self.was_just_copied(local));
        let Some(active) = self.record.active.as_ref().filter(|_| has_copy || has_fragments) else { return };
        let term = Term { shard: self.id, epoch: active.epoch.number };
        let reads_back = has_copy && local.is_full(self.id) && !was_copied;
        let mut roll_call =
            earlier.filter(|it| it.term == term).unwrap_or_else(|| Box::new(RollCall::new(term)));
        if Guard::FencedDrop.holds() && !roll_call.is_complete(local, active, reads_back) {
            self.roll_call = Some(roll_call);
            return;
        }
        if has_fragments {
            local.store.forget_fragments(self.id);
        }
        if has_copy && local.may_destroy(term) {
            local.store.discard(self.id);
            (self.role, self.copying) = (Role::Bystander, Copying::new(self.id));
        }
    }

    /// Whether a replica was made from this copy a moment ago. A leaver's never counts, since a leaver is kept for a wait.
    fn was_just_copied<S: Store>(&mut self, local: &Local<S, O::Reply>) -> bool {
        self.copied_to.take_if(|_| local.routing.peer(local.me).is_some_and(|me| me.leaving));
        let both = self.copied_to.as_mut().zip(self.record.active.as_ref());
        both.is_some_and(|(copied, active)| {
            active.epoch.replica(copied.member).is_some_and(|it| it.full)
                && local.since(*copied.joined.get_or_insert(local.now)) <= JUST_COPIED
        })
    }

    /// The leader then sends no more records unasked, and replicas ignore a roll call from an earlier epoch.
    pub fn has_copy_to_free<S: Store>(&self, local: &Local<S, O::Reply>) -> bool {
        self.record.is_settled()
            && !self.record.names(local.me)
            && !self.awaits_backup()
            && local.log(self.id).last() != Position::default()
            && local.routing.peer(local.me).is_some_and(|me| !me.leaving)
    }

    /// Whether the copy is spare, which it is once 3 others are full, unless a later epoch has asked for it meanwhile.
    /// A leaver keeps all.
    fn has_spare_copy<S: Store>(&mut self, local: &mut Local<S, O::Reply>) -> bool {
        let unneeded_since = self.awaits_backup_since.take().unwrap_or(local.now);
        let Some(active) = &self.record.active else { return false };
        let is_staying = local.routing.peer(local.me).is_some_and(|me| !me.leaving);
        let is_fenced = self.promised > active.epoch.number && Guard::FencedDrop.holds();
        let has_data = local.log(self.id).last() != Position::default();
        if !self.record.is_settled() || self.record.names(local.me) || is_fenced || !has_data {
            return false;
        }
        // It may have the only right rows.
        if active.epoch.replicas.iter().all(|it| local.commits.is_odd(self.id, it.member)) {
            return false;
        }
        if local.committed(self.id) > local.store.backed_up(self.id) {
            let has_waited = local.since(unneeded_since) >= KEPT_FOR_A_BACKUP;
            // The wait mustn't begin again during the roll call.
            self.awaits_backup_since = (is_staying || !has_waited).then_some(unneeded_since);
            if !has_waited {
                return false;
            }
        }
        if !is_staying {
            local.store.let_cool(self.id);
        }
        is_staying
    }

    /// Whether the fragments are spare, which they are once a later epoch has 3 full copies, none of them on the disk
    /// that was damaged.
    fn has_spare_fragments<S: Store>(&self, local: &Local<S, O::Reply>) -> bool {
        let newest = local.store.fragments().logs(self.id).iter().map(|log| log.last().epoch).max();
        self.record.is_settled()
            && newest.zip(self.record.active.as_ref()).is_some_and(|(newest, active)| {
                active.epoch.number > newest
                    && active.epoch.replica(local.me).is_none_or(|me| me.disk == local.store.disk_id())
            })
    }
}

pub(super) struct RollCall {
    pub term: Term,
    asked: Option<Time>,
    /// The replicas whose last answer showed a sound copy.
    sound: BTreeMap<MemberId, (BootId, Time)>,
}

impl RollCall {
    fn new(term: Term) -> Self {
        Self { term, asked: None, sound: BTreeMap::new() }
    }

    pub fn hear(&mut self, (member, boot): (MemberId, BootId), theirs: &Testimony, now: Time) {
        self.sound.remove(&member);
        if theirs.full && theirs.log.last().epoch == self.term.epoch {
            self.sound.insert(member, (boot, now));
        }
    }

    /// Whether all have answered. If not, they are asked again in time.
    fn is_complete<S: Store, R>(
        &mut self,
        local: &mut Local<S, R>,
        active: &ActiveEpoch,
        reads_back: bool,
    ) -> bool {
        let is_sound = |it: &Replica| match self.sound.get(&it.member) {
            _ if it.member == local.me => it.boot == local.boot && local.is_sound(self.term.shard),
            answer => answer.is_some_and(|&(boot, at)| boot == it.boot && local.since(at) <= FRESH),
        };
        let replicas = || active.epoch.replicas.iter().filter(|it| it.full);
        if replicas().all(is_sound) {
            return true;
        }
        if self.asked.is_none_or(|asked| local.since(asked) >= ASKING_GAP) {
            self.asked = Some(local.now);
            let me = local.me;
            for member in replicas().map(|it| it.member).filter(|member| *member != me) {
                match reads_back {
                    true => local.ask(member, self.term, Ask::ReadBack),
                    false => local.seal(member, self.term, None),
                }
            }
        }
        false
    }
}
