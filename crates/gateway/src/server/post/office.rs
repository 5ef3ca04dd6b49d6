//! A member's end of the lines on which it is a local gateway's [post office](crate::moves::Office).

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ebb_net::{FrameReader, FrameWriter, NetError, Stream};
use ebb_protocol::guests::TokenId;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::timeout;

use super::lines::{BEAT_EVERY, MOST_QUEUED};
use crate::moves::{ALL_GUESTS, Delivery, Letter, Mail, Office, guest_address};
use crate::server::Service;
use crate::server::contacts::Contacts;

/// Several times what one caller's note can take.
const LONGEST_MAIL: usize = 4 << 20;
const ABANDONED_AFTER: Duration = BEAT_EVERY.saturating_mul(12);

pub struct Counter(Mutex<(Office, BTreeMap<SocketAddr, Sender<Mail>>)>);

/// A guest's place at the counter, until this is dropped.
struct Line<'a> {
    counter: &'a Counter,
    guest: SocketAddr,
    queue: Sender<Mail>,
}

impl Counter {
    pub fn new(myself: SocketAddr) -> Self {
        Self(Mutex::new((Office::new(myself, rand::random()), BTreeMap::new())))
    }

    fn lock(&self) -> MutexGuard<'_, (Office, BTreeMap<SocketAddr, Sender<Mail>>)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the letter, if it is for a gateway that can be dialled. Any may be lost.
    fn sort(&self, act: impl FnOnce(&mut Office) -> Option<Delivery>) -> Option<Letter> {
        let (office, lines) = &mut *self.lock();
        match act(office)? {
            Delivery::ToGateway(letter) => return Some(letter),
            Delivery::ToGuest(ALL_GUESTS, mail) => {
                lines.values().for_each(|it| _ = it.try_send(mail.clone()))
            }
            Delivery::ToGuest(guest, mail) => _ = lines.get(&guest)?.try_send(mail),
        }
        None
    }

    pub(super) fn take(&self, letter: Letter, now: ebb_protocol::Time) {
        self.sort(|office| office.take_for_guest(letter, now));
    }
}

impl Drop for Line<'_> {
    fn drop(&mut self) {
        let lines = &mut self.counter.lock().1;
        if lines.get(&self.guest).is_some_and(|latest| latest.same_channel(&self.queue)) {
            lines.remove(&self.guest);
        }
    }
}

impl Service {
    /// For a local gateway that has asked [`Question::Post`](crate::server::view::Question::Post).
    pub async fn carry_mail(
        &self,
        (token, process): (TokenId, u32),
        (reader, writer): (FrameReader<Stream>, FrameWriter<Stream>),
    ) -> Result<(), NetError> {
        let (contacts, guest) = (&self.contacts, guest_address(token, process));
        let (queue, mail) = mpsc::channel(MOST_QUEUED);
        contacts.post.counter.lock().1.insert(guest, queue.clone());
        let _line = Line { counter: &contacts.post.counter, guest, queue };
        tokio::select! {
            ended = read(contacts, guest, reader) => ended,
            ended = write(contacts, mail, writer) => ended,
        }
    }
}

async fn read(
    contacts: &Arc<Contacts>,
    guest: SocketAddr,
    mut reader: FrameReader<Stream>,
) -> Result<(), NetError> {
    loop {
        let next = async {
            match reader.next_length().await? {
                ..=LONGEST_MAIL => reader.next().await,
                _ => Err(NetError::Refused("the letter is too long")),
            }
        };
        if let Mail::Letter(to, message) =
            timeout(ABANDONED_AFTER, next).await.map_err(|_| NetError::TimedOut)??
        {
            let post = &contacts.post;
            let letter = post.counter.sort(|it| it.take_from_guest(guest, (to, message), post.now()));
            letter.into_iter().for_each(|letter| post.queues.send(contacts, letter));
        }
    }
}

async fn write(
    contacts: &Contacts,
    mut mail: Receiver<Mail>,
    mut writer: FrameWriter<Stream>,
) -> Result<(), NetError> {
    let (mut outlook, mut told) = (contacts.outlook.subscribe(), None);
    loop {
        let ranking = {
            let outlook = outlook.borrow_and_update();
            outlook.is_ready.then(|| (outlook.holders(contacts.address).candidates, outlook.is_cut_off))
        };
        if let Some((candidates, is_cut_off)) = ranking {
            contacts
                .post
                .counter
                .lock()
                .0
                .introduce(candidates.iter().map(|it| it.gateway), contacts.post.now());
            let ranking = Mail::Ranking { candidates, is_cut_off };
            if told.as_ref() != Some(&ranking) {
                writer.send(told.insert(ranking)).await?;
            }
        }
        let mut renewal = std::pin::pin!(tokio::time::sleep(ABANDONED_AFTER));
        loop {
            tokio::select! {
                Some(next) = mail.recv() => writer.send(&next).await?,
                Ok(()) = outlook.changed() => break,
                () = &mut renewal => break,
            }
        }
    }
}
