//! The input as one connection to the API's HTTP server, and to hyper's.
//!
//! Ours may refuse more. But where it takes a request, hyper must see the same body, or a proxy in
//! front could disagree with it about where a request ends. Each request must get one well-formed
//! response, however the bytes are cut.
#![no_main]

use std::convert::Infallible;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use bytes::Bytes;
use forewarn_rpc::{Answer, Backend, Batch, Fuzzed, PeerHandler, Status, SubmitError};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use tokio::runtime::{Builder, Runtime};

/// A node that is still recovering.
struct Recovering;

impl Backend for Recovering {
    fn ledger(&self) -> Option<forewarn_ledger::Ledger> {
        None
    }

    fn status(&self) -> Status {
        Status::default()
    }

    fn time_ms(&self) -> Option<u64> {
        None
    }

    fn submit(
        &self,
        _: Bytes,
        _: Option<Batch>,
        _: forewarn_rpc::Arrival,
        _: Duration,
    ) -> BoxFuture<'static, Answer> {
        ready(Err(SubmitError::Unavailable)).boxed()
    }

    fn answered(&self) -> u64 {
        0
    }

    fn leader_head(&self) -> BoxFuture<'static, Option<u64>> {
        ready(None).boxed()
    }

    fn send_to_peer(&self, _: forewarn_types::NodeId, _: Bytes) -> bool {
        false
    }

    fn on_peer_message(&self, _: PeerHandler) {}
}

static SERVER: LazyLock<(Runtime, Fuzzed)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_time().build().unwrap();
    let server = runtime.block_on(async { Fuzzed::start(Arc::new(Recovering)).unwrap() });
    (runtime, server)
});

struct Seen {
    is_head: bool,
    body: Vec<u8>,
}

/// The requests that hyper takes, and its error if it stops at one.
async fn hyper_reads(bytes: &[u8]) -> (Vec<Seen>, Option<String>) {
    let (seen, failure) = (Mutex::new(Vec::new()), Mutex::new(None));
    let service = service_fn(async |request: Request<Incoming>| {
        let (is_head, connects) = (request.method() == "HEAD", request.method() == "CONNECT");
        match request.into_body().collect().await {
            Ok(body) => seen.lock().unwrap().push(Seen { is_head, body: body.to_bytes().into() }),
            Err(error) => *failure.lock().unwrap() = Some(format!("{error:?}")),
        }
        // Success would make a tunnel of the connection.
        let response = Response::builder().status(if connects { 405 } else { 200 });
        Ok::<_, Infallible>(response.body(Empty::<Bytes>::new()).unwrap())
    });
    let stream = TokioIo::new(tokio::io::join(bytes, tokio::io::sink()));
    let served = http1::Builder::new().half_close(true).serve_connection(stream, service).await;
    let failure = failure.into_inner().unwrap().or(served.err().map(|it| format!("{it:?}")));
    (seen.into_inner().unwrap(), failure)
}

/// The status of each final response, up to a change of protocol.
fn statuses(mut text: &[u8], seen: &[Seen]) -> Vec<u16> {
    let mut all = Vec::new();
    while !text.is_empty() && all.last() != Some(&101) && all.len() < seen.len() {
        let mut headers = [httparse::EMPTY_HEADER; 16];
        let mut response = httparse::Response::new(&mut headers);
        text = &text[response.parse(text).unwrap().unwrap()..];
        let (status, is_head) = (response.code.unwrap(), seen[all.len()].is_head);
        let length = response.headers.iter().find(|it| it.name == "content-length" && !is_head);
        text = &text[length.map_or(0, |it| str::from_utf8(it.value).unwrap().parse().unwrap())..];
        all.extend((status != 100).then_some(status));
    }
    all
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (runtime, server) = &*SERVER;
    let piece = 1 + input.len() % 23;
    runtime.block_on(async {
        let ours = server.bodies(input, usize::MAX).await;
        assert_eq!(ours, server.bodies(input, piece).await, "the cuts matter");
        let (mut theirs, failure) = hyper_reads(input).await;
        for (ours, theirs) in ours.iter().zip(&theirs) {
            assert_eq!(*ours, theirs.body);
        }
        assert!(ours.len() <= theirs.len(), "hyper stops sooner: {failure:?}");

        theirs.truncate(ours.len());
        let whole = statuses(&server.answers(input, usize::MAX).await, &theirs);
        assert_eq!(whole, statuses(&server.answers(input, piece).await, &theirs));
        assert!(whole.len() == ours.len() || whole.last() == Some(&101), "{whole:?}");
        assert_eq!(server.held_bytes(), 0);
    });
});
