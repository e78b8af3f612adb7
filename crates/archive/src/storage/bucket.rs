//! Objects in S3-compatible storage.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path;
use object_store::{
    Certificate, ClientOptions, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode,
    RetryConfig,
};

use super::replies::{Checking, Refusal};
use super::{Backend, Silence, Storage};
use crate::Objects;

/// A request that is given up still sends the chunk that it has begun.
const CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone)]
struct Bucket {
    store: AmazonS3,
    /// The same with a checksum on each put. A bucket with Object Lock needs that, and some servers refuse it.
    summing: AmazonS3,
    needs_sums: Arc<AtomicBool>,
    prefix: Path,
    silence: Duration,
}

/// The objects under `prefix` in a bucket. `variables` are the environment's, of which the usual `AWS_*`
/// give the keys, the region and the endpoint.
pub fn bucket(
    name: &str,
    prefix: &str,
    variables: impl IntoIterator<Item = (String, String)>,
    deadline: Duration,
) -> io::Result<Arc<dyn Objects>> {
    // The library would not repeat a put whose connection was reset.
    let once = RetryConfig { max_retries: 0, ..Default::default() };
    let builder = settings(variables)?.with_bucket_name(name).with_retry(once);
    // Objects are deleted one at a time, and some servers lack the request for many.
    let builder = builder.with_http_connector(Checking).with_disable_bulk_delete(true);
    let summing = builder.clone().with_checksum_algorithm(Checksum::SHA256).build()?;
    let (store, needs_sums) = (builder.build()?, Arc::default());
    let prefix = Path::parse(prefix).map_err(io::Error::other)?;
    let place = format!("s3://{name}/{prefix}").trim_end_matches('/').into();
    let bucket = Bucket { store, summing, needs_sums, prefix, silence: Duration::MAX };
    Storage::start(place, bucket, deadline)
}

fn settings(variables: impl IntoIterator<Item = (String, String)>) -> io::Result<AmazonS3Builder> {
    // Plain HTTP is used only for an endpoint that is written with it. `Storage` keeps the deadline.
    let variables = BTreeMap::from_iter(variables);
    let options = trust(&variables)?.with_timeout_disabled().with_allow_http(true);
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
    // The library sends no password that a URL has, and prints it in every error.
    for key in [Endpoint, S3Endpoint] {
        if let Some(text) = builder.get_config_value(&key)
            && let Some((scheme, rest)) = text.split_once("://")
            && let Some(at) = rest.split('/').next().and_then(|it| it.rfind('@'))
        {
            builder = builder.with_config(key, format!("{scheme}://{}", &rest[at + 1..]));
        }
    }
    Ok(builder)
}

/// The system's certificates, of which there may be none, are loaded only if they are needed.
fn trust(variables: &BTreeMap<String, String>) -> io::Result<ClientOptions> {
    let value = |name: &str| variables.get(name).map(|it| it.trim()).filter(|it| !it.is_empty());
    let Some(path) = value("AWS_CA_BUNDLE") else {
        let endpoint = value("AWS_ENDPOINT_URL_S3").or(value("AWS_ENDPOINT_URL"));
        let is_plain = endpoint.is_some_and(|it| it.starts_with("http://"));
        return Ok(ClientOptions::new().with_no_system_certificates(is_plain));
    };
    let pem = std::fs::read(path)
        .map_err(|it| invalid(&format!("AWS_CA_BUNDLE cannot be read: {it}")))?;
    let all = Certificate::from_pem_bundle(&pem).ok().filter(|it| !it.is_empty());
    let all = all.ok_or_else(|| invalid("AWS_CA_BUNDLE must name a file of PEM certificates"))?;
    let options = ClientOptions::new().with_no_system_certificates(true);
    Ok(all.into_iter().fold(options, ClientOptions::with_root_certificate))
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why)
}

/// With its first cause, which the library leaves out.
fn failure(error: Error) -> io::Error {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    let first = causes.last().expect("there is one");
    let (text, cause) = (error.to_string(), first.to_string());
    let is_final = first.downcast_ref::<Refusal>().is_some_and(|it| !it.may_pass);
    let kind = if is_final { ErrorKind::PermissionDenied } else { ErrorKind::Other };
    io::Error::new(kind, if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}

impl Bucket {
    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    /// Dropping a request closes its connection, so the next try has another.
    async fn hear<T>(&self, answer: impl Future<Output = T>) -> io::Result<T> {
        let silent = |_| io::Error::new(ErrorKind::TimedOut, Silence(self.silence));
        tokio::time::timeout(self.silence, answer).await.map_err(silent)
    }

    /// It may take any time, while its bytes keep coming.
    async fn download(&self, path: &Path, range: Range<u64>) -> io::Result<Result<Bytes, Error>> {
        let options = GetOptions::new().with_range(Some(range));
        let (mut bytes, mut chunks) = match self.hear(self.store.get_opts(path, options)).await? {
            Ok(it) => {
                (Vec::with_capacity((it.range.end - it.range.start) as usize), it.into_stream())
            }
            Err(error) => return Ok(Err(error)),
        };
        loop {
            match self.hear(chunks.try_next()).await? {
                Ok(Some(chunk)) => bytes.extend_from_slice(&chunk),
                end => return Ok(end.map(|_| bytes.into())),
            }
        }
    }
}

impl Backend for Bucket {
    const IS_FOLDER: bool = false;

    fn may_pass(error: &io::Error) -> bool {
        error.kind() != ErrorKind::PermissionDenied
    }

    fn impatient(&self, silence: Duration) -> Self {
        Self { silence, ..self.clone() }
    }

    async fn get(self, name: String, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let path = self.path(&name);
        match self.download(&path, range.clone()).await? {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Error::NotFound { .. }) => Ok(None),
            // No error of its own says that the range starts past the end.
            Err(error) => match self.hear(self.store.head(&path)).await? {
                Ok(object) if object.size <= range.start => Ok(Some(Bytes::new())),
                _ => Err(failure(error)),
            },
        }
    }

    async fn put(self, name: String, bytes: Bytes, replaces: bool) -> io::Result<bool> {
        let mode = if replaces { PutMode::Overwrite } else { PutMode::Create };
        loop {
            let chunks = bytes.chunks(CHUNK_BYTES).map(|it| bytes.slice_ref(it)).collect();
            let is_summed = self.needs_sums.load(Relaxed);
            let store = if is_summed { &self.summing } else { &self.store };
            let path = self.path(&name);
            let error = match self.hear(store.put_opts(&path, chunks, mode.clone().into())).await? {
                Err(Error::AlreadyExists { .. }) if !replaces => return Ok(false),
                Err(error) => failure(error),
                Ok(_) => return Ok(true),
            };
            if is_summed || !error.to_string().contains("Content-MD5") {
                return Err(error);
            }
            self.needs_sums.store(true, Relaxed);
        }
    }

    async fn list(self, folder: String, of_folders: bool) -> io::Result<Vec<String>> {
        let folder = self.path(&folder);
        let listed =
            self.hear(self.store.list_with_delimiter(Some(&folder))).await?.map_err(failure)?;
        let paths = match of_folders {
            true => listed.common_prefixes,
            false => listed.objects.into_iter().map(|it| it.location).collect(),
        };
        let mut names = Vec::from_iter(paths.iter().filter_map(Path::filename).map(String::from));
        names.sort();
        Ok(names)
    }

    async fn delete(self, name: String) -> io::Result<()> {
        match self.hear(self.store.delete(&self.path(&name))).await? {
            Err(Error::NotFound { .. }) => Ok(()),
            deleted => deleted.map_err(failure),
        }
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
        settings(all).map_err(|it| it.to_string())
    };
    for (name, value) in [
        ("AWS_ACCESS_KEY_ID", ""),
        ("AWS_SECRET_ACCESS_KEY", " "),
        ("AWS_SESSION_TOKEN", "two\nlines"),
        ("AWS_REGION", "\"eu west\""),
        ("AWS_CA_BUNDLE", "/nowhere.pem"),
        ("AWS_CA_BUNDLE", "/dev/null"),
        ("AWS_ENDPOINT_URL", "127.0.0.1:9000"),
        ("AWS_ENDPOINT_URL", "localhost:9000"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:90000"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1/a b"),
    ] {
        assert!(with(name, value).unwrap_err().contains(name), "{name}={value}");
    }
    let key = AmazonS3ConfigKey::Client(object_store::ClientConfigKey::NoSystemCertificates);
    let does_without = |url| with("AWS_ENDPOINT_URL", url).unwrap().get_config_value(&key).unwrap();
    assert_eq!(
        ["http://127.0.0.1:9000", "https://127.0.0.1:9000"].map(does_without),
        ["true", "false"]
    );
    let saved_on_windows = with("AWS_ACCESS_KEY_ID", "test-key\r").unwrap();
    let key = saved_on_windows.get_config_value(&AmazonS3ConfigKey::AccessKeyId);
    assert_eq!(key.as_deref(), Some("test-key"));
}

#[test]
fn a_password_in_the_endpoint_reaches_no_request_and_so_no_error() {
    for (name, key) in [
        ("AWS_ENDPOINT_URL", AmazonS3ConfigKey::Endpoint),
        ("AWS_ENDPOINT_URL_S3", AmazonS3ConfigKey::S3Endpoint),
    ] {
        let url = "http://user:secret@127.0.0.1:9000/a@b";
        let all = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test"), (name, url)];
        let builder = settings(all.map(|(name, value)| (name.into(), value.into()))).unwrap();
        assert_eq!(builder.get_config_value(&key).unwrap(), "http://127.0.0.1:9000/a@b");
    }
}
