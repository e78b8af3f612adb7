//! JSON-RPC to a node's public port.

use std::fmt::{self, Display, Formatter};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use forewarn_bench::Url;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use ureq::tls::{RootCerts, TlsConfig};

/// Far above the largest block with its receipts.
const REPLY_BYTES_MAX: u64 = 1 << 30;
pub const CONNECTIONS_KEPT: usize = 128;
const QUOTA_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Endpoint {
    /// A node or a balancer, by http:// or https://. A client's key is read from FOREWARN_CLIENT_KEY, unless the URL has one
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:8545")]
    pub rpc: String,
}

pub struct Client {
    url: Url,
    agent: ureq::Agent,
}

#[derive(Deserialize)]
struct Reply {
    /// A gateway's own errors may be JSON too, but lack this.
    #[serde(rename = "jsonrpc")]
    _version: String,
    #[serde(default, deserialize_with = "even_if_null")]
    result: Option<Box<RawValue>>,
    error: Option<Value>,
}

fn even_if_null<'a, D: Deserializer<'a>>(json: D) -> Result<Option<Box<RawValue>>, D::Error> {
    Deserialize::deserialize(json).map(Some)
}

/// A JSON-RPC error, as against no answer.
#[derive(Debug)]
pub struct CallError {
    pub code: Option<i64>,
    pub message: String,
}

impl Display for CallError {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        out.write_str(&self.message)
    }
}

impl std::error::Error for CallError {}

impl Client {
    /// `address` is a URL or `host:port`.
    pub fn new(address: &str, timeout: Duration) -> Result<Self> {
        let tls = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build();
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let config = config
            .max_idle_connections(CONNECTIONS_KEPT)
            .max_idle_connections_per_host(CONNECTIONS_KEPT);
        let agent = config.tls_config(tls).timeout_global(Some(timeout)).build().new_agent();
        Ok(Self { url: address.parse()?, agent })
    }

    /// Waits out the client's quota.
    pub fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let deadline = Instant::now() + QUOTA_PATIENCE;
        let unreadable = || format!("{} gave no JSON-RPC answer to {method}", self.url);
        let Reply { result, error, .. } = loop {
            let reply: Reply =
                serde_json::from_slice(&self.post(&request)?).with_context(unreadable)?;
            match reply.error.as_ref().and_then(|it| it["data"]["retryAfterMs"].as_u64()) {
                Some(ms) if Instant::now() < deadline => {
                    thread::sleep(Duration::from_millis(ms).min(QUOTA_PATIENCE))
                }
                _ => break reply,
            }
        };
        if let Some(error) = error {
            let message = error["message"].as_str().unwrap_or("an error with no message").into();
            return Err(CallError { code: error["code"].as_i64(), message })
                .context(method.to_owned());
        }
        serde_json::from_str(result.with_context(unreadable)?.get()).with_context(unreadable)
    }

    pub fn health(&self) -> Result<Value> {
        Ok(self.agent.get(format!("{}health", self.url)).call()?.body_mut().read_json()?)
    }

    fn post(&self, request: &Value) -> Result<Vec<u8>> {
        let post = self.agent.post(self.url.to_string());
        let post =
            self.url.authorization.iter().fold(post, |post, it| post.header("authorization", it));
        let unanswered = || format!("no answer from {}", self.url);
        let mut response = post.send_json(request).with_context(unanswered)?;
        // A node gives no other server error, so it is a gateway's, whatever its body says.
        let status = response.status();
        ensure!(!status.is_server_error() || status == 503, "{}: HTTP {status}", unanswered());
        let body = response.body_mut().with_config().limit(REPLY_BYTES_MAX).read_to_vec();
        body.with_context(unanswered)
    }
}
