//! Parity at the end of a table, from which a bad sector anywhere in the file is worked out again.
//!
//! | Part | Bytes |
//! |---|---|
//! | The body: rows, index, filter and contents, then zeros, the label and the footer | Whole pages of 4 KiB |
//! | For each stripe, the XOR of its pages | A page each |
//! | For each page of the body, its XXH3 | 8 each |
//! | The footer again | [`FOOTER_BYTES`] |
//!
//! There is a stripe for each 64 pages, and at least one. Pages are dealt to the stripes in turn, so a run of bad pages
//! falls on different ones. The layout follows from the file's length, which the manifest has.
//!
//! No sector has both the body and what follows it. If the body is sound, the rest is computed from it.

use std::fs::File;
use std::io;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::footer::FOOTER_BYTES;
use super::meta::TableMeta;
use crate::disk::direct::{self, BLOCK_BYTES as PAGE_BYTES};

const PAGES_IN_A_STRIPE: usize = 64;
const SECTOR_BYTES: usize = 512;
const SECTORS_IN_A_PAGE: usize = PAGE_BYTES / SECTOR_BYTES;
const SUM_BYTES: usize = size_of::<u64>();
const PAGES_IN_A_READ: usize = 64;

/// Bytes, after the offset at which they belong.
pub type Patch = (u64, Vec<u8>);

#[derive(Clone, Copy)]
struct Layout {
    /// Of the body.
    pages: usize,
}

impl Layout {
    fn of_file(bytes: u64) -> Option<Self> {
        let most = bytes as usize / PAGE_BYTES;
        let fitting = (1..=most).rev().map(|pages| Self { pages }).find(|it| it.file_bytes() <= bytes);
        fitting.filter(|layout| layout.file_bytes() == bytes)
    }

    fn stripes(self) -> usize {
        (self.pages / PAGES_IN_A_STRIPE).max(1)
    }

    fn file_bytes(self) -> u64 {
        offset_of(self.pages + self.stripes()) + (self.pages * SUM_BYTES + FOOTER_BYTES) as u64
    }
}

fn offset_of(page: usize) -> u64 {
    (page * PAGE_BYTES) as u64
}

pub fn sum_of(page: &[u8]) -> [u8; SUM_BYTES] {
    xxh3_64(page).to_le_bytes()
}

/// Where the body's last page is, and where its sum is, if a table with parity can be this long.
pub fn last_page(file_bytes: u64) -> Option<(u64, u64)> {
    Some((offset_of(Layout::of_file(file_bytes)?.pages - 1), file_bytes - (SUM_BYTES + FOOTER_BYTES) as u64))
}

fn xor(target: &mut [u8], other: &[u8]) {
    target.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

/// Takes a body, and gives what must follow it.
struct Encoder {
    layout: Layout,
    parity: Vec<u8>,
    /// And the footer, after the last page.
    sums: Vec<u8>,
    hasher: Xxh3Default,
}

impl Encoder {
    fn new(layout: Layout) -> Self {
        Self {
            layout,
            parity: vec![0; layout.stripes() * PAGE_BYTES],
            sums: Vec::new(),
            hasher: Xxh3Default::new(),
        }
    }

    fn add(&mut self, page: &[u8]) {
        let number = self.sums.len() / SUM_BYTES;
        xor(&mut self.parity[number % self.layout.stripes() * PAGE_BYTES..], page);
        self.sums.extend(sum_of(page));
        self.hasher.update(page);
        if number + 1 == self.layout.pages {
            self.sums.extend(&page[page.len().saturating_sub(FOOTER_BYTES)..]);
        }
    }

    /// With the checksum of the whole file.
    fn finish(mut self) -> (Vec<u8>, u128) {
        self.parity.append(&mut self.sums);
        self.hasher.update(&self.parity);
        (self.parity, self.hasher.digest128())
    }
}

/// What must follow a file that is just a body, and the checksum of both. `see` is shown the body as it was read.
pub fn encode(body: &File, mut see: impl FnMut(&[u8])) -> io::Result<(Vec<u8>, u128)> {
    let mut encoder = Encoder::new(Layout { pages: body.metadata()?.len() as usize / PAGE_BYTES });
    direct::read(body, |piece| {
        see(piece);
        piece.chunks(PAGE_BYTES).for_each(|page| encoder.add(page));
    })?;
    Ok(encoder.finish())
}

/// What follows a file's body, as it is stored and as it is computed from the body that was read.
struct Reading {
    layout: Layout,
    stored: Vec<u8>,
    computed: Vec<u8>,
    /// Of that body and the computed part.
    checksum: u128,
    unreadable: Vec<usize>,
}

fn read(file: &File, file_bytes: u64) -> Option<Reading> {
    let layout = Layout::of_file(file_bytes)?;
    let (mut encoder, mut stored, mut unreadable) = (Encoder::new(layout), Vec::new(), Vec::new());
    let all_pages = (file_bytes as usize).div_ceil(PAGE_BYTES);
    for first in (0..all_pages).step_by(PAGES_IN_A_READ) {
        let pages = first..all_pages.min(first + PAGES_IN_A_READ);
        for (number, page) in pages.clone().zip(read_pages(file, pages, &mut unreadable).chunks(PAGE_BYTES)) {
            if number < layout.pages { encoder.add(page) } else { stored.extend(page) }
        }
        // A drive may take seconds over each.
        if unreadable.len() > layout.stripes() + PAGES_IN_A_READ {
            return None;
        }
    }
    let (computed, checksum) = encoder.finish();
    stored.truncate(computed.len());
    Some(Reading { layout, stored, computed, checksum, unreadable })
}

/// The checksum that the file was written with, if the parity or the pages' sums agree with its body. With it comes
/// whether the rest is sound too.
pub fn lost_checksum(file: &File, file_bytes: u64) -> Option<(u128, bool)> {
    let Reading { layout, stored, computed, checksum, unreadable } = read(file, file_bytes)?;
    let (parity, sums) = (layout.stripes() * PAGE_BYTES, layout.pages * SUM_BYTES);
    let agrees = |part: std::ops::Range<usize>| stored[part.clone()] == computed[part];
    (agrees(0..parity) || agrees(parity..parity + sums))
        .then(|| (checksum, stored == computed && unreadable.is_empty()))
}

/// What can be put right in the file, each patch confirmed by a checksum. The parity is patched only once the body is sound.
pub fn patches(file: &File, meta: &TableMeta) -> Vec<Patch> {
    let Some(Reading { layout, stored, computed, checksum, unreadable }) = read(file, meta.bytes) else {
        return Vec::new();
    };
    if checksum != meta.checksum {
        return rebuild_pages(file, layout, &stored, computed);
    }
    // A page of zeros passes even if it can't be read.
    let zeros = unreadable.iter().filter(|page| **page < layout.pages);
    let zeros = zeros.map(|page| (offset_of(*page), vec![0; PAGE_BYTES]));
    let has_its_length = file.metadata().is_ok_and(|found| found.len() == meta.bytes);
    let is_sound = stored == computed && unreadable.is_empty() && has_its_length;
    zeros.chain((!is_sound).then_some((offset_of(layout.pages), computed))).collect()
}

/// Zeros stand in for the pages that can't be read, which are listed.
fn read_pages(file: &File, pages: std::ops::Range<usize>, unreadable: &mut Vec<usize>) -> Vec<u8> {
    match direct::read_blocks(file, offset_of(pages.start), pages.len()) {
        Ok(bytes) => bytes,
        Err(_) if pages.len() > 1 => {
            pages.flat_map(|page| read_pages(file, page..page + 1, unreadable)).collect()
        }
        Err(_) => {
            unreadable.push(pages.start);
            vec![0; PAGE_BYTES]
        }
    }
}

/// The stored and the computed parity of a stripe differ by the XOR of the errors in its pages.
fn rebuild_pages(file: &File, layout: Layout, stored: &[u8], mut computed: Vec<u8>) -> Vec<Patch> {
    let (errors, found_sums) = computed.split_at_mut(layout.stripes() * PAGE_BYTES);
    xor(errors, stored);
    let (sums, found_sums) = (stored[errors.len()..].as_chunks().0, found_sums.as_chunks::<SUM_BYTES>().0);
    let mut patches = Vec::new();
    for (stripe, errors) in errors.chunks(PAGE_BYTES).enumerate() {
        let pages = (stripe..layout.pages).step_by(layout.stripes());
        for page in pages.filter(|&page| sums[page] != found_sums[page]).take(SECTORS_IN_A_PAGE) {
            let found = read_pages(file, page..page + 1, &mut Vec::new());
            let rebuilt = correct(&found, errors, u64::from_le_bytes(sums[page]));
            patches.extend(rebuilt.map(|bytes| (offset_of(page), bytes)));
        }
    }
    patches
}

/// Some of the errors may be in other pages. Trying each set of sectors tells them apart, unless two share a sector's place.
fn correct(page: &[u8], errors: &[u8], sum: u64) -> Option<Vec<u8>> {
    let corrected = |chosen: u32| {
        let mut page = page.to_vec();
        let sectors = page.chunks_mut(SECTOR_BYTES).zip(errors.chunks(SECTOR_BYTES)).enumerate();
        sectors
            .filter(|(place, _)| chosen >> place & 1 == 1)
            .for_each(|(_, (sector, errors))| xor(sector, errors));
        page
    };
    (1..1 << SECTORS_IN_A_PAGE).rev().map(corrected).find(|page| xxh3_64(page) == sum)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use rand::{Rng, SeedableRng};

    use super::*;

    fn sound_file(pages: usize) -> (Vec<u8>, TableMeta) {
        let (file, mut bytes) = (tempfile::tempfile().unwrap(), vec![0; pages * PAGE_BYTES]);
        rand::rngs::SmallRng::seed_from_u64(1).fill(&mut bytes[..]);
        file.write_all_at(&bytes, 0).unwrap();
        let (rest, checksum) = encode(&file, |_| {}).unwrap();
        bytes.extend(rest);
        let meta = TableMeta { bytes: bytes.len() as u64, checksum, ..TableMeta::default() };
        (bytes, meta)
    }

    /// The pages that are still wrong after a repair. No patch may be.
    fn left_bad(pages: usize, spoil: impl Fn(&mut Vec<u8>)) -> Vec<usize> {
        let ((sound, meta), file) = (sound_file(pages), tempfile::tempfile().unwrap());
        let mut bytes = sound.clone();
        spoil(&mut bytes);
        file.write_all_at(&bytes, 0).unwrap();
        for (offset, patch) in (0..2).flat_map(|_| patches(&file, &meta)) {
            assert!(sound[offset as usize..].starts_with(&patch));
            file.write_all_at(&patch, offset).unwrap();
        }
        bytes.resize(sound.len(), 0);
        file.read_exact_at(&mut bytes, 0).unwrap();
        let pairs = bytes.chunks(PAGE_BYTES).zip(sound.chunks(PAGE_BYTES)).enumerate();
        pairs.filter(|(_, (found, sound))| found != sound).map(|(page, _)| page).collect()
    }

    #[test]
    fn a_length_gives_back_its_layout() {
        for pages in 1..1000 {
            let bytes = Layout { pages }.file_bytes();
            assert_eq!(Layout::of_file(bytes).map(|layout| layout.pages), Some(pages));
            assert!(Layout::of_file(bytes + 1).is_none());
        }
        assert_eq!(Layout { pages: 130 }.file_bytes(), 132 * 4096 + 130 * 8 + 62);
    }

    #[test]
    fn as_many_pages_in_a_row_are_repaired_as_there_are_stripes() {
        let zero = |count| move |bytes: &mut Vec<u8>| bytes[10 * PAGE_BYTES..][..count * PAGE_BYTES].fill(0);
        assert_eq!(left_bad(260, zero(4)), [0; 0]);
        assert_eq!(left_bad(260, zero(5)), [10, 14]);
    }

    #[test]
    fn bad_sectors_of_one_stripe_are_repaired_unless_they_have_one_place_in_their_pages() {
        let zero = |sectors: [usize; 3]| {
            move |bytes: &mut Vec<u8>| {
                sectors.iter().for_each(|at| bytes[at * SECTOR_BYTES..][..SECTOR_BYTES].fill(0))
            }
        };
        assert_eq!(left_bad(5, zero([0, 9, 5 * 8 + 2])), [0; 0]);
        assert_eq!(left_bad(5, zero([0, 9, 17])), [1, 2]);
    }

    #[test]
    fn parity_that_was_cut_off_is_computed_again() {
        assert_eq!(left_bad(70, |bytes| bytes.truncate(70 * PAGE_BYTES)), [0; 0]);
    }
}
