//! The folder or bucket that holds one cluster's backups. Whatever is read from it is checked.

use std::collections::HashMap;
use std::fs::Permissions;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::ClusterId;
use ebb_protocol::backup::{Location, Row};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Error, Result};
use crate::format::{self, Chunk, HEAD, Head, STEPS, Step, VERSION};
use crate::rows;

const PATIENCE: Duration = Duration::from_secs(30);
pub(crate) const CALLS_AT_ONCE: usize = 16;
/// A store's errors may quote these.
const SECRETS: [&str; 3] = ["AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_ACCESS_KEY_ID"];
/// A folder on another machine must list so many files within [`PATIENCE`].
const MOST_SYNCED_SINGLY: usize = 1000;
const LONGEST_MESSAGE: usize = 500;

#[derive(Clone)]
pub struct Archive {
    url: Arc<str>,
    store: Arc<dyn ObjectStore>,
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
    pub(crate) fn over(store: Arc<dyn ObjectStore>) -> Self {
        Self { url: "memory:".into(), store }
    }

    async fn connect(url: &str, creates: bool) -> Result<Self> {
        let own = url.to_owned();
        let opened = timeout(PATIENCE, spawn_blocking(move || open_store(&own, creates))).await;
        let store = opened.map_err(|error| failure(url, &error))?.map_err(|error| failure(url, &error))??;
        Ok(Self { url: url.trim_end_matches('/').into(), store })
    }

    /// For before anything is built on the archive, since a folder may have only just been copied into place.
    pub async fn sync(&self) -> Result<()> {
        let Ok(Location::Folder(folder)) = Location::parse(&self.url) else { return Ok(()) };
        let folder = folder.to_owned();
        let syncing = timeout(
            PATIENCE,
            spawn_blocking(move || ebb_files::sync_found_or_disk(&folder, MOST_SYNCED_SINGLY)),
        );
        async { syncing.await?? }.await.map_err(|error| failure(&self.url, &error))
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub(crate) fn damaged(&self, object: impl std::fmt::Display) -> Error {
        Error::Damaged(format!("{}/{object}", self.url))
    }

    async fn call<T>(&self, object: &str, call: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        let name = || format!("{}/{object}", self.url);
        timeout(PATIENCE, call).await.map_err(|error| failure(&self.url, &error))?.map_err(
            |error| match error {
                object_store::Error::NotFound { .. } => Error::Missing(name()),
                object_store::Error::AlreadyExists { .. } => Error::Taken(name()),
                error => failure(&self.url, &error),
            },
        )
    }

    pub(crate) async fn put(&self, object: &str, bytes: Vec<u8>, mode: PutMode) -> Result<()> {
        let put = self.call(object, self.store.put_opts(&object.into(), bytes.into(), mode.into())).await;
        put.map(drop).map_err(|error| self.of_bucket(error))
    }

    /// Keeps other users of the machine out of a subfolder, since whoever made the archive's folder may have left that open.
    pub(crate) async fn make_private(&self, subfolder: &str) -> Result<()> {
        let Ok(Location::Folder(folder)) = Location::parse(&self.url) else { return Ok(()) };
        let make = async {
            let _ = tokio::fs::create_dir(folder.join(subfolder)).await;
            tokio::fs::set_permissions(folder.join(subfolder), Permissions::from_mode(0o700)).await
        };
        // Some file systems have no permissions, and the upload says whatever else is wrong.
        timeout(PATIENCE, make).await.map(drop).map_err(|error| failure(&self.url, &error))
    }

    /// Explains the error of a call that names no object, where "missing" can only mean the bucket.
    fn of_bucket(&self, error: Error) -> Error {
        match error {
            Error::Missing(_) => Error::Store(format!("{}: there is no such bucket", self.url)),
            error => error,
        }
    }

    pub(crate) async fn put_sealed(&self, object: &str, value: &impl Serialize, mode: PutMode) -> Result<()> {
        let mut bytes = postcard::to_stdvec(&(VERSION, value)).expect("memory takes any value");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.put(object, bytes, mode).await
    }

    pub(crate) async fn get_sealed<T: DeserializeOwned>(&self, object: &str) -> Result<T> {
        let bytes = self.call(object, async { self.store.get(&object.into()).await?.bytes().await }).await?;
        match bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash) {
            Some(([VERSION, body @ ..], _)) => postcard::from_bytes(body).map_err(|_| self.damaged(object)),
            Some(_) => Err(Error::Refused(format!("{} was written by a later release of Ebb", self.url))),
            None => Err(self.damaged(object)),
        }
    }

    pub async fn head(&self) -> Result<Head> {
        self.get_sealed(HEAD).await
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
        let step: Step = self.get_sealed(&object).await?;
        if (step.cluster, step.moment.step) == (cluster, number) {
            Ok(step)
        } else {
            Err(self.damaged(object))
        }
    }

    async fn chunk(&self, chunk: &Chunk) -> Result<Bytes> {
        let (object, range) = (chunk.object.to_string(), chunk.offset..chunk.offset + chunk.bytes);
        let stored = self.call(&object, self.store.get_range(&object.as_str().into(), range)).await;
        if let Err(Error::Store(_)) = stored {
            // Stores have no common error for a range past the end.
            self.check_presence([chunk]).await?;
        }
        let stored = stored?;
        let body = stored.strip_prefix(&[VERSION]).filter(|_| xxh3_64(&stored) == chunk.hash);
        let plain = body.and_then(|body| lz4_flex::decompress_size_prepended(body).ok());
        plain.map(Bytes::from).ok_or_else(|| self.damaged(object))
    }

    pub async fn rows(&self, chunk: &Chunk) -> Result<Vec<Row>> {
        rows::decode(&self.chunk(chunk).await?).ok_or_else(|| self.damaged(chunk.object))
    }

    pub async fn value<T: DeserializeOwned>(&self, chunk: &Chunk) -> Result<T> {
        postcard::from_bytes(&self.chunk(chunk).await?).map_err(|_| self.damaged(chunk.object))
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
            let found = self.call(&object, self.store.head(&object.as_str().into())).await?;
            if found.size < end { Err(self.damaged(object)) } else { Ok(()) }
        })
    }

    /// The folders and objects directly in a folder.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<Path>> {
        let found = self.call(folder, self.store.list_with_delimiter(Some(&folder.into()))).await;
        let found = found.map_err(|error| self.of_bucket(error))?;
        Ok(found.objects.into_iter().map(|it| it.location).chain(found.common_prefixes).collect())
    }

    pub(crate) async fn delete(&self, object: Path) -> Result<()> {
        match self.call(object.as_ref(), self.store.delete(&object)).await {
            Err(Error::Missing(_)) => Ok(()),
            other => other,
        }
    }
}

fn open_store(url: &str, creates: bool) -> Result<Arc<dyn ObjectStore>> {
    match Location::parse(url).map_err(|why| Error::Refused(why.into()))? {
        Location::Folder(folder) => {
            if creates {
                let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
                made.map_err(|error| failure(url, &error))?;
            }
            std::fs::read_dir(folder).map_err(|error| match error.kind() {
                std::io::ErrorKind::NotFound => Error::Missing(url.into()),
                _ => failure(url, &error),
            })?;
            let store = LocalFileSystem::new_with_prefix(folder).map_err(|error| failure(url, &error))?;
            Ok(Arc::new(store.with_fsync(true).with_automatic_cleanup(true)))
        }
        Location::S3 { bucket, prefix } => {
            #[allow(deprecated, reason = "the other provider needs cmake to build")]
            let _ = rustls::crypto::ring::default_provider().install_default();
            let retry = RetryConfig { max_retries: 3, retry_timeout: PATIENCE / 3, ..RetryConfig::default() };
            // Plain HTTP is used only if the endpoint's variable asks for it.
            let builder = AmazonS3Builder::from_env().with_allow_http(true).with_retry(retry);
            let store = builder.with_bucket_name(bucket).build().map_err(|error| failure(url, &error))?;
            let prefix = Path::parse(prefix).map_err(|error| failure(url, &error))?;
            Ok(Arc::new(PrefixStore::new(store, prefix)))
        }
    }
}

fn failure(url: &str, error: &dyn std::error::Error) -> Error {
    let mut text = error.to_string();
    let root = std::iter::successors(error.source(), |cause| cause.source()).last().map(|it| it.to_string());
    if let Some(root) = root.filter(|root| !text.contains(root)) {
        text = format!("{root}: {text}");
    }
    for secret in SECRETS.iter().filter_map(|name| std::env::var(name).ok()).filter(|it| !it.is_empty()) {
        text = text.replace(&secret, "***");
    }
    let text = String::from_iter(text.chars().filter(|it| !it.is_control()).take(LONGEST_MESSAGE));
    Error::Store(format!("{url}: {text}"))
}
