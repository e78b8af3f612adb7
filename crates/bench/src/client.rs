//! JSON-RPC over plain HTTP/1.1 with keep-alive: the framing, and a blocking client.
//!
//! The load generator shares its cores with the ledger, and a general HTTP client would cost it
//! several times what everything else does.

use std::borrow::Cow;
use std::ffi::OsStr;
use std::fmt;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U64};
use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::ClientRequestBuilder;

use crate::model::LogDigest;
use crate::{Url, tunnel};

/// EIP-1474's code for a call that was turned away, and may be tried again.
pub const LIMIT_EXCEEDED: i64 = -32005;
const RESPONSE_BYTES_MAX: usize = 256 << 20;
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq, Eq)]
pub struct Endpoint {
    /// Where to send plain HTTP.
    pub address: SocketAddr,
    url: Url,
    /// The lines that name the host and carry the key.
    headers: String,
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(text.contains("://"), "the URL must begin with http:// or https://");
        let url: Url = text.parse()?;
        let (host, port) = (url.host.as_str(), if url.is_tls { 443 } else { 80 });
        let name = host.rsplit_once(':').filter(|_| !host.ends_with(']')).map_or(host, |it| it.0);
        let name = name.trim_matches(['[', ']']);
        let address = host
            .to_socket_addrs()
            .or_else(|_| (host.trim_matches(['[', ']']), port).to_socket_addrs())
            .ok();
        let address = address.and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
        let address = address.with_context(|| format!("cannot resolve {host}"))?;
        let address = if url.is_tls { tunnel::open(name, address)? } else { address };
        let key = url.authorization.as_ref().map(|it| format!("authorization: {it}\r\n"));
        Ok(Self { address, headers: format!("host: {host}\r\n{}", key.unwrap_or_default()), url })
    }
}

/// Parses an [`Endpoint`]. clap's own error would repeat the URL, and its key.
#[derive(Clone)]
pub(crate) struct EndpointParser;

impl clap::builder::TypedValueParser for EndpointParser {
    type Value = Endpoint;

    fn parse_ref(
        &self,
        _: &clap::Command,
        _: Option<&clap::Arg>,
        url: &OsStr,
    ) -> Result<Endpoint, clap::Error> {
        let invalid = |cause| {
            clap::Error::raw(
                clap::error::ErrorKind::InvalidValue,
                format!("--endpoints: {cause:#}\n"),
            )
        };
        url.to_string_lossy().parse().map_err(invalid)
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.url.fmt(formatter)
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.url.fmt(formatter)
    }
}

impl Endpoint {
    /// As the URL names them.
    pub(crate) fn host_and_port(&self) -> (&str, u16) {
        let host = self.url.host.as_str();
        let named = host.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
        named.unwrap_or((host, if self.url.is_tls { 443 } else { 80 }))
    }

    /// The request that opens a WebSocket.
    pub fn handshake(&self) -> Result<ClientRequestBuilder> {
        let Url { host, path, authorization, .. } = &self.url;
        let request = ClientRequestBuilder::new(format!("ws://{host}{path}").parse()?);
        Ok(authorization
            .iter()
            .fold(request, |request, it| request.with_header("authorization", it)))
    }

    /// Appends a request that posts `body`.
    pub fn put_request(&self, out: &mut Vec<u8>, body: &[u8]) {
        let Self { url: Url { path, .. }, headers, .. } = self;
        let length = body.len();
        write!(
            out,
            "POST {path} HTTP/1.1\r\n{headers}content-type: application/json\r\n\
             content-length: {length}\r\n\r\n"
        )
        .expect("writing to memory");
        out.extend_from_slice(body);
    }
}

pub struct Response<'a> {
    pub status: u16,
    pub body: Cow<'a, [u8]>,
}

impl<'a> Response<'a> {
    /// The response at the start of `bytes`, if all of it is there.
    pub fn parse(bytes: &'a [u8]) -> Result<Option<Self>> {
        ensure!(
            bytes.len() <= RESPONSE_BYTES_MAX,
            "the response is over {RESPONSE_BYTES_MAX} bytes"
        );
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(start) = head.parse(bytes)? else { return Ok(None) };
        let length = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
        let body = match length {
            Some(length) => {
                bytes[start..].get(..str::from_utf8(length.value)?.parse()?).map(Cow::from)
            }
            None => join_chunks(&bytes[start..])?.map(Cow::from),
        };
        Ok(body.map(|body| Self { status: head.code.unwrap_or_default(), body }))
    }
}

fn join_chunks(mut bytes: &[u8]) -> Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    loop {
        let size = httparse::parse_chunk_size(bytes).map_err(|_| anyhow!("bad chunk size"))?;
        let httparse::Status::Complete((start, size)) = size else { return Ok(None) };
        let Some((chunk, [_, _, rest @ ..])) = bytes[start..].split_at_checked(size as usize)
        else {
            return Ok(None);
        };
        if size == 0 {
            return Ok(Some(body));
        }
        body.extend_from_slice(chunk);
        bytes = rest;
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct RpcError {
    pub code: i64,
    pub message: String,
    #[serde(default)]
    pub data: Value,
}

impl RpcError {
    /// Another call with the same bytes was the one that succeeded, so there is a receipt to fetch.
    pub fn is_duplicate(&self) -> bool {
        self.code == 4 && self.message.starts_with("duplicate:")
    }

    /// A fill gives its other failures this code too, but not these words.
    pub fn is_revert(&self) -> bool {
        self.code == 3 && self.message.starts_with("execution reverted")
    }

    /// The node did not take the call, and another may.
    pub fn is_turned_away(&self) -> bool {
        self.message.contains("did not take this copy")
    }
}

impl fmt::Display for RpcError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} (code {})", self.message, self.code)
    }
}

impl std::error::Error for RpcError {}

/// The answer to one call. A `null` result is `None`.
#[derive(Debug, Deserialize)]
pub struct Reply<T> {
    pub id: Option<usize>,
    pub result: Option<T>,
    pub error: Option<RpcError>,
}

/// Each call's id is its place.
pub(crate) fn batch_body(calls: &[(&str, Value)]) -> String {
    let body = calls.iter().enumerate().map(|(id, (method, params))| {
            json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params})
        });
    body.collect::<Value>().to_string()
}

/// The answers in a response's body, which holds one or a batch.
pub fn replies<T: DeserializeOwned>(body: &[u8]) -> Result<Vec<Reply<T>>> {
    // Checking the encoding once is cheaper than letting the parser check each string.
    let text = str::from_utf8(body)?.trim_start();
    let replies = match text.starts_with('[') {
        true => serde_json::from_str(text),
        false => serde_json::from_str(text).map(|reply| vec![reply]),
    };
    replies.with_context(|| format!("not the expected JSON-RPC reply: {text:.200}"))
}

/// The parts of a receipt that are checked.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Receipt {
    pub transaction_hash: B256,
    pub block_hash: B256,
    pub block_number: U64,
    pub transaction_index: U64,
    pub from: Address,
    pub status: U64,
    pub gas_used: U64,
    pub effective_gas_price: U64,
    pub logs: Vec<Log>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Log {
    pub address: Address,
    pub topics: Vec<B256>,
    pub data: Bytes,
}

impl Receipt {
    pub fn log_digest(&self) -> LogDigest {
        let mut digest = LogDigest::default();
        self.logs.iter().for_each(|log| digest.add(log.address, &log.topics, &log.data));
        digest
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Header {
    pub hash: B256,
    pub timestamp: U64,
    #[serde(rename = "stateRoot")]
    pub state_root: Option<B256>,
}

/// A blocking client for one endpoint. It connects when needed.
pub struct Client {
    endpoint: Endpoint,
    stream: Option<TcpStream>,
}

impl Client {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), stream: None }
    }

    /// Fails with an [`RpcError`] if the node answers with one.
    pub fn call<T: DeserializeOwned>(&mut self, method: &str, params: Value) -> Result<T> {
        let result = self.batch(&[(method, params)])?.pop().flatten();
        result.with_context(|| format!("{} answered {method} with null", self.endpoint))
    }

    /// The results in the order of the calls. Fails if any call does.
    pub fn batch<T: DeserializeOwned>(
        &mut self,
        calls: &[(&str, Value)],
    ) -> Result<Vec<Option<T>>> {
        let mut replies = replies::<T>(&self.post(&batch_body(calls))?)?;
        if let Some(error) = replies.iter_mut().find_map(|reply| reply.error.take()) {
            return Err(error).with_context(|| format!("{} at {}", calls[0].0, self.endpoint));
        }
        replies.sort_by_key(|reply| reply.id);
        let ids = replies.iter().map(|reply| reply.id);
        ensure!(ids.eq((0..calls.len()).map(Some)), "{} answered other calls", self.endpoint);
        Ok(replies.into_iter().map(|reply| reply.result).collect())
    }

    pub fn head(&mut self) -> Result<u64> {
        Ok(self.call::<U64>("eth_blockNumber", json!([]))?.to())
    }

    /// The first of these blocks that holds a transaction.
    pub fn first_used(&mut self, blocks: RangeInclusive<u64>) -> Result<Option<u64>> {
        for block in blocks {
            let count: U64 =
                self.call("eth_getBlockTransactionCountByNumber", json!([U64::from(block)]))?;
            if !count.is_zero() {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    pub fn header(&mut self, block: u64) -> Result<Header> {
        self.call("eth_getBlockByNumber", json!([U64::from(block), false]))
    }

    /// The body of the reply, unread.
    pub fn post(&mut self, body: &str) -> Result<Vec<u8>> {
        let mut request = Vec::new();
        self.endpoint.put_request(&mut request, body.as_bytes());
        self.exchange(&request)
    }

    pub fn get(&mut self, path: &str) -> Result<String> {
        let request = format!("GET {path} HTTP/1.1\r\n{}\r\n", self.endpoint.headers);
        Ok(String::from_utf8(self.exchange(request.as_bytes())?)?)
    }

    fn exchange(&mut self, request: &[u8]) -> Result<Vec<u8>> {
        // The server may have closed a kept connection, and every call here is safe to repeat.
        let kept = self.stream.take().and_then(|stream| self.exchange_on(stream, request).ok());
        let fresh = || {
            let stream = TcpStream::connect_timeout(&self.endpoint.address, TIMEOUT)?;
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(TIMEOUT))?;
            self.exchange_on(stream, request)
        };
        kept.map(Ok)
            .unwrap_or_else(fresh)
            .with_context(|| format!("no answer from {}", self.endpoint))
    }

    fn exchange_on(&mut self, mut stream: TcpStream, request: &[u8]) -> Result<Vec<u8>> {
        stream.write_all(request)?;
        let (mut bytes, mut chunk) = (Vec::new(), vec![0; 64 << 10]);
        loop {
            let count = stream.read(&mut chunk)?;
            ensure!(count > 0, "the connection closed");
            bytes.extend_from_slice(&chunk[..count]);
            match Response::parse(&bytes)? {
                Some(Response { status: 200, body }) => {
                    self.stream = Some(stream);
                    return Ok(body.into_owned());
                }
                Some(Response { status, body }) => {
                    bail!("HTTP {status}: {:.200}", String::from_utf8_lossy(&body))
                }
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SIZED: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello";
    const CHUNKED: &[u8] =
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n";

    #[test]
    fn a_response_appears_only_when_whole() {
        for bytes in [SIZED, CHUNKED] {
            assert_eq!(&*Response::parse(bytes).unwrap().unwrap().body, b"hello");
            for cut in 0..bytes.len() {
                assert!(Response::parse(&bytes[..cut]).unwrap().is_none(), "{cut}");
            }
        }
    }

    proptest! {
        #[test]
        fn damaged_responses_never_panic(chunked: bool, at in 0..SIZED.len() + 30, junk: Vec<u8>) {
            let mut bytes = if chunked { CHUNKED } else { SIZED }.to_vec();
            let at = at.min(bytes.len());
            bytes.splice(at..at, junk);
            let _ = Response::parse(&bytes);
        }
    }
}
