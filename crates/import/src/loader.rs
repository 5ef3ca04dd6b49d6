//! Writes keys in pipelines, on several connections. A key always takes the same one, so its last value wins.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use ebb_check::{Connection, Dialler, Value as Reply, write_command};
use ebb_protocol::old_dedup::tag_of;
use ebb_protocol::slots::{MAX_KEY_BYTES, rank_of, slot_of};
use ebb_protocol::value::ValueType;
use serde::Serialize;

use crate::server::TIMEOUT;
use crate::{Deadline, Item, KEY_TOO_LONG, Value};

const LANES: usize = 8;
const BATCH_KEYS: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;
/// How long an import may go without loading a key. That outlasts a deletion of every pod.
const PATIENCE: Duration = Duration::from_secs(60);

const MOST_NAMED: usize = 1000;
/// After a hash tag, the key under which a collection is built before it gets its own. It never outlasts a transaction.
const SCRATCH: &[u8] = b"\0\xffebb-import-6f1c9a52d07e4b38";

type Batch = Vec<(Vec<u8>, Value)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Overwrite,
    OnlyMissing,
    DryRun,
}

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    pub loaded: u64,
    /// With [`Mode::OnlyMissing`]. A key counts here too if its first reply was lost.
    pub already_there: u64,
    pub skipped: u64,
    /// The first thousand.
    pub skipped_keys: Vec<Skipped>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Skipped {
    /// With all but printable ASCII escaped.
    pub key: String,
    pub reason: String,
}

pub struct Loader {
    lanes: Vec<Lane>,
    target: Arc<Target>,
}

struct Lane {
    batch: Batch,
    bytes: usize,
    batches: SyncSender<Batch>,
    thread: JoinHandle<Result<()>>,
}

struct Target {
    dialler: Dialler,
    mode: Mode,
    report: Mutex<Report>,
    on_skip: fn(&Skipped),
}

impl Loader {
    /// It connects over TLS as Ebb's own clients do, so gateways show it a certificate of `authority`.
    pub fn new(url: &str, authority: &str, mode: Mode, on_skip: fn(&Skipped)) -> Result<Self> {
        let dialler = Dialler::over_tls(url, authority)?;
        let target = Arc::new(Target { dialler, mode, report: Mutex::default(), on_skip });
        let lane = |_| {
            let ((batches, queue), target) = (sync_channel(1), target.clone());
            Lane { batch: Vec::new(), bytes: 0, batches, thread: thread::spawn(move || target.load(queue)) }
        };
        Ok(Self { lanes: (0..LANES).map(lane).collect(), target })
    }

    /// If it fails, [`Self::finish`] says why.
    pub fn take(&mut self, (key, value): Item) -> Result<()> {
        match value {
            Err(reason) => self.target.skip(&key, reason),
            Ok(_) if key.len() > MAX_KEY_BYTES => self.target.skip(&key[..64], KEY_TOO_LONG.into()),
            Ok(_) if self.target.mode == Mode::DryRun => self.target.report().loaded += 1,
            Ok(value) => {
                let lane = &mut self.lanes[rank_of(&key) as usize % LANES];
                lane.bytes += key.len() + value.words.iter().map(|word| word.len() + 8).sum::<usize>();
                lane.batch.push((key, value));
                if lane.batch.len() >= BATCH_KEYS || lane.bytes >= BATCH_BYTES {
                    lane.bytes = 0;
                    lane.batches.send(std::mem::take(&mut lane.batch))?;
                }
            }
        }
        Ok(())
    }

    pub fn keys_done(&self) -> u64 {
        let report = self.target.report();
        report.loaded + report.already_there + report.skipped
    }

    /// Loads the rest. The report holds even if that fails.
    pub fn finish(self) -> (Report, Result<()>) {
        let threads = Vec::from_iter(self.lanes.into_iter().map(|lane| {
            // Its thread has the reason.
            let _ = lane.batches.send(lane.batch);
            lane.thread
        }));
        let outcomes = Vec::from_iter(threads.into_iter().map(|it| it.join().expect("no lane panics")));
        (self.target.report().clone(), outcomes.into_iter().collect())
    }
}

impl Target {
    fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().expect("no lane panics")
    }

    fn skip(&self, key: &[u8], reason: String) {
        let (skipped, mut report) = (Skipped { key: key.escape_ascii().to_string(), reason }, self.report());
        (self.on_skip)(&skipped);
        report.skipped += 1;
        if report.skipped_keys.len() < MOST_NAMED {
            report.skipped_keys.push(skipped);
        }
    }

    fn load(&self, batches: Receiver<Batch>) -> Result<()> {
        let mut connection = None;
        for batch in batches {
            let (mut rest, mut advanced_at) = (&batch[..], Instant::now());
            while !rest.is_empty() {
                let before = rest.len();
                let Err(error) = self.send(&mut connection, &mut rest) else { continue };
                connection = None;
                if rest.len() < before {
                    advanced_at = Instant::now();
                } else if advanced_at.elapsed() > PATIENCE {
                    return Err(error.context("the cluster has taken no key for a minute"));
                }
                thread::sleep(Duration::from_millis(200));
            }
        }
        Ok(())
    }

    /// Leaves in `keys` the first that has to be sent again, and all after it.
    fn send(&self, connection: &mut Option<Connection>, keys: &mut &[(Vec<u8>, Value)]) -> Result<()> {
        let connection = match connection {
            Some(connection) => connection,
            None => {
                let endpoint = &self.dialler.endpoint;
                let connection = connection.insert(self.dialler.open(endpoint.address, TIMEOUT)?);
                for words in [["AUTH", "proxy", &endpoint.password], ["CLIENT", "NO-TIMEOUT", "ON"]] {
                    if let Reply::Error(error) = connection.call(&words)? {
                        bail!(error);
                    }
                }
                connection
            }
        };
        let mut pipeline = Vec::new();
        let counts = Vec::from_iter(keys.iter().map(|(key, value)| self.write(key, value, &mut pipeline)));
        connection.send_bytes(&pipeline)?;
        for count in counts {
            let replies = (0..count).map(|_| connection.receive()).collect::<Result<Vec<_>, _>>()?;
            let replies = Vec::from_iter(replies.into_iter().flat_map(|reply| match reply {
                Reply::Array(replies) => replies,
                reply => vec![reply],
            }));
            let error = replies
                .iter()
                .find_map(|it| if let Reply::Error(error) = it { Some(&error[..]) } else { None });
            match (error, &replies[..]) {
                // The scratch key, or all its fields, had expired.
                (Some("ERR no such key"), _) => self.report().loaded += 1,
                (Some(error), _) => match error.strip_prefix("ERR ") {
                    Some(reason) => self.skip(&keys[0].0, reason.into()),
                    None => bail!("{error}"),
                },
                // `SET` did nothing, or the scratch key was left to delete.
                (None, [Reply::Null] | [.., Reply::Integer(1)]) if self.mode == Mode::OnlyMissing => {
                    self.report().already_there += 1;
                }
                (None, _) => self.report().loaded += 1,
            }
            *keys = &keys[1..];
        }
        Ok(())
    }

    /// Returns the number of commands. Together they are atomic, and may be sent again.
    fn write(&self, key: &[u8], value: &Value, out: &mut Vec<u8>) -> usize {
        let Value { value_type, words, deadline, field_deadlines } = value;
        // The option of `SET`, the commands for a key and for a field, and their time.
        let expiry_for = |deadline: Deadline| match deadline {
            Deadline::UnixMillis(time) => (["PXAT", "PEXPIREAT", "HPEXPIREAT"], time.to_string()),
            Deadline::Monotonic(end) => {
                (["PX", "PEXPIRE", "HPEXPIRE"], ((end - Instant::now()).as_millis() + 1).to_string())
            }
        };
        let expiry = deadline.map(expiry_for);
        let of_fields = Vec::from_iter(field_deadlines.iter().map(|(field, it)| (field, expiry_for(*it))));
        let (is_string, only_missing) = (*value_type == ValueType::String, self.mode == Mode::OnlyMissing);
        // Each field's deadline repeats the key, and a long one would make the transaction too large.
        let needs_scratch = only_missing || !of_fields.is_empty() && key.len() > SCRATCH.len();
        let scratch =
            (needs_scratch && !is_string).then(|| [b"{", tag_of(slot_of(key)), b"}", SCRATCH].concat());
        let built = scratch.as_deref().unwrap_or(key);
        let mut make = vec![ebb_resp::maker_of(*value_type).as_bytes(), built];
        make.extend(words.iter().map(Vec::as_slice));
        if is_string {
            make.extend(expiry.iter().flat_map(|([option, ..], time)| [option.as_bytes(), time.as_bytes()]));
            make.extend(only_missing.then_some(&b"NX"[..]));
            write_command(&make, out);
            return 1;
        }
        let mut commands = vec![vec![&b"MULTI"[..]], vec![b"DEL", built], make];
        for (field, ([.., name], time)) in &of_fields {
            commands.push(vec![name.as_bytes(), built, time.as_bytes(), b"FIELDS", b"1", field]);
        }
        commands
            .extend(expiry.iter().map(|([_, name, _], time)| vec![name.as_bytes(), built, time.as_bytes()]));
        if only_missing {
            commands.extend([vec![b"RENAMENX", built, key], vec![b"DEL", built]]);
        } else if scratch.is_some() {
            // With every field expired, there is nothing to rename.
            commands.extend([vec![&b"DEL"[..], key], vec![b"RENAME", built, key]]);
        }
        commands.push(vec![b"EXEC"]);
        commands.iter().for_each(|words| write_command(words, out));
        commands.len()
    }
}
