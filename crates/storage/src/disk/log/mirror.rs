//! A second copy of each segment, from which a start makes good the frames that it has lost.
//!
//! One bad frame cuts off all later ones, for every shard. Other replicas can't be relied on for those, since each may
//! have a bad frame of its own. So a mirror holds the segment's frames at the same offsets, without the trailer.
//!
//! A frame is mirrored only once it is durable, and the mirror gets no sync. So each sound frame in it belongs in the
//! segment, but any may be missing, and it never shows where the log ends.

use std::fs::File;
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use ebb_protocol::capacity::LOG_RESERVE_BYTES;
use itertools::Itertools;

use super::bad_sectors;
use super::frame::{HEADER_BYTES, Salt, sound_frames};
use crate::disk::volume::{Kind, Volume, in_context};

/// The log needs no mirror to go on, so one that can't be written is left as it is.
pub struct Mirror(Option<File>);

impl Mirror {
    /// It leaves a disk's reserve to the log itself.
    pub fn open(volume: &Volume, number: u64) -> Self {
        let open = || open_or_create(volume, Kind::Mirror, number).inspect_err(warn).ok();
        Self((volume.free_bytes() > LOG_RESERVE_BYTES).then(open).flatten())
    }

    /// The pieces must be durable in the segment.
    pub fn write<'a>(&mut self, offset: u64, pieces: impl IntoIterator<Item = &'a [u8]>) {
        let write = |file: &File| {
            let mut writer = BufWriter::new(file);
            writer.seek(SeekFrom::Start(offset))?;
            pieces.into_iter().try_for_each(|piece| writer.write_all(piece))?;
            writer.flush()
        };
        self.0.take_if(|file| write(file).inspect_err(warn).is_err());
    }
}

fn warn(error: &io::Error) {
    tracing::warn!("the log's mirror can't be written: {error}");
}

fn open_or_create(volume: &Volume, kind: Kind, number: u64) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(volume.path(kind, number))
}

/// Makes an empty file for each segment of which only the mirror is left.
pub fn restore_names(volume: &Volume) -> io::Result<()> {
    let (mirrors, segments) = (volume.list(Kind::Mirror)?, volume.list(Kind::Segment)?);
    mirrors.difference(&segments).try_for_each(|&it| open_or_create(volume, Kind::Segment, it).map(drop))
}

/// Mirrors a frame that a start has just made durable.
pub fn add_frame(volume: &Volume, number: u64, frame: Range<u64>) -> io::Result<()> {
    let mut bytes = vec![0; (frame.end - frame.start) as usize];
    File::open(volume.path(Kind::Segment, number))?.read_exact_at(&mut bytes, frame.start)?;
    Mirror::open(volume, number).write(frame.start, [&bytes[..]]);
    Ok(())
}

pub struct Reading {
    /// Damage was seen that may hide the segment's last frames. A gap before its end is for the caller to find.
    pub end_is_in_doubt: bool,
    /// Where the mirror's last frame ends. The segment was durable that far.
    pub mirrored: u64,
}

/// Reads each frame that is sound in the segment or in its mirror, and gives each file those that it lacks.
pub fn read_segment(volume: &Volume, number: u64, segment: &mut Vec<u8>) -> io::Result<Reading> {
    let is_readable = bad_sectors::read(&File::open(volume.path(Kind::Segment, number))?, segment)?;
    let (mirror_path, mut mirror) = (volume.path(Kind::Mirror, number), Vec::new());
    let salt = Salt::new(volume.first_disk_id, number);
    let frames = |bytes: &[u8]| Vec::from_iter(sound_frames(salt, bytes).map(|it| it.offset..it.end()));
    let own = frames(segment);
    match File::open(&mirror_path).and_then(|file| bad_sectors::read(&file, &mut mirror)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) if is_readable && is_whole(&own) => {
            tracing::warn!(segment = number, "the log is sound, but its mirror can't be read: {error}");
            mirror.clear();
        }
        read => _ = read.map_err(in_context(&mirror_path))?,
    }
    let copies = frames(&mirror);
    let lost = lacking(segment, &copies, &mirror);
    if lost.iter().any(|bytes| has_records_in(&own, bytes)) {
        tracing::error!(segment = number, "the log and its mirror are from different copies of this disk");
        return Ok(Reading { end_is_in_doubt: true, mirrored: 0 });
    }
    let last_frame = own.last().map_or(0, |frame| frame.start);
    let end_is_in_doubt = !is_readable || lost.last().is_some_and(|bytes| bytes.end > last_frame);

    for bytes in &lost {
        tracing::warn!(segment = number, ?bytes, "the log is damaged, and its mirror has those frames");
        segment.resize(segment.len().max(bytes.end), 0);
        segment[bytes.clone()].copy_from_slice(&mirror[bytes.clone()]);
    }
    if !lost.is_empty() {
        File::open(&mirror_path)?.sync_data()?;
    }
    // Damage that leaves a doubt stays in the file, or a start that failed from here on would hide it from the next.
    if !lost.is_empty() && !end_is_in_doubt {
        let file = open_or_create(volume, Kind::Segment, number)?;
        lost.iter().try_for_each(|bytes| file.write_all_at(&segment[bytes.clone()], bytes.start as u64))?;
        file.sync_data()?;
    }
    // A frame is known to be durable only if another follows it.
    for bytes in lacking(&mirror, &own[..own.len().saturating_sub(1)], segment) {
        Mirror::open(volume, number).write(bytes.start as u64, [&segment[bytes]]);
    }
    Ok(Reading { end_is_in_doubt, mirrored: copies.last().map_or(0, |frame| frame.end as u64) })
}

/// Whether the frames run with no gap from a segment's start to a trailer.
fn is_whole(frames: &[Range<usize>]) -> bool {
    let end = frames.iter().try_fold(0, |end, frame| (frame.start == end).then_some(frame.end));
    end.is_some() && frames.last().is_some_and(|last| last.len() == HEADER_BYTES)
}

/// The stretches of `source`'s frames that differ in `target`.
fn lacking(target: &[u8], frames: &[Range<usize>], source: &[u8]) -> Vec<Range<usize>> {
    let differing = frames.iter().filter(|&it| target.get(it.clone()) != source.get(it.clone())).cloned();
    differing.coalesce(|a, b| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) }).collect()
}

/// An empty frame may be a trailer, which a later frame rightly replaces.
fn has_records_in(frames: &[Range<usize>], bytes: &Range<usize>) -> bool {
    let from = frames.partition_point(|frame| frame.end <= bytes.start);
    frames[from..].iter().take_while(|frame| frame.start < bytes.end).any(|frame| frame.len() > HEADER_BYTES)
}
