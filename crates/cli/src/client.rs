//! JSON-RPC to a node's public port.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// Far above the largest block with its receipts.
const REPLY_BYTES_MAX: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct Endpoint {
    /// Any node's JSON-RPC address, over plain HTTP
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:8545", value_parser = plain_http)]
    pub rpc: String,
}

fn plain_http(address: &str) -> Result<String> {
    let is_plain = address.split_once("://").is_none_or(|(it, _)| it.eq_ignore_ascii_case("http"));
    ensure!(is_plain, "only http:// is spoken here; name a node's own port, not a balancer's TLS");
    Ok(address.into())
}

pub struct Client {
    url: String,
    agent: ureq::Agent,
}

#[derive(Deserialize)]
struct Reply {
    result: Option<Box<RawValue>>,
    error: Option<Value>,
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
    pub fn new(address: &str, timeout: Duration) -> Self {
        let url =
            if address.contains("://") { address.into() } else { format!("http://{address}") };
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        Self { url, agent: config.timeout_global(Some(timeout)).build().new_agent() }
    }

    pub fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let response = self.agent.post(&self.url).send_json(request);
        let body = response.and_then(|mut response| {
            response.body_mut().with_config().limit(REPLY_BYTES_MAX).read_to_vec()
        });
        let body = body.with_context(|| format!("no answer from {}", self.url))?;
        let unreadable = || format!("{} gave no JSON-RPC answer to {method}", self.url);
        let Reply { result, error } = serde_json::from_slice(&body).with_context(unreadable)?;
        if let Some(error) = error {
            let message = error["message"].as_str().unwrap_or("an error with no message").into();
            return Err(CallError { code: error["code"].as_i64(), message })
                .context(method.to_owned());
        }
        serde_json::from_str(result.as_deref().map_or("null", RawValue::get))
            .with_context(unreadable)
    }
}
