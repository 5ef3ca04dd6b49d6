//! Reads segments at a start, and takes each frame from the file that has it sound. It never writes to a segment.

use std::fs::File;
use std::io;

use ebb_files::log::{Scan, Tail};

use super::frame::{Frame, salt};
use super::mirror::Mirror;
use super::version_1;
use crate::disk::volume::{Kind, Volume, in_context};

/// One file's frames, in either version.
#[derive(Default)]
pub struct Frames {
    /// In order, those beyond damage too.
    pub sound: Vec<Frame>,
    /// The last that is known to have been synced.
    pub synced: u64,
    is_version_1: bool,
}

impl Frames {
    pub fn of(volume: &Volume, segment: u64, scan: &Scan, file: &[u8]) -> Self {
        if scan.frames.is_empty() && scan.synced == 0 {
            let (sound, synced) = version_1::scan(salt(volume.first_disk_id, segment), file);
            return Self { is_version_1: !sound.is_empty(), sound, synced };
        }
        let sound = scan.frames.iter().filter_map(|frame| Frame::of(frame, file)).collect();
        Self { sound, synced: scan.synced, is_version_1: false }
    }

    pub fn last(&self) -> u64 {
        self.sound.last().map_or(0, |frame| frame.number)
    }

    /// The number at which the first gap ends.
    pub fn first_gap(&self) -> Option<u64> {
        let at_start = self.sound.first().filter(|first| !first.is_first());
        let within = self.sound.windows(2).find(|pair| pair[0].number != pair[1].number.wrapping_sub(1));
        let next = at_start.or(within.map(|pair| &pair[1])).map(|frame| frame.number);
        next.or((self.synced > self.last()).then(|| self.synced.saturating_add(1)))
    }
}

#[derive(Default)]
pub struct Segment {
    /// The segment's own, and then those of frames from elsewhere.
    bytes: Vec<u8>,
    own_bytes: usize,
    pub frames: Frames,
    /// Damage was seen that may hide the last frames.
    pub end_is_in_doubt: bool,
    pub has_broken_end: bool,
    /// The file has shown damage.
    is_worn: bool,
    tail: Tail,
}

/// What it takes to go on writing a segment.
pub struct SegmentEnd {
    pub tail: Tail,
    /// The last frame, if it has to be made durable before it is mirrored.
    pub unmirrored: Vec<u8>,
}

impl Segment {
    pub fn records(&self, frame: &Frame) -> &[u8] {
        &self.bytes[frame.records.clone()]
    }

    /// If not, its entries are to leave it, and the file isn't used again.
    fn is_fit(&self) -> bool {
        !self.is_worn && !self.frames.is_version_1
    }

    pub fn end(&self) -> Option<SegmentEnd> {
        let unproved = self.frames.sound.last().filter(|last| last.number > self.frames.synced);
        let unmirrored = unproved.map_or(Vec::new(), |last| self.bytes[last.bytes.clone()].to_vec());
        self.is_fit().then(|| SegmentEnd { tail: self.tail.clone(), unmirrored })
    }

    /// Its sync may have failed, and no writer will see to that.
    pub fn is_unproved(&self, frame: &Frame) -> bool {
        !self.is_fit() && frame.number > self.frames.synced
    }

    /// Whether the segment itself may lack it. A last frame may have had a bit put right.
    pub fn may_lack(&self, frame: &Frame) -> bool {
        let is_borrowed = frame.bytes.start >= self.own_bytes;
        is_borrowed || self.is_unproved(frame) || (self.is_worn && frame.number == self.frames.last())
    }

    fn read(volume: &Volume, number: u64, mut bytes: Vec<u8>) -> io::Result<Self> {
        let (frames, scan) = read_file(volume, Kind::Segment, number, &mut bytes)?;
        let is_worn = scan.is_worn || frames.first_gap().is_some();
        let end_is_in_doubt = scan.may_hide_frames || (scan.is_worn && frames.is_version_1);
        let Scan { has_broken_end, tail, .. } = scan;
        let mut segment =
            Self { own_bytes: bytes.len(), bytes, frames, end_is_in_doubt, has_broken_end, is_worn, tail };
        let length = |kind| volume.path(kind, number).metadata().map_or(0, |file| file.len() as usize);
        let Frames { sound, synced, .. } = &segment.frames;
        let ends_in_a_trailer = !is_worn && sound.last().is_some_and(|last| last.number == *synced);
        let mirrored = length(Kind::Mirror);
        let needs_mirror = is_worn || mirrored > sound.iter().map(|frame| frame.bytes.len()).sum();
        if !needs_mirror {
            segment.fill_mirror(volume, number, mirrored);
        }
        for kind in needs_mirror.then_some(Kind::Mirror).into_iter().chain([Kind::Manifest]) {
            match segment.borrow_from(volume, kind, number) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) if ends_in_a_trailer => {
                    tracing::warn!("the log is sound, but a copy of it isn't: {error}")
                }
                outcome => outcome?,
            }
        }
        if segment.is_fit() {
            volume.last_frames().insert(number, segment.frames.last());
        }
        Ok(segment)
    }

    fn fill_mirror(&self, volume: &Volume, number: u64, mut mirrored: usize) {
        let durable = self.frames.sound.iter().filter(|frame| frame.number <= self.frames.synced);
        let lacking = Vec::from_iter(durable.filter_map(|frame| {
            let there = mirrored.min(frame.bytes.len());
            mirrored -= there;
            Some(&self.bytes[frame.bytes.clone()][there..]).filter(|rest| !rest.is_empty())
        }));
        if !lacking.is_empty() && self.is_fit() {
            Mirror::open(volume, number).write(lacking);
        }
    }

    /// Takes the frames that only another file has.
    fn borrow_from(&mut self, volume: &Volume, kind: Kind, number: u64) -> io::Result<()> {
        let (mut theirs, own) = (Vec::new(), &self.frames.sound);
        let (mut others, scan) = read_file(volume, kind, number, &mut theirs)?;
        self.is_worn |= scan.is_worn;
        let own =
            |frame: &Frame| own.binary_search_by_key(&frame.number, |it| it.number).ok().map(|it| &own[it]);
        if others.sound.iter().any(|frame| own(frame).is_some_and(|own| own.reach() != frame.reach())) {
            tracing::error!(segment = number, "the log's files are from different copies of this disk");
            (self.end_is_in_doubt, self.is_worn) = (true, true);
            return Ok(());
        }
        others.sound.retain(|frame| own(frame).is_none());
        if others.sound.is_empty() {
            return Ok(());
        }
        let (path, frames) = (volume.path(kind, number), others.sound.len());
        tracing::warn!(
            segment = number,
            frames,
            "the log is damaged, and {} has those frames",
            path.display()
        );
        File::open(path)?.sync_data()?;
        self.is_worn = true;
        self.end_is_in_doubt |= others.last() > self.frames.last();
        self.frames.synced = self.frames.synced.max(others.last());
        for frame in others.sound {
            let start = self.bytes.len();
            self.bytes.extend_from_slice(&theirs[frame.bytes]);
            let end = self.bytes.len();
            self.frames.sound.push(Frame {
                bytes: start..end,
                records: end - frame.records.len()..end,
                is_abridged: kind == Kind::Manifest,
                ..frame
            });
        }
        self.frames.sound.sort_by_key(|frame| frame.number);
        Ok(())
    }
}

fn read_file(volume: &Volume, kind: Kind, number: u64, bytes: &mut Vec<u8>) -> io::Result<(Frames, Scan)> {
    let path = volume.path(kind, number);
    let scan =
        File::open(&path).and_then(|file| Scan::read(&file, salt(volume.first_disk_id, number), bytes));
    let scan = match scan {
        // One bad sector may be all of a small file, and the log can do without its copies.
        Err(error) if kind != Kind::Segment && ebb_files::is_device_error(&error) && volume.answers() => {
            tracing::error!("{} can't be read, and is left out: {error}", path.display());
            bytes.clear();
            Scan { is_worn: true, ..Scan::default() }
        }
        scan => scan.map_err(in_context(&path))?,
    };
    Ok((Frames::of(volume, number, &scan, bytes), scan))
}

/// Holds one segment at a time.
pub struct Reader<'a> {
    volume: &'a Volume,
    /// Oldest first.
    pub numbers: Vec<u64>,
    held: (Option<u64>, Segment),
    /// The newest of those read that is damaged, or an earlier release's.
    pub newest_unfit: Option<u64>,
    pub oldest_read: u64,
}

impl<'a> Reader<'a> {
    pub fn new(volume: &'a Volume) -> io::Result<Self> {
        let mut numbers = volume.list(Kind::Segment)?;
        for number in &volume.list(Kind::Mirror)? | &volume.list(Kind::Manifest)? {
            if numbers.insert(number) {
                File::create_new(volume.path(Kind::Segment, number))?;
            }
        }
        // Touching fresh memory is half of a start's cost, so one buffer serves all segments.
        let lengths = numbers.iter().filter_map(|&number| volume.path(Kind::Segment, number).metadata().ok());
        let bytes = Vec::with_capacity(lengths.map(|file| file.len() as usize).max().unwrap_or(0));
        let (numbers, held) = (Vec::from_iter(numbers), (None, Segment { bytes, ..Segment::default() }));
        Ok(Self {
            volume,
            oldest_read: numbers.last().copied().unwrap_or(0),
            numbers,
            held,
            newest_unfit: None,
        })
    }

    pub fn read(&mut self, number: u64) -> io::Result<&Segment> {
        if self.held.0.take() != Some(number) {
            self.held.1 = Segment::read(self.volume, number, std::mem::take(&mut self.held.1.bytes))?;
        }
        self.held.0 = Some(number);
        self.newest_unfit = self.newest_unfit.max((!self.held.1.is_fit()).then_some(number));
        self.oldest_read = self.oldest_read.min(number);
        Ok(&self.held.1)
    }
}
