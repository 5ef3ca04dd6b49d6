//! Moves old ledger records out of the way, so that a ledger's length costs next to nothing.
//!
//! Decisions read only a member's newest record, and only while its removal is open. Once a cluster has enough
//! records before any such one, they are packed into a compressed page. Nothing but `ebb ledger` ever unpacks it.

use base64::{Engine, prelude::BASE64_STANDARD};
use ebb_api::{Error, Ledger, Record, Result, Stage};
use ebb_protocol::{ClusterId, MemberId};
use serde::{Deserialize, Serialize};

use super::{Entry, Transaction};

const RECORDS_PER_PAGE: usize = 256;
/// A long ledger that an earlier version stored is packed over many ticks.
const PAGES_PER_TICK: usize = 8;
const COMPRESSION_LEVEL: u8 = 6;

/// Consecutive records of one cluster's ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub cluster: ClusterId,
    /// The index of the record after its last.
    pub end: usize,
    /// Adoption must know these, however long ago they went.
    pub destroyed: Vec<MemberId>,
    /// JSON, in zlib's format, in Base64.
    packed: String,
}

impl Page {
    fn pack(cluster: ClusterId, first: usize, records: &[Record]) -> Page {
        let json = serde_json::to_vec(records).expect("a record is plain data");
        let destroyed = records.iter().filter(|record| record.stage == Stage::Destroyed);
        Page {
            cluster,
            end: first + records.len(),
            destroyed: destroyed.map(|record| record.member_id).collect(),
            packed: BASE64_STANDARD
                .encode(miniz_oxide::deflate::compress_to_vec_zlib(&json, COMPRESSION_LEVEL)),
        }
    }

    /// It ends at 0, so it stands for no record of the live ledger, in this release or the last.
    pub(super) fn of_salvage(cluster: ClusterId, records: &[Record]) -> Page {
        Page { end: 0, destroyed: Vec::new(), ..Page::pack(cluster, 0, records) }
    }

    /// Whether it holds what only a controller's set-aside log had. A cluster has one such page at most.
    pub fn is_salvage(&self) -> bool {
        self.end == 0
    }

    pub fn unpack(&self) -> Result<Vec<Record>> {
        let unpack = || {
            let json =
                miniz_oxide::inflate::decompress_to_vec_zlib(&BASE64_STANDARD.decode(&self.packed).ok()?);
            serde_json::from_slice(&json.ok()?).ok()
        };
        unpack()
            .ok_or_else(|| Error::failed(format!("the ledger's page before record {} is damaged", self.end)))
    }
}

impl Transaction<'_> {
    pub(super) fn archive_ledgers(&mut self) {
        let ledgers = self.objects().ledgers.iter();
        let pages = ledgers.flat_map(|(&cluster, ledger)| {
            let chunks = self.archivable(cluster, ledger).chunks(RECORDS_PER_PAGE).enumerate();
            chunks.map(move |(number, records)| {
                (cluster, ledger.first_index() + number * RECORDS_PER_PAGE, records)
            })
        });
        let pages =
            pages.take(PAGES_PER_TICK).map(|(cluster, first, it)| (first, Page::pack(cluster, first, it)));
        for (first, page) in Vec::from_iter(pages) {
            (first..page.end).for_each(|index| self.save(Entry::Archived(page.cluster, index)));
            self.save(Entry::Page(page));
        }
    }

    /// The last record of a live cluster stays, since its index says where the next one goes.
    fn archivable<'l>(&self, cluster: ClusterId, ledger: &'l Ledger) -> &'l [Record] {
        let records = ledger.records();
        if self.has_grave(cluster) {
            return records;
        }
        let is_needed = |(index, record): &(usize, &Record)| {
            record.stage.is_open()
                && ledger.newest(record.member_id).is_some_and(|(newest, _)| newest == *index)
        };
        let most = records.len().saturating_sub(1).min(PAGES_PER_TICK * RECORDS_PER_PAGE);
        let unneeded = (ledger.first_index()..).zip(&records[..most]).take_while(|it| !is_needed(it)).count();
        &records[..unneeded - unneeded % RECORDS_PER_PAGE]
    }
}
