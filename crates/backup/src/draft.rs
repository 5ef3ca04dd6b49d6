//! Uploads one replica's piece of a snapshot, leaving out the tables that the last one had.

use std::collections::HashMap;

use ebb_protocol::MemberId;
use ebb_protocol::backup::overlap;
use ebb_protocol::log::Position;

use crate::error::{Result, unless_bad};
use crate::format::{Kind, Piece, Table};
use crate::rows::Batch;
use crate::wire::Upload;
use crate::{Archive, Packer};

pub struct Draft {
    order: Upload,
    packer: Packer,
    /// By their checksums.
    usable: HashMap<u128, Table>,
    tables: Vec<Table>,
    own_bytes: u64,
}

impl Draft {
    pub async fn begin(archive: Archive, order: Upload) -> Result<Self> {
        let (usable, packer) =
            (usable_tables(&archive, &order).await?, Packer::new(&archive, Kind::Tables, order.step));
        Ok(Self { order, packer, usable, tables: Vec::new(), own_bytes: 0 })
    }

    /// Takes the replica's tables, oldest first. Returns for each whether its rows must be added.
    pub fn list(&mut self, checksums: impl Iterator<Item = Option<u128>>) -> Vec<bool> {
        let earlier = |checksum: Option<u128>| self.usable.get(&checksum?).cloned();
        let table = |checksum| earlier(checksum).unwrap_or(Table { checksum, chunks: Vec::new() });
        self.tables = checksums.map(table).collect();
        self.tables.iter().map(|table| table.chunks.is_empty()).collect()
    }

    pub async fn add(&mut self, table: usize, batch: Batch) -> Result<()> {
        let chunk = self.packer.add(batch).await?;
        self.own_bytes += chunk.bytes;
        self.tables[table].chunks.push(chunk);
        Ok(())
    }

    pub async fn finish(self, member: MemberId, position: Position) -> Result<Piece> {
        let Self { order: Upload { slots, step, .. }, mut packer, tables, own_bytes, .. } = self;
        let bytes: u64 = tables.iter().flat_map(|table| &table.chunks).map(|chunk| chunk.bytes).sum();
        let tables = packer.add_value(&tables).await?;
        packer.finish().await?;
        Ok(Piece { slots, member, position, step, tables, shared_bytes: bytes - own_bytes, own_bytes })
    }
}

async fn usable_tables(
    archive: &Archive,
    Upload { earlier, rereads, slots, .. }: &Upload,
) -> Result<HashMap<u128, Table>> {
    let mut usable = HashMap::new();
    let Some(earlier) = earlier else { return Ok(usable) };
    for mut table in unless_bad(archive.value::<Vec<Table>>(earlier).await)?.unwrap_or_default() {
        let Some(checksum) = table.checksum else { continue };
        table.chunks.retain(|chunk| overlap(&chunk.slots, slots));
        let mut is_sound = unless_bad(archive.check_presence(&table.chunks).await)?.is_ok();
        for chunk in &table.chunks {
            is_sound = is_sound && (!rereads || unless_bad(archive.rows(chunk).await)?.is_ok());
        }
        usable.extend(is_sound.then_some((checksum, table)));
    }
    Ok(usable)
}
