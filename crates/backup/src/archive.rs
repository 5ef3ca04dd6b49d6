//! The folder or bucket that holds one cluster's backups. Whatever is read from it is checked.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::ClusterId;
use ebb_protocol::backup::{Location, Row};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Error, Result, unless_bad};
use crate::format::{self, Chunk, HEAD, Head, STEPS, Step, Table, VERSION};
use crate::store::{Call, PATIENCE, Reply, Store, failure};
use crate::worker::Worker;
use crate::{Digest, rows};

pub(crate) const CALLS_AT_ONCE: usize = 16;
const SLOW_UPLOAD_COUNTS_FOR: Duration = Duration::from_mins(10);

#[derive(Clone)]
pub struct Archive {
    url: Arc<str>,
    access: Access,
    /// The longest recent upload, and when it ended.
    slowest: Arc<Mutex<Option<(Duration, Instant)>>>,
}

#[derive(Clone)]
enum Access {
    Direct(Arc<Store>),
    Through(Worker),
}

/// A value, and the one that may follow it.
fn decode<T: DeserializeOwned, U: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(T, Option<U>)> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    Ok((value, (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?))
}

impl Archive {
    pub async fn open(url: &str) -> Result<Self> {
        Self::connect(url, false).await
    }

    /// Makes a folder that is missing, for its owner alone.
    pub async fn create(url: &str) -> Result<Self> {
        Self::connect(url, true).await
    }

    #[cfg(test)]
    pub(crate) fn over(client: Arc<dyn object_store::ObjectStore>) -> Self {
        let access = Access::Direct(Store::new("memory:", Some(client)).into());
        Self { url: "memory:".into(), access, slowest: Arc::default() }
    }

    async fn connect(url: &str, creates: bool) -> Result<Self> {
        let url = url.trim_end_matches('/');
        let worker =
            matches!(Location::parse(url), Ok(Location::Folder(_))).then(|| Worker::of(url)).flatten();
        let access = worker.map_or_else(|| Access::Direct(Store::new(url, None).into()), Access::Through);
        let archive = Self { url: url.into(), access, slowest: Arc::default() };
        archive.call(Call::Open { creates }).await?;
        Ok(archive)
    }

    /// For before anything is built on the archive, since a folder may have only just been copied into place.
    pub async fn sync(&self) -> Result<()> {
        self.call(Call::Sync).await.map(drop)
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub(crate) fn damaged(&self, object: impl std::fmt::Display) -> Error {
        Error::Damaged(format!("{}/{object}", self.url))
    }

    async fn call(&self, call: Call) -> Result<Reply> {
        match &self.access {
            Access::Direct(store) => timeout(call.patience(), store.call(call))
                .await
                .map_err(|error| failure(&self.url, &error))?,
            Access::Through(worker) => worker.call(&self.url, call).await,
        }
    }

    pub(crate) async fn put(&self, object: &str, bytes: Vec<u8>, mode: PutMode) -> Result<()> {
        let overwrites = mode == PutMode::Overwrite;
        self.call(Call::Put { object: object.into(), bytes: bytes.into(), overwrites }).await.map(drop)
    }

    /// For a large object with a name of its own. An upload shows no progress, so one that is lost looks like a slow one. It
    /// is sent again once it has taken far longer than recent ones, and each try gets more time.
    pub(crate) async fn upload(&self, object: &str, bytes: Bytes) -> Result<()> {
        let slowest = || self.slowest.lock().expect("a panic ends the process");
        slowest().take_if(|(_, ended)| ended.elapsed() > SLOW_UPLOAD_COUNTS_FOR);
        let mut limit = slowest().map_or(PATIENCE, |(took, _)| PATIENCE.max(3 * took));
        loop {
            let put = Call::Put { object: object.into(), bytes: bytes.clone(), overwrites: true };
            let began = Instant::now();
            if let Ok(reply) = timeout(limit, self.call(put)).await {
                let mut slowest = slowest();
                return reply.map(|_| *slowest = slowest.max(Some((began.elapsed(), Instant::now()))));
            }
            // If the store answers nothing at all, another member must stand in.
            _ = unless_bad(self.call(Call::Size(object.into())).await)?;
            limit *= 3;
        }
    }

    /// Keeps other users of the machine out of a subfolder, since whoever made the archive's folder may have left that open.
    pub(crate) async fn make_private(&self, subfolder: &str) -> Result<()> {
        self.call(Call::MakePrivate(subfolder.into())).await.map(drop)
    }

    pub(crate) async fn put_sealed(&self, object: &str, value: &impl Serialize, mode: PutMode) -> Result<()> {
        let mut bytes = postcard::to_stdvec(&(VERSION, value)).expect("memory takes any value");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.put(object, bytes, mode).await
    }

    async fn get_sealed<T: DeserializeOwned, U: DeserializeOwned>(
        &self,
        object: &str,
    ) -> Result<(T, Option<U>)> {
        let bytes = self.call(Call::Get { object: object.into(), range: None }).await?.bytes;
        match bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash) {
            Some(([VERSION, body @ ..], _)) => decode(body).map_err(|_| self.damaged(object)),
            Some(_) => Err(Error::Refused(format!("{} was written by a later release of Ebb", self.url))),
            None => Err(self.damaged(object)),
        }
    }

    pub async fn head(&self) -> Result<Head> {
        Ok(self.get_sealed::<_, ()>(HEAD).await?.0)
    }

    pub(crate) async fn step_in(&self, object: &str) -> Result<Step> {
        let (step, notes) = self.get_sealed(object).await?;
        Ok(Step { notes, ..step })
    }

    pub async fn is_unused(&self) -> Result<bool> {
        match self.head().await {
            Err(Error::Missing(_)) => Ok(self.list(STEPS).await?.is_empty()),
            Err(Error::Damaged(_)) => Ok(false),
            head => head.map(|_| false),
        }
    }

    pub async fn step(&self, cluster: ClusterId, number: u64) -> Result<Step> {
        let object = format::path(STEPS, number);
        let step = self.step_in(&object).await?;
        if (step.cluster, step.moment.step) == (cluster, number) {
            Ok(step)
        } else {
            Err(self.damaged(object))
        }
    }

    /// A chunk as it is stored.
    pub(crate) async fn fetch(&self, chunk: &Chunk) -> Result<Bytes> {
        let (object, range) = (chunk.object.to_string(), Some(chunk.offset..chunk.offset + chunk.bytes));
        let stored = self.call(Call::Get { object, range }).await;
        if let Err(Error::Store(_)) = stored {
            // Stores have no common error for a range past the end.
            self.check_presence([chunk]).await?;
        }
        Ok(stored?.bytes)
    }

    fn unpack(&self, chunk: &Chunk, stored: &[u8]) -> Result<Bytes> {
        let body = stored.strip_prefix(&[VERSION]).filter(|_| xxh3_64(stored) == chunk.hash);
        let plain = body.and_then(|body| lz4_flex::decompress_size_prepended(body).ok());
        plain.map(Bytes::from).ok_or_else(|| self.damaged(chunk.object))
    }

    pub(crate) fn rows_in(&self, chunk: &Chunk, stored: &[u8]) -> Result<Vec<Row>> {
        rows::decode(&self.unpack(chunk, stored)?).ok_or_else(|| self.damaged(chunk.object))
    }

    pub async fn rows(&self, chunk: &Chunk) -> Result<Vec<Row>> {
        self.rows_in(chunk, &self.fetch(chunk).await?)
    }

    pub async fn value<T: DeserializeOwned>(&self, chunk: &Chunk) -> Result<T> {
        let plain = self.unpack(chunk, &self.fetch(chunk).await?)?;
        postcard::from_bytes(&plain).map_err(|_| self.damaged(chunk.object))
    }

    /// Those of a piece.
    pub async fn tables(&self, list: &Chunk) -> Result<(Vec<Table>, Option<Digest>)> {
        decode(&self.unpack(list, &self.fetch(list).await?)?).map_err(|_| self.damaged(list.object))
    }

    /// That their objects are there, and long enough.
    pub fn check_presence<'a, I>(&self, chunks: I) -> impl Future<Output = Result<()>> + use<'_, I>
    where
        I: IntoIterator<Item = &'a Chunk>,
    {
        let mut ends = HashMap::new();
        for chunk in chunks {
            let end: &mut u64 = ends.entry(chunk.object.to_string()).or_default();
            *end = (chunk.offset + chunk.bytes).max(*end);
        }
        stream::iter(ends).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, move |(object, end)| async move {
            let found = self.call(Call::Size(object.clone())).await?;
            if found.size < end { Err(self.damaged(object)) } else { Ok(()) }
        })
    }

    /// The folders and objects directly in a folder.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<Path>> {
        Ok(self.call(Call::List(folder.into())).await?.paths.into_iter().flat_map(Path::parse).collect())
    }

    pub(crate) async fn delete(&self, object: Path) -> Result<()> {
        match self.call(Call::Delete(object.into())).await {
            Err(Error::Missing(_)) => Ok(()),
            other => other.map(drop),
        }
    }
}
