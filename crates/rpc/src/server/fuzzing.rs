//! The HTTP server over bytes in memory, for the fuzzer.

use std::io::Cursor;
use std::os::fd::BorrowedFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{self, AsyncRead, ReadBuf};

use super::Server;
use super::http::Head;
use super::intake::Intake;
use super::socket::{Input, Wire};
use crate::api::Api;
use crate::methods::Filters;
use crate::seat::Seat;
use crate::{Backend, Limits};

/// Gives its bytes so many at a time.
struct Pieces<'a>(&'a [u8], usize);

impl AsyncRead for Pieces<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (piece, rest) = self.0.split_at(self.0.len().min(self.1).min(out.remaining()));
        out.put_slice(piece);
        self.0 = rest;
        Poll::Ready(Ok(()))
    }
}

impl Wire for Cursor<Vec<u8>> {
    fn socket(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

pub struct Fuzzed(Arc<Server>);

impl Fuzzed {
    /// Needs a runtime, as its methods do.
    pub fn start(backend: Arc<dyn Backend>) -> io::Result<Self> {
        let filters = Filters::new(backend.status().id);
        Server::start(Api::start(backend, Limits::default(), filters)?).map(Self)
    }

    /// The body of each request that it would take from `bytes`, if they came `piece` at a time.
    pub async fn bodies(&self, bytes: &[u8], piece: usize) -> Vec<Vec<u8>> {
        let (api, seat, mut pieces) = (&self.0.api, Seat::default(), Pieces(bytes, piece));
        let (mut input, mut bodies) = (Input::new(&mut pieces, &self.0), Vec::new());
        while let Ok(head) = Head::read(&mut input).await {
            let mut intake = Intake::new(&api.budget, &seat);
            let read = head.read_body(&mut input, &mut intake, api.limits.request_bytes_max).await;
            let (Ok(true), Ok((body, _))) = (read, intake.finish()) else { break };
            bodies.push(body);
            if !head.manner.keep_alive {
                break;
            }
        }
        bodies
    }

    /// All that it writes to a client who sends `bytes`, `piece` at a time.
    pub async fn answers(&self, bytes: &[u8], piece: usize) -> Vec<u8> {
        let (server, seat, bytes) = (self.0.clone(), Seat::default(), bytes.to_vec());
        let (own_seat, (done, written)) = (seat.clone(), tokio::sync::oneshot::channel());
        let connection = Box::pin(async move {
            let (mut pieces, mut output) = (Pieces(&bytes, piece), Cursor::new(Vec::new()));
            let input = Input::new(&mut pieces, &server);
            server
                .talk(input, &mut output, None, super::Places::new(usize::MAX).blank(), &own_seat)
                .await;
            let _ = done.send(output.into_inner());
        });
        seat.run(connection, self.0.bulk.handle().clone()).await;
        written.await.expect("the connection runs to its end")
    }

    pub fn held_bytes(&self) -> usize {
        self.0.api.budget.used()
    }
}
