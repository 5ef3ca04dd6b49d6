//! Uploads one replica's piece of a base, leaving out the tables that the last one had.

use std::collections::HashMap;

use ebb_protocol::MemberId;
use ebb_protocol::backup::overlap;
use ebb_protocol::log::Position;

use crate::error::{Result, unless_bad};
use crate::format::{Kind, Piece, Table};
use crate::rows::Batch;
use crate::wire::Upload;
use crate::{Archive, Digest, Packer};

pub struct Draft {
    archive: Archive,
    digest: Digest,
    order: Upload,
    packer: Packer,
    /// By their checksums.
    usable: HashMap<u128, Table>,
    tables: Vec<Table>,
    own_bytes: u64,
}

impl Draft {
    pub async fn begin(archive: Archive, order: Upload, digest: Digest) -> Result<Self> {
        let (usable, packer) =
            (usable_tables(&archive, &order).await?, Packer::new(&archive, Kind::Tables, order.step));
        Ok(Self { archive, digest, order, packer, usable, tables: Vec::new(), own_bytes: 0 })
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
        let Self { order: Upload { slots, step, rereads, .. }, mut packer, tables, own_bytes, .. } = self;
        let bytes: u64 = tables.iter().flat_map(|table| &table.chunks).map(|chunk| chunk.bytes).sum();
        let tables = packer.add_value(&(tables, self.digest)).await?;
        packer.finish().await?;
        let piece =
            Piece { slots, member, position, step, tables, shared_bytes: bytes - own_bytes, own_bytes };
        if rereads && piece.shared_bytes > 0 {
            self.archive.check_piece(&piece, &piece.slots, |_, _| ()).await?;
        }
        Ok(piece)
    }
}

async fn usable_tables(
    archive: &Archive,
    Upload { earlier, slots, .. }: &Upload,
) -> Result<HashMap<u128, Table>> {
    let mut usable = HashMap::new();
    let Some(earlier) = earlier else { return Ok(usable) };
    // Release 0.4.0 left some keys out of its tables, so they may not give the digest.
    let earlier = unless_bad(archive.tables(earlier).await)?.ok().filter(|it| it.1.is_some());
    for mut table in earlier.unwrap_or_default().0 {
        let Some(checksum) = table.checksum else { continue };
        table.chunks.retain(|chunk| overlap(&chunk.slots, slots));
        let is_sound = unless_bad(archive.check_presence(&table.chunks).await)?.is_ok();
        usable.extend(is_sound.then_some((checksum, table)));
    }
    Ok(usable)
}
