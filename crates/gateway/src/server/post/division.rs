//! What a gateway and its successor tell each other of their watches and of missed replies, through their folder.
//!
//! The gateway leaves an empty file, which a successor renames to say that it will add its receipts there. An earlier release
//! doesn't know the file, and gives none. Both run on one machine, so nothing is synced.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::notes::{folder, prefix, saved_by_others};
use crate::moves::Exchange;
use crate::server::contacts::Contacts;

const EXCHANGE_EVERY: Duration = Duration::from_millis(5);
const OFFER: &str = "offer";
const RECEIPTS: &str = "receipts";
const MISSED: &str = "missed";

/// No release takes a file with an extension for notes.
fn file(contacts: &Contacts, extension: &str) -> Option<PathBuf> {
    Some(folder(contacts)?.join(format!("{}watches.{extension}", prefix(contacts))))
}

/// Due before a successor starts. If it fails, no receipt comes, and the watches that are passed on count as cut.
pub fn offer(contacts: &Contacts) {
    let Some((folder, offer)) = folder(contacts).zip(file(contacts, OFFER)) else { return };
    let _ = super::notes::create_folder(&folder).and_then(|()| File::create(offer));
    remove_missed(contacts);
    share_missed(contacts, false);
}

/// A predecessor of an earlier release has made no log.
fn share_missed(contacts: &Contacts, is_successor: bool) {
    let Some(log) = file(contacts, MISSED) else { return };
    if let Ok(appender) = File::options().append(true).create(!is_successor).open(&log)
        && let Ok(reader) = File::open(&log)
    {
        contacts.post.moves(|moves, now| moves.missed_replies.share(is_successor, reader, appender, now));
    }
}

/// Whoever has the log open goes on using it.
fn remove_missed(contacts: &Contacts) {
    let _ = file(contacts, MISSED).map(fs::remove_file);
}

/// Due before this process asks its predecessor for the connections.
pub fn accept_offer(contacts: &Contacts) {
    let Some((offer, receipts)) = file(contacts, OFFER).zip(file(contacts, RECEIPTS)) else { return };
    let _ = fs::rename(offer, receipts);
    share_missed(contacts, true);
}

/// Due before the first connection is passed on.
pub fn withdraw_offer(contacts: &Contacts) {
    remove_missed(contacts);
    let was_ignored = file(contacts, OFFER).is_none_or(|offer| fs::remove_file(offer).is_ok());
    contacts.post.moves(|moves, _| moves.notes.expect_receipts(!was_ignored));
}

/// Due once this process has all the connections.
pub fn end(contacts: &Contacts) {
    contacts.post.moves(|moves, now| moves.missed_replies.end_sharing(now));
    remove_missed(contacts);
    let _ = file(contacts, RECEIPTS).map(fs::remove_file);
}

pub async fn keep_exchanging(contacts: Arc<Contacts>) {
    loop {
        contacts.post.was_divided.notified().await;
        while let Some(errand) =
            contacts.post.moves(|moves, now| moves.is_divided().then(|| moves.notes.begin_exchange(now)))
        {
            if errand.awaits_receipts || errand.reading.is_some() || !errand.receipts.is_empty() {
                let contacts = contacts.clone();
                let _ = spawn_blocking(move || exchange(&contacts, errand)).await;
            }
            sleep(EXCHANGE_EVERY).await;
        }
    }
}

fn exchange(contacts: &Contacts, Exchange { receipts, awaits_receipts, reading }: Exchange) {
    let Some((folder, file)) = folder(contacts).zip(file(contacts, RECEIPTS)) else { return };
    if !receipts.is_empty() {
        let lines = String::from_iter(receipts.iter().map(|receipt| format!("[{receipt}]\n")));
        let _ = File::options().append(true).open(&file).and_then(|mut it| it.write_all(lines.as_bytes()));
    }
    if awaits_receipts {
        let receipts = read_receipts(&file);
        contacts.post.moves(|moves, now| moves.notes.note_receipts(receipts, now));
    }
    if let Some(reading) = reading {
        let me = contacts.post.moves(|moves, _| moves.notes.me);
        let saved = saved_by_others(&folder, &prefix(contacts), me).into_iter().map(|(_, it)| it).collect();
        contacts.post.moves(|moves, now| moves.notes.end_reading(reading, saved, now));
    }
}

/// The brackets show whether a line was written whole.
fn read_receipts(file: &Path) -> Vec<u64> {
    let text = fs::read_to_string(file).unwrap_or_default();
    text.lines().filter_map(|line| line.strip_prefix('[')?.strip_suffix(']')?.parse().ok()).collect()
}
