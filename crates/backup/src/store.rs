//! Carries out calls to a folder or a bucket, in this process.

use std::fs::Permissions;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::backup::Location;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientOptions, GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::error::{Error, Result};
use crate::variables::{self, Variables};

/// For a sign of life.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// An upload fails once it would have ended at this rate.
const SLOWEST_BYTES_PER_SECOND: u64 = 8 << 10;
/// A folder on another machine must list so many files within [`PATIENCE`].
const MOST_SYNCED_SINGLY: usize = 1000;
const LONGEST_MESSAGE: usize = 500;

#[derive(Serialize, Deserialize)]
pub enum Call {
    Open { creates: bool },
    Sync,
    MakePrivate(String),
    Put { object: String, bytes: Bytes, overwrites: bool },
    Get { object: String, range: Option<Range<u64>> },
    Size(String),
    List(String),
    Delete(String),
}

/// A call fills in one of these at most.
#[derive(Default, Serialize, Deserialize)]
pub struct Reply {
    pub bytes: Bytes,
    pub size: u64,
    pub paths: Vec<String>,
}

impl Call {
    pub fn patience(&self) -> Duration {
        let bytes = match self {
            Call::Put { bytes, .. } => bytes.len() as u64,
            // Many share the link.
            Call::Get { range: Some(range), .. } => 8 * (range.end - range.start),
            _ => 0,
        };
        PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
    }
}

pub struct Store {
    url: String,
    /// With the variables by which it was made.
    client: Mutex<Option<(Variables, Arc<dyn ObjectStore>)>>,
}

impl Store {
    pub fn new(url: &str, client: Option<Arc<dyn ObjectStore>>) -> Self {
        Self { url: url.into(), client: Mutex::new(client.map(|it| (variables::current(), it))) }
    }

    pub async fn call(&self, call: Call) -> Result<Reply> {
        let (client, mut reply) = (self.client(&call).await?, Reply::default());
        let folder = match Location::parse(&self.url) {
            Ok(Location::Folder(folder)) => Some(folder.to_owned()),
            _ => None,
        };
        match (call, folder) {
            (Call::Sync, Some(folder)) => {
                let sync = move || ebb_files::sync_found_or_disk(&folder, MOST_SYNCED_SINGLY);
                async { spawn_blocking(sync).await? }.await.map_err(|error| failure(&self.url, &error))?;
            }
            (Call::MakePrivate(name), Some(folder)) => {
                // Some file systems have no permissions, and the upload says whatever else is wrong.
                let _ = tokio::fs::create_dir(folder.join(&name)).await;
                let _ = tokio::fs::set_permissions(folder.join(name), Permissions::from_mode(0o700)).await;
            }
            (Call::Open { .. } | Call::Sync | Call::MakePrivate(_), _) => {}
            (Call::Put { object, bytes, overwrites }, _) => {
                let mode = if overwrites { PutMode::Overwrite } else { PutMode::Create };
                let put = client.put_opts(&self.path(&object)?, bytes.into(), mode.into()).await;
                put.map_err(|error| self.of_bucket(&object, error))?;
            }
            (Call::Get { object, range }, _) => reply.bytes = self.get(&client, &object, range).await?,
            (Call::Size(object), _) => {
                let found = client.head(&self.path(&object)?).await;
                reply.size = found.map_err(|error| self.of_object(&object, error))?.size;
            }
            (Call::List(folder), _) => {
                let found = client.list_with_delimiter(Some(&self.path(&folder)?)).await;
                let found = found.map_err(|error| self.of_bucket(&folder, error))?;
                let paths = found.objects.into_iter().map(|it| it.location).chain(found.common_prefixes);
                reply.paths = paths.map(String::from).collect();
            }
            (Call::Delete(object), _) => {
                client.delete(&self.path(&object)?).await.map_err(|error| self.of_object(&object, error))?
            }
        }
        Ok(reply)
    }

    async fn client(&self, call: &Call) -> Result<Arc<dyn ObjectStore>> {
        let (mut known, variables) = (self.client.lock().await, variables::current());
        known.take_if(|(then, _)| *then != variables || matches!(call, Call::Open { .. }));
        if let Some((_, client)) = &*known {
            return Ok(client.clone());
        }
        let (url, own, creates) =
            (self.url.clone(), variables.clone(), matches!(call, Call::Open { creates: true }));
        let client = spawn_blocking(move || connect(&url, &own, creates)).await;
        let client = client.map_err(|error| failure(&self.url, &error))??;
        Ok(known.insert((variables, client)).1.clone())
    }

    async fn get(&self, client: &dyn ObjectStore, object: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let (silent, failed) = (|error| failure(&self.url, &error), |error| self.of_object(object, error));
        let (path, options) = (self.path(object)?, GetOptions::new().with_range(range));
        let found =
            timeout(PATIENCE, client.get_opts(&path, options)).await.map_err(silent)?.map_err(failed)?;
        if matches!(found.payload, GetResultPayload::File(..)) {
            return found.bytes().await.map_err(failed);
        }
        let (mut stream, mut parts) = (found.into_stream(), Vec::new());
        while let Some(part) = timeout(PATIENCE, stream.try_next()).await.map_err(silent)?.map_err(failed)? {
            parts.push(part);
        }
        Ok(parts.concat().into())
    }

    fn path(&self, name: &str) -> Result<Path> {
        Path::parse(name).map_err(|error| failure(&self.url, &error))
    }

    fn of_object(&self, object: &str, error: object_store::Error) -> Error {
        match error {
            object_store::Error::NotFound { .. } => Error::Missing(format!("{}/{object}", self.url)),
            object_store::Error::AlreadyExists { .. } => Error::Taken(format!("{}/{object}", self.url)),
            error => failure(&self.url, &error),
        }
    }

    /// For a call where "missing" can only mean the bucket.
    fn of_bucket(&self, object: &str, error: object_store::Error) -> Error {
        match self.of_object(object, error) {
            Error::Missing(_) => Error::Store(format!("{}: there is no such bucket", self.url)),
            error => error,
        }
    }
}

fn connect(url: &str, variables: &Variables, creates: bool) -> Result<Arc<dyn ObjectStore>> {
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
            let builder =
                AmazonS3Builder::new().with_client_options(ClientOptions::new().with_timeout_disabled());
            let known =
                variables.iter().filter_map(|(name, it)| Some((name.to_lowercase().parse().ok()?, it)));
            let builder = known.fold(builder, |builder, (key, value)| builder.with_config(key, value));
            // Plain HTTP is used only if the endpoint's variable asks for it.
            let builder = builder.with_allow_http(true).with_retry(retry);
            let store = builder.with_bucket_name(bucket).build().map_err(|error| failure(url, &error))?;
            let prefix = Path::parse(prefix).map_err(|error| failure(url, &error))?;
            Ok(Arc::new(PrefixStore::new(store, prefix)))
        }
    }
}

pub fn failure(url: &str, error: &dyn std::error::Error) -> Error {
    let mut text = error.to_string();
    let root = std::iter::successors(error.source(), |cause| cause.source()).last().map(|it| it.to_string());
    if let Some(root) = root.filter(|root| !text.contains(root)) {
        text = format!("{root}: {text}");
    }
    let text = variables::without_secrets(text);
    let text = String::from_iter(text.chars().filter(|it| !it.is_control()).take(LONGEST_MESSAGE));
    Error::Store(format!("{url}: {text}"))
}
