//! A store in memory, whose calls fail at random, before or after they take effect.

use std::fmt;
use std::sync::{Arc, Mutex};

use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use rand::Rng;
use rand::rngs::StdRng;

#[derive(Clone, Debug)]
pub struct Faulty {
    pub sound: Arc<InMemory>,
    /// With the share of calls that fail.
    pub faults: Arc<Mutex<(StdRng, f64)>>,
    /// How long the next uploads take, last first.
    pub delays: Arc<Mutex<Vec<std::time::Duration>>>,
}

impl Faulty {
    fn fault(&self) -> Result<()> {
        let (random, share) = &mut *self.faults.lock().unwrap();
        if random.random_bool(*share) {
            Err(Error::Generic { store: "test", source: "a fault".into() })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Faulty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sound.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Faulty {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.fault()?;
        let delay = self.delays.lock().unwrap().pop();
        futures::future::OptionFuture::from(delay.map(tokio::time::sleep)).await;
        self.fault().and(self.sound.put_opts(path, payload, options).await)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.fault().and(self.sound.get_opts(path, options).await)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        self.sound.delete_stream(paths.map(move |path| this.fault().and(path)).boxed())
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.fault().and(self.sound.list_with_delimiter(folder).await)
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.sound.list(folder)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.sound.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.sound.copy_opts(from, to, options).await
    }
}
