//! [`Objects`] in a folder or in S3-compatible storage. Opening either does no I/O on it.
//!
//! Calls run on the storage's own threads, so one that hangs holds its caller only until the deadline.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, ListResult, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::Objects;
use crate::objects::BadSector;

/// Under way at once. Those that have outlived their deadline count, so a volume that hangs takes no more
/// threads or memory than this.
const CALLS_MAX: usize = 16;
/// Far longer than any deadline.
const DRAFT_AGE_MAX: Duration = Duration::from_secs(3600);
const RETRIES_MAX: usize = 2;

/// Calls to any folder that have outlived their deadline.
static HUNG_CALLS: AtomicUsize = AtomicUsize::new(0);

/// Whether a thread is stuck in a folder. The process cannot end, or be replaced, until it is back.
pub fn has_hung_folder() -> bool {
    HUNG_CALLS.load(Relaxed) > 0
}

struct Storage {
    place: String,
    store: Arc<dyn ObjectStore>,
    prefix: Path,
    /// It must exist. The library would make it, and would take a volume that is away for an empty one.
    root: Option<PathBuf>,
    deadline: Duration,
    calls: Arc<Semaphore>,
    runtime: Option<Runtime>,
}

/// The objects under `root`, which is absolute. No call takes longer than `deadline`.
pub fn folder(root: &std::path::Path, deadline: Duration) -> io::Result<Arc<dyn Objects>> {
    let prefix = Path::from_absolute_path(root).map_err(io::Error::other)?;
    let store = Arc::new(LocalFileSystem::new().with_fsync(true));
    Storage::start(root.display().to_string(), store, prefix, Some(root.into()), deadline)
}

/// The objects under `prefix` in a bucket. `variables` are the environment's, of which the usual `AWS_*`
/// give the keys, the region and the endpoint.
pub fn bucket(
    name: &str,
    prefix: &str,
    variables: impl IntoIterator<Item = (String, String)>,
    deadline: Duration,
) -> io::Result<Arc<dyn Objects>> {
    let retry =
        RetryConfig { max_retries: RETRIES_MAX, retry_timeout: deadline, ..Default::default() };
    let builder = settings(variables, deadline)?.with_bucket_name(name).with_retry(retry);
    let store = Arc::new(builder.build()?);
    let path = Path::parse(prefix).map_err(io::Error::other)?;
    let place = format!("s3://{name}/{path}").trim_end_matches('/').into();
    Storage::start(place, store, path, None, deadline)
}

fn settings(
    variables: impl IntoIterator<Item = (String, String)>,
    deadline: Duration,
) -> io::Result<AmazonS3Builder> {
    // Plain HTTP is used only for an endpoint that is written with it.
    let options = ClientOptions::new().with_timeout(deadline).with_allow_http(true);
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in variables {
        if let (true, Ok(key)) = (name.starts_with("AWS_"), name.to_lowercase().parse())
            && !value.trim().is_empty()
        {
            builder = builder.with_config(key, value.trim());
        }
    }
    // Without them the library would ask a cloud's metadata address.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    if keys.iter().any(|key| builder.get_config_value(key).is_none()) {
        return Err(invalid("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"));
    }
    // The library panics on what it cannot put in a request, and that would end the node.
    use AmazonS3ConfigKey::{AccessKeyId, Endpoint, Region, S3Endpoint, Token};
    let values =
        |keys: &[_]| Vec::from_iter(keys.iter().flat_map(|it| builder.get_config_value(it)));
    if !values(&[AccessKeyId, Token]).concat().chars().all(|it| it.is_ascii_graphic()) {
        return Err(invalid("AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN has a stray character"));
    }
    let is_in_name = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
    if !values(&[Region]).concat().chars().all(is_in_name) {
        return Err(invalid("AWS_REGION must be a name such as eu-west-1"));
    }
    let is_url = |text: &String| {
        let is_web = url::Url::parse(text).is_ok_and(|it| matches!(it.scheme(), "http" | "https"));
        is_web && text.parse::<http::Uri>().is_ok_and(|it| it.scheme().is_some())
    };
    if !values(&[Endpoint, S3Endpoint]).iter().all(is_url) {
        return Err(invalid("AWS_ENDPOINT_URL must be a URL such as https://s3.example.com:9000"));
    }
    Ok(builder)
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why)
}

fn os_cause<'a>(error: &'a (dyn std::error::Error + 'static)) -> Option<&'a io::Error> {
    let causes = std::iter::successors(Some(error), |it| it.source());
    causes.filter_map(|it| it.downcast_ref::<io::Error>()).find(|it| it.raw_os_error().is_some())
}

/// systemd applies `ReadWritePaths` only when it starts the unit, and only to folders that exist then.
pub fn with_advice(error: io::Error) -> io::Error {
    if os_cause(&error).is_none_or(|it| it.kind() != ErrorKind::ReadOnlyFilesystem) {
        return error;
    }
    io::Error::other(format!(
        "it cannot be written (under systemd, list it in ReadWritePaths, and run `systemctl restart \
         forewarn` once it exists): {error}"
    ))
}

impl Storage {
    fn start(
        place: String,
        store: Arc<dyn ObjectStore>,
        prefix: Path,
        root: Option<PathBuf>,
        deadline: Duration,
    ) -> io::Result<Arc<dyn Objects>> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("archive-io").enable_all().build()?;
        let (calls, runtime) = (Arc::new(Semaphore::new(CALLS_MAX)), Some(runtime));
        Ok(Arc::new(Self { place, store, prefix, root, deadline, calls, runtime }))
    }

    fn names(&self, folder: &str, pick: fn(ListResult) -> Vec<Path>) -> io::Result<Vec<String>> {
        let listed = self.call(folder, |store, path| async move {
            store.list_with_delimiter(Some(&path)).await
        })?;
        let paths = pick(listed);
        let mut names = Vec::from_iter(paths.iter().filter_map(Path::filename).map(String::from));
        names.sort();
        Ok(names)
    }

    fn call<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        name: &str,
        request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> io::Result<T> {
        metrics::counter!("forewarn_archive_requests_total").increment(1);
        let path = self.prefix.parts().chain(Path::from(name).parts()).collect();
        let (request, root) = (request(self.store.clone(), path), self.root.clone());
        let weight = usize::from(root.is_some());
        let answer = async move {
            if let Some(root) = root {
                tokio::fs::metadata(root).await?;
            }
            request.await.map_err(|it| with_advice(it.into()))
        };
        let (sender, answered) = mpsc::sync_channel::<io::Result<T>>(1);
        let (turn, deadline) = (self.calls.clone().acquire_owned(), self.deadline);
        self.runtime.as_ref().expect("it is not dropped").spawn(async move {
            if let Ok(_turn) = tokio::time::timeout(deadline, turn).await {
                let mut answer = pin!(answer);
                if let Ok(answer) = tokio::time::timeout(deadline, &mut answer).await {
                    return drop(sender.send(answer));
                }
                HUNG_CALLS.fetch_add(weight, Relaxed);
                drop(answer.await);
                HUNG_CALLS.fetch_sub(weight, Relaxed);
            }
        });
        let silent = |_| io::Error::new(ErrorKind::TimedOut, format!("no answer in {deadline:?}"));
        let answer = answered.recv_timeout(deadline).map_err(silent).flatten();
        answer.map_err(|error| io::Error::new(error.kind(), format!("{self}: {error}")))
    }
}

impl Objects for Storage {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        const EIO: i32 = 5;
        self.call(name, |store, path| async move {
            match store.get_range(&path, range.clone()).await {
                Ok(bytes) => Ok(Ok(Some(bytes))),
                Err(Error::NotFound { .. }) => Ok(Ok(None)),
                Err(error) if os_cause(&error).is_some_and(|it| it.raw_os_error() == Some(EIO)) => {
                    Ok(Err(io::Error::other(BadSector(error.to_string()))))
                }
                // No error of its own says that the range starts past the end.
                Err(error) => match store.head(&path).await {
                    Ok(object) if object.size <= range.start => Ok(Ok(Some(Bytes::new()))),
                    _ => Err(error),
                },
            }
        })?
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.call(name, |store, path| async move {
            match store.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => Ok(false),
                put => put.map(|_| true),
            }
        })
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.call(name, |store, path| async move { store.put(&path, bytes.into()).await.map(drop) })
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.names(folder, |listed| listed.objects.into_iter().map(|it| it.location).collect())
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.names(folder, |listed| listed.common_prefixes)
    }

    /// The library writes a file as `NAME#N` first.
    fn tidy(&self, folder: &str) -> io::Result<()> {
        let Some(dir) = self.root.as_ref().map(|it| it.join(folder)) else { return Ok(()) };
        let sweep = move || {
            for file in std::fs::read_dir(dir).into_iter().flatten().flatten() {
                let age = || file.metadata().ok()?.modified().ok()?.elapsed().ok();
                if file.file_name().to_string_lossy().contains('#') && age() > Some(DRAFT_AGE_MAX) {
                    let _ = std::fs::remove_file(file.path());
                }
            }
        };
        self.call(folder, |_, _| async { Ok(tokio::task::spawn_blocking(sweep).await?) })
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.call(name, |store, path| async move {
            match store.delete(&path).await {
                Err(Error::NotFound { .. }) => Ok(()),
                deleted => deleted,
            }
        })
    }
}

impl Display for Storage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.place)
    }
}

impl Drop for Storage {
    /// Waits for no call, since one may hang.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// No client is built here.
#[test]
fn variables_that_are_missing_or_mistyped_are_refused_by_name() {
    let with = |name: &str, value: &str| {
        let mut all = std::collections::BTreeMap::from([
            ("AWS_ACCESS_KEY_ID", "test-key"),
            ("AWS_SECRET_ACCESS_KEY", "test-secret"),
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:9000"),
        ]);
        all.insert(name, value);
        let all = all.into_iter().map(|(name, value)| (name.into(), value.into()));
        settings(all, Duration::from_secs(1)).map_err(|it| it.to_string())
    };
    for (name, value) in [
        ("AWS_ACCESS_KEY_ID", ""),
        ("AWS_SECRET_ACCESS_KEY", " "),
        ("AWS_SESSION_TOKEN", "two\nlines"),
        ("AWS_REGION", "\"eu west\""),
        ("AWS_ENDPOINT_URL", "127.0.0.1:9000"),
        ("AWS_ENDPOINT_URL", "localhost:9000"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:90000"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1/a b"),
    ] {
        assert!(with(name, value).unwrap_err().contains(name), "{name}={value}");
    }
    let saved_on_windows = with("AWS_ACCESS_KEY_ID", "test-key\r").unwrap();
    let key = saved_on_windows.get_config_value(&AmazonS3ConfigKey::AccessKeyId);
    assert_eq!(key.as_deref(), Some("test-key"));
}
