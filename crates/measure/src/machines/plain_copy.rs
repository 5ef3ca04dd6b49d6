//! The roofline of a drain: cold files sent from the leavers' disks into synced files on the survivors', with no
//! checksum, no pacing and no client load.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Result, bail};
use itertools::Itertools;
use rand::RngCore;
use rand::seq::SliceRandom;
use rustix::fs::OFlags;
use tempfile::TempDir;

use super::messages::{Reply, Request};
use super::workers::Workers;

const PIECE_BYTES: u64 = 128 << 20;
const BLOCK_BYTES: usize = 1 << 20;
const ALIGNMENT: usize = 4096;
/// Four left the network of the machines measured a fifth idle; see journal/machines-benchmark.md.
const STREAMS: usize = 8;

/// Copies about `bytes` into each receiver at once, and returns each one's rate in bytes a second.
pub async fn rates(
    workers: &mut Workers,
    sources: &[String],
    receivers: &[String],
    bytes: u64,
) -> Result<Vec<f64>> {
    let [sources, receivers] = [sources, receivers].map(|hosts| hosts.iter().unique().cloned().collect_vec());
    let each = bytes.div_ceil(PIECE_BYTES) as usize;
    let pieces = (each * receivers.len()).div_ceil(sources.len()) as u64;
    let offers = workers.ask_hosts(&sources, |_| Request::Offer { pieces }).await?;
    let addresses: Vec<_> = offers
        .into_iter()
        .map(|reply| match reply {
            Reply::Offering(address) => Ok(address),
            _ => bail!("a worker offered nothing"),
        })
        .try_collect()?;
    // In any regular order, receivers would all ask the same few sources at once.
    let mut order = addresses.into_iter().cycle().take(each * receivers.len()).collect_vec();
    order.shuffle(&mut rand::rng());
    let from = |number: usize| order[number * each..][..each].to_vec();
    let replies = workers.ask_hosts(&receivers, |number| Request::Fetch { from: from(number) }).await?;
    replies
        .into_iter()
        .map(|reply| match reply {
            Reply::Fetched { seconds } => Ok((each as u64 * PIECE_BYTES) as f64 / seconds),
            _ => bail!("a worker fetched nothing"),
        })
        .collect()
}

/// Sends each connection a piece that has not been read before. Dropping it frees the port and the disk.
pub struct Source {
    pub address: SocketAddr,
    listener: TcpListener,
    _folder: TempDir,
}

impl Source {
    pub fn start(dir: &Path, address: SocketAddr, pieces: u64) -> Result<Source> {
        let folder = tempfile::tempdir_in(dir)?;
        let paths: Vec<PathBuf> = (0..pieces).map(|piece| folder.path().join(piece.to_string())).collect();
        for path in &paths {
            write_piece(path, |block| {
                rand::rng().fill_bytes(block);
                Ok(())
            })?;
        }
        let listener = TcpListener::bind(address)?;
        let accepting = listener.try_clone()?;
        thread::spawn(move || {
            for (path, mut stream) in paths.into_iter().zip(accepting.incoming().map_while(Result::ok)) {
                thread::spawn(move || io::copy(&mut File::open(path)?, &mut stream));
            }
        });
        Ok(Source { address: listener.local_addr()?, listener, _folder: folder })
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        // Wakes the thread that accepts.
        let _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
    }
}

/// Takes one piece from each address, and returns the seconds that it took.
pub fn fetch(dir: &Path, from: &[SocketAddr]) -> Result<f64> {
    let (folder, queue, started) =
        (tempfile::tempdir_in(dir)?, Mutex::new(from.iter().enumerate()), Instant::now());
    let next = || queue.lock().unwrap().next();
    let stream = || {
        while let Some((piece, address)) = next() {
            let mut stream = TcpStream::connect(address)?;
            write_piece(&folder.path().join(piece.to_string()), |block| stream.read_exact(block))?;
        }
        io::Result::Ok(())
    };
    thread::scope(|scope| {
        let streams = [(); STREAMS].map(|()| scope.spawn(stream));
        streams.into_iter().try_for_each(|stream| stream.join().expect("a stream doesn't panic"))
    })?;
    Ok(started.elapsed().as_secs_f64())
}

/// Direct writes are the quickest on the machines measured, and leave the file out of the kernel's cache.
fn write_piece(path: &Path, mut fill: impl FnMut(&mut [u8]) -> io::Result<()>) -> io::Result<()> {
    let mut file =
        File::options().write(true).create_new(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
    let mut buffer = vec![0; BLOCK_BYTES + ALIGNMENT];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let block = &mut buffer[start..start + BLOCK_BYTES];
    for _ in 0..PIECE_BYTES / BLOCK_BYTES as u64 {
        fill(block)?;
        file.write_all(block)?;
    }
    file.sync_data()
}
