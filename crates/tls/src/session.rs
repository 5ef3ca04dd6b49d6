//! Reading and writing a socket through TLS, so that callers can treat it as they treat a plain one.
//!
//! - A short read shows that nothing more can be read yet.
//! - Nothing needs flushing. A write's last byte counts as unsent until the kernel has all that was sealed with it.
//! - An idle session has no buffer. Each thread lends its own.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::BufMut;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use serde::{Deserialize, Serialize};

use crate::Holder;
use crate::error::invalid;
use crate::record::{
    ALERT, DATA, Direction, HANDSHAKE, HEADER_BYTES, MOST_RECORD_BYTES, OVERHEAD_BYTES, Secret, size_of_first,
};

/// For one system call. It stays in the processor's cache between the cipher and the copy.
const BATCH_BYTES: usize = 128 << 10;
/// RFC 8446 allows AES-GCM 2^24.5.
const RECORDS_FOR_A_KEY: u64 = 1 << 23;
const KEY_UPDATE: u8 = 24;
const CLOSE_NOTIFY: u8 = 0;
const USER_CANCELED: u8 = 90;

thread_local! {
    static INCOMING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static OUTGOING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct Session {
    /// Whom the other end's certificate names. Whether that identity has ended is for the caller to ask.
    pub peer: Option<Holder>,
    reader: Mutex<Reader>,
    writer: Mutex<Writer>,
    /// The peer has asked for a new key.
    owes_update: AtomicBool,
}

struct Reader {
    opener: Opener,
    /// What was received and not yet read.
    kept: Vec<u8>,
    received_bytes: u64,
}

struct Opener {
    direction: Direction,
    /// Where the received bytes have plain text that is unread, and where the sealed records begin.
    plain: Range<usize>,
    sealed_from: usize,
    has_ended: bool,
    is_asked_for_update: bool,
}

struct Writer {
    direction: Direction,
    unsent: Vec<u8>,
}

/// A session, between two processes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    peer: Option<Holder>,
    receiving: (Secret, u64),
    sending: (Secret, u64),
    plain: Vec<u8>,
    sealed: Vec<u8>,
    unsent: Vec<u8>,
    has_ended: bool,
    owes_update: bool,
}

fn lock<T>(half: &Mutex<T>) -> MutexGuard<'_, T> {
    half.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Session {
    /// `sealed` was received after the handshake.
    pub(crate) fn new(receiving: Secret, sending: Secret, sealed: Vec<u8>, peer: Option<Holder>) -> Self {
        let (receiving, sending, plain, unsent) = ((receiving, 0), (sending, 0), Vec::new(), Vec::new());
        Self::from_saved(Saved {
            peer,
            receiving,
            sending,
            plain,
            sealed,
            unsent,
            has_ended: false,
            owes_update: false,
        })
    }

    fn from_saved(
        Saved { peer, receiving, sending, plain, sealed, unsent, has_ended, owes_update }: Saved,
    ) -> Self {
        let opener = Opener {
            direction: Direction::new(receiving.0, receiving.1),
            plain: 0..plain.len(),
            sealed_from: plain.len(),
            has_ended,
            is_asked_for_update: false,
        };
        Self {
            peer,
            reader: Mutex::new(Reader { opener, kept: [plain, sealed].concat(), received_bytes: 0 }),
            writer: Mutex::new(Writer { direction: Direction::new(sending.0, sending.1), unsent }),
            owes_update: owes_update.into(),
        }
    }

    /// For [`restore`](Self::restore) in another process. This one must write no more, or a nonce would repeat.
    pub fn save(self) -> String {
        let (Reader { opener, kept, .. }, writer) = (&*lock(&self.reader), lock(&self.writer));
        let saved = Saved {
            peer: self.peer.clone(),
            receiving: (opener.direction.secret, opener.direction.sequence),
            sending: (writer.direction.secret, writer.direction.sequence),
            plain: kept[opener.plain.clone()].into(),
            sealed: kept[opener.sealed_from..].into(),
            unsent: writer.unsent.clone(),
            has_ended: opener.has_ended,
            owes_update: self.owes_update.load(Relaxed),
        };
        serde_json::to_string(&saved).expect("it has no map")
    }

    pub fn restore(saved: &str) -> io::Result<Self> {
        Ok(Self::from_saved(serde_json::from_str(saved)?))
    }

    /// Whether a read would return something, even if the socket has nothing.
    pub fn is_readable(&self) -> bool {
        let Reader { opener, kept, .. } = &*lock(&self.reader);
        let sealed = &kept[opener.sealed_from..];
        let has_a_record =
            size_of_first(sealed).map_or(true, |size| size.is_some_and(|size| size <= sealed.len()));
        opener.has_ended || !opener.plain.is_empty() || has_a_record
    }

    /// Whether it holds bytes that haven't been read, such as a part of a record.
    pub fn has_unread(&self) -> bool {
        !lock(&self.reader).kept.is_empty()
    }

    /// The bytes that this process has received, as they were on the wire.
    pub fn received_bytes(&self) -> u64 {
        lock(&self.reader).received_bytes
    }

    pub fn read(&self, socket: impl AsFd, output: &mut impl BufMut) -> io::Result<usize> {
        let (mut reader, room) = (lock(&self.reader), output.remaining_mut());
        let outcome = reader.read(socket.as_fd(), output);
        if std::mem::take(&mut reader.opener.is_asked_for_update) {
            self.owes_update.store(true, Relaxed);
        }
        if let Err(error) = outcome {
            reader.keep(&[]);
            reader.opener.has_ended = true;
            return Err(error);
        }
        match room - output.remaining_mut() {
            0 if room > 0 && !reader.opener.has_ended => Err(ErrorKind::WouldBlock.into()),
            count => Ok(count),
        }
    }

    /// The next write must begin with the first byte that this one didn't take.
    pub fn write(&self, socket: impl AsFd, bytes: &[u8]) -> io::Result<usize> {
        let Writer { direction, unsent } = &mut *lock(&self.writer);
        let bytes = &bytes[..bytes.len().min(BATCH_BYTES)];
        let taken = if bytes.is_empty() {
            return Ok(0);
        } else if unsent.is_empty() {
            OUTGOING.with_borrow_mut(|records| {
                records.clear();
                if self.owes_update.swap(false, Relaxed) || direction.sequence >= RECORDS_FOR_A_KEY {
                    direction.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0], records);
                    direction.update_key();
                }
                bytes.chunks(MOST_RECORD_BYTES).for_each(|content| direction.seal(DATA, content, records));
                send_some(socket.as_fd(), records).map(|rest| *unsent = rest.into())
            })?;
            bytes.len()
        } else {
            *unsent = send_some(socket.as_fd(), unsent)?.into();
            1
        };
        match taken - usize::from(!unsent.is_empty()) {
            0 => Err(ErrorKind::WouldBlock.into()),
            count => Ok(count),
        }
    }
}

/// Returns what the socket had no room for.
fn send_some<'a>(socket: BorrowedFd, mut bytes: &'a [u8]) -> io::Result<&'a [u8]> {
    while !bytes.is_empty() {
        match retry_on_intr(|| send(socket, bytes, SendFlags::NOSIGNAL)) {
            Ok(count) => bytes = &bytes[count..],
            Err(Errno::AGAIN) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(bytes)
}

impl Reader {
    fn read(&mut self, socket: BorrowedFd, output: &mut impl BufMut) -> io::Result<()> {
        let room = output.remaining_mut();
        self.opener.open(&mut self.kept, output)?;
        INCOMING.with_borrow_mut(|buffer| {
            while output.has_remaining_mut() && !self.opener.has_ended {
                let begun = &self.kept[self.opener.sealed_from..];
                // Little more than is wanted, so that the rest waits in the kernel, where it holds the sender back.
                let wanted = output.remaining_mut().min(BATCH_BYTES);
                let size = wanted + wanted.div_ceil(MOST_RECORD_BYTES) * OVERHEAD_BYTES;
                let size = size.max(size_of_first(begun)?.unwrap_or(0));
                buffer.resize(size.max(buffer.len()), 0);
                let (front, space) = buffer[..size].split_at_mut(begun.len());
                front.copy_from_slice(begun);
                // A blocking socket waits only for the first byte.
                let flags =
                    if output.remaining_mut() < room { RecvFlags::DONTWAIT } else { RecvFlags::empty() };
                let end = match retry_on_intr(|| recv(socket, &mut *space, flags)) {
                    Ok((count, _)) => begun.len() + count,
                    Err(Errno::AGAIN) => break,
                    // What came before a reset is still to be read.
                    Err(_) if output.remaining_mut() < room => begun.len(),
                    Err(error) => return Err(error.into()),
                };
                self.opener.has_ended = end == begun.len();
                self.received_bytes += (end - begun.len()) as u64;
                (self.opener.plain, self.opener.sealed_from) = (0..0, 0);
                self.opener.open(&mut buffer[..end], output)?;
                self.keep(&buffer[..end]);
                if end < size && output.remaining_mut() < room {
                    break;
                }
            }
            io::Result::Ok(())
        })?;
        if self.opener.plain.is_empty() && self.opener.sealed_from == self.kept.len() {
            self.keep(&[]);
        }
        Ok(())
    }

    /// Keeps what the opener has left unread of these.
    fn keep(&mut self, received: &[u8]) {
        let Opener { plain, sealed_from, .. } = &mut self.opener;
        let parts =
            [received.get(plain.clone()), received.get(*sealed_from..)].map(Option::unwrap_or_default);
        (self.kept, *plain, *sealed_from) = (parts.concat(), 0..parts[0].len(), parts[0].len());
    }
}

impl Opener {
    /// Goes on until the output is full, or no whole record is left.
    fn open(&mut self, received: &mut [u8], output: &mut impl BufMut) -> io::Result<()> {
        loop {
            let count = self.plain.len().min(output.remaining_mut());
            output.put_slice(&received[self.plain.start..][..count]);
            self.plain.start += count;
            let sealed = &mut received[self.sealed_from..];
            let record = size_of_first(sealed)?.and_then(|size| sealed.get_mut(..size));
            let Some(record) = record.filter(|_| output.has_remaining_mut() && !self.has_ended) else {
                return Ok(());
            };
            let (kind, length) = self.direction.open(record)?;
            let start = self.sealed_from + HEADER_BYTES;
            self.sealed_from += record.len();
            match (kind, &record[HEADER_BYTES..][..length]) {
                (DATA, _) => self.plain = start..start + length,
                (ALERT, [_, CLOSE_NOTIFY | USER_CANCELED]) => self.has_ended = true,
                (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, asks @ (0 | 1)]) => {
                    self.direction.update_key();
                    self.is_asked_for_update |= asks == 1;
                }
                _ => return Err(invalid("the peer broke off its TLS session")),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_key_is_replaced_before_it_has_sealed_too_much() {
        let (near, far) = UnixStream::pair().unwrap();
        let [sender, receiver] = [(); 2].map(|()| Session::new([1; 32], [1; 32], Vec::new(), None));
        lock(&sender.writer).direction.sequence = RECORDS_FOR_A_KEY - 1;
        lock(&receiver.reader).opener.direction.sequence = RECORDS_FOR_A_KEY - 1;
        let mut read = [0; 6];
        assert_eq!([b"old", b"new"].map(|bytes| sender.write(&near, bytes).unwrap()), [3, 3]);
        assert_eq!((receiver.read(&far, &mut &mut read[..]).unwrap(), &read), (6, b"oldnew"));
        assert_eq!(lock(&sender.writer).direction.sequence, 1);
    }
}
