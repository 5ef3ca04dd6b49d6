//! Spare copies of the store's header.
//!
//! redb writes its only header in place at every commit, and a power cut may leave anything in a block that is being
//! written. So each sync also writes the header to one of two blocks in a file beside the store, in turn. The other block
//! has the header of the commit before, which is the last that anybody was told of.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ebb_files::block::BlockFormat;

const SPARE: BlockFormat = BlockFormat { tag: *b"EBH1", seed: 0 };
const BLOCK_BYTES: usize = 4096;
/// redb's header fits in this, and the rest of its first block is zeros.
const HEADER_BYTES: usize = 512;
/// Every sound header begins with this.
const MAGIC: &[u8] = b"redb\x1a\n\xa9\r\n";

#[derive(Debug)]
pub struct SpareHeaders {
    store: File,
    spares: File,
    /// The number of the last one that was saved, which also picks its block.
    number: u64,
    header: Vec<u8>,
}

pub fn path_beside(store: &Path) -> PathBuf {
    store.with_extension("headers")
}

impl SpareHeaders {
    /// Puts the newest spare in place of a header that is spoilt.
    pub fn open(store_path: &Path) -> io::Result<Self> {
        let path = path_beside(store_path);
        let spares = ebb_files::open_private(&path)?;
        let bytes = std::fs::read(&path)?;
        let saved = bytes
            .chunks(BLOCK_BYTES)
            .filter_map(|it| postcard::from_bytes::<(u64, Vec<u8>)>(SPARE.body(it)?).ok());
        let (number, header) = saved.max().unwrap_or_default();
        let store = File::options().read(true).write(true).open(store_path)?;
        if header.starts_with(MAGIC) && read_header(&store)?.is_some_and(|found| !found.starts_with(MAGIC)) {
            tracing::warn!("the first block of {} is spoilt, so its spare is used", store_path.display());
            store.write_all_at(&padded(header.clone()), 0)?;
            store.sync_data()?;
        }
        Ok(Self { store, spares, number, header })
    }

    /// Durably saves the header that the store has now, if it is sound and has changed.
    pub fn save(&mut self) -> io::Result<()> {
        let Some(header) = read_header(&self.store)?.filter(|it| it.starts_with(MAGIC) && *it != self.header)
        else {
            return Ok(());
        };
        let number = self.number + 1;
        self.spares
            .write_all_at(&padded(SPARE.encode(&(number, &header))), number % 2 * BLOCK_BYTES as u64)?;
        self.spares.sync_data()?;
        (self.number, self.header) = (number, header);
        Ok(())
    }
}

fn read_header(store: &File) -> io::Result<Option<Vec<u8>>> {
    let mut header = vec![0; HEADER_BYTES];
    match store.read_exact_at(&mut header, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(header)),
    }
}

fn padded(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.resize(BLOCK_BYTES, 0);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Store;

    fn spoil(path: &Path, block: u64) {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0x5a; BLOCK_BYTES], block * BLOCK_BYTES as u64).unwrap();
    }

    #[test]
    fn a_spoilt_header_never_becomes_the_spare() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("store.redb");
        drop(Store::open(&path).unwrap());
        let sound = std::fs::read(&path).unwrap();
        std::fs::remove_file(path_beside(&path)).unwrap();
        spoil(&path, 0);
        assert!(Store::open(&path).is_err());
        std::fs::write(&path, sound).unwrap();
        Store::open(&path).unwrap();
    }

    #[test]
    fn a_power_cut_that_spoils_the_blocks_being_written_costs_at_most_that_commit() {
        let folder = tempfile::tempdir().unwrap();
        let (running, image) = (folder.path().join("running.redb"), folder.path().join("image.redb"));
        let (store, _) = Store::open(&running).unwrap();
        for count in 1..=4 {
            let before = std::fs::read(path_beside(&running)).unwrap();
            store
                .write([(format!("key {count}"), Some(b"value".to_vec().into()))].into_iter().collect())
                .unwrap();
            let after = std::fs::read(path_beside(&running)).unwrap();
            let written = u64::from(before[..BLOCK_BYTES] == after[..BLOCK_BYTES]);
            for spoils_the_spare in [false, true] {
                std::fs::copy(&running, &image).unwrap();
                std::fs::write(path_beside(&image), &after).unwrap();
                spoil(&image, 0);
                if spoils_the_spare {
                    spoil(&path_beside(&image), written);
                }
                assert_eq!(Store::open(&image).unwrap().1.len(), count - usize::from(spoils_the_spare));
            }
        }
    }
}
