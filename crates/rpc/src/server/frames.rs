//! WebSocket messages to and from frames (RFC 6455), with the library's headers.
//!
//! The library's own stream keeps buffers as large as a connection's largest message for as long as
//! it is open, and reserves a message's room before any budget can be asked.

use std::io::{self, Cursor};

use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, timeout_at};
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::intake::{Intake, too_large};
use super::outbox::{Outbox, TURN_BYTES};
use super::socket::Input;
use crate::api::Api;
use crate::budget::{Budget, Hold};
use crate::json::Json;
use crate::limits::STALL_TIMEOUT;
use crate::reply::{Reply, with_kept};
use crate::seat::Seat;

const CONTROL_BYTES_MAX: u64 = 125;

pub(super) enum Incoming {
    /// With the earliest that it can have begun to come.
    Message(Vec<u8>, Hold, std::time::Instant),
    Ping(Bytes),
    /// The answer to a ping that had a number.
    Pong(u64),
    /// The socket must be closed, with this code and reason.
    Close(CloseCode, String),
}

pub(super) struct Reader<'a, 'b> {
    input: &'a mut Input<'b>,
    api: &'a Api,
    budget: &'a Budget,
    seat: &'a Seat,
    /// A ping may interrupt it.
    partial: Option<Partial<'a>>,
}

/// A message that has begun.
struct Partial<'a> {
    intake: Intake<'a>,
    is_text: bool,
    arrived: std::time::Instant,
    deadline: Instant,
}

impl<'a, 'b> Reader<'a, 'b> {
    pub fn new(input: &'a mut Input<'b>, api: &'a Api, budget: &'a Budget, seat: &'a Seat) -> Self {
        Self { input, api, budget, seat, partial: None }
    }

    /// Loses its place if cancelled.
    pub async fn next(&mut self) -> io::Result<Incoming> {
        loop {
            let deadline = match &self.partial {
                Some(partial) => partial.deadline,
                None => self.input.fill_buf().await.map(|_| Instant::now() + STALL_TIMEOUT)?,
            };
            if let Some(incoming) = timeout_at(deadline, self.frame(deadline)).await?? {
                return Ok(incoming);
            }
            // One read may bring a thousand empty frames.
            consume_budget().await;
        }
    }

    async fn frame(&mut self, deadline: Instant) -> io::Result<Option<Incoming>> {
        let malformed = |cause| Ok(Some(malformed(cause)));
        let Some((header, length)) = self.header().await? else {
            return malformed("a frame has an unknown opcode");
        };
        let (Some(mask), false) = (header.mask, header.rsv1 || header.rsv2 || header.rsv3) else {
            return malformed("a frame is not masked, or has a reserved bit set");
        };
        let mut message = match (header.opcode, self.partial.take()) {
            (OpCode::Control(_), _) if !header.is_final || length > CONTROL_BYTES_MAX => {
                return malformed("a control frame is fragmented or too long");
            }
            (OpCode::Control(kind), partial) => {
                self.partial = partial;
                let mut payload = vec![0; length as usize];
                self.input.read_exact(&mut payload).await?;
                unmask(&mut payload, mask, 0);
                return Ok(match kind {
                    Control::Ping => Some(Incoming::Ping(payload.into())),
                    Control::Pong => {
                        payload.try_into().ok().map(u64::from_be_bytes).map(Incoming::Pong)
                    }
                    Control::Close => Some(answer_close(&payload)),
                    _ => None,
                });
            }
            (OpCode::Data(Data::Continue), Some(partial)) => partial,
            (OpCode::Data(kind @ (Data::Text | Data::Binary)), None) => {
                let intake = Intake::new(self.budget, self.seat);
                Partial {
                    intake,
                    is_text: kind == Data::Text,
                    arrived: self.input.arrived(header.is_final.then_some(length as usize)),
                    deadline,
                }
            }
            _ => return malformed("a message's fragments are out of order"),
        };
        let limit = self.api.limits.request_bytes_max;
        if length > (limit - message.intake.size()) as u64 {
            return Ok(Some(Incoming::Close(CloseCode::Size, too_large(limit))));
        }
        let (length, mut done) = (length as usize, 0);
        while done < length {
            let arrived = self.input.fill_buf().await?;
            let mut chunk = arrived[..arrived.len().min(length - done)].to_vec();
            if chunk.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.input.consume(chunk.len());
            unmask(&mut chunk, mask, done);
            message.intake.push(&chunk).await;
            done += chunk.len();
        }
        if !header.is_final {
            self.partial = Some(message);
            return Ok(None);
        }
        Ok(Some(match message.intake.finish() {
            Ok((bytes, _)) if message.is_text && str::from_utf8(&bytes).is_err() => not_utf8(),
            Ok((bytes, hold)) => Incoming::Message(bytes, hold, message.arrived),
            // An error could name none of its calls, and the client would wait for ever.
            Err(error) => Incoming::Close(CloseCode::Again, error.message),
        }))
    }

    /// With the payload's length. `None` if it is not a header.
    async fn header(&mut self) -> io::Result<Option<(FrameHeader, u64)>> {
        let mut bytes = [0; 14];
        self.input.read_exact(&mut bytes[..2]).await?;
        let length_bytes = match bytes[1] & 0x7f {
            126 => 2,
            127 => 8,
            _ => 0,
        };
        let end = 2 + length_bytes + 4 * usize::from(bytes[1] >> 7);
        self.input.read_exact(&mut bytes[2..end]).await?;
        Ok(FrameHeader::parse(&mut Cursor::new(&bytes[..end])).ok().flatten())
    }
}

/// Echoes the code in a client's close frame, if it is one that may be sent.
fn answer_close(payload: &[u8]) -> Incoming {
    if payload.is_empty() {
        return Incoming::Close(CloseCode::Normal, String::new());
    }
    let parts = payload.split_first_chunk();
    match parts.map(|(code, reason)| (CloseCode::from(u16::from_be_bytes(*code)), reason)) {
        Some((_, reason)) if str::from_utf8(reason).is_err() => not_utf8(),
        Some((code, _)) if code.is_allowed() => Incoming::Close(code, String::new()),
        _ => malformed("a close frame has no valid code"),
    }
}

fn malformed(cause: &str) -> Incoming {
    Incoming::Close(CloseCode::Protocol, cause.into())
}

fn not_utf8() -> Incoming {
    Incoming::Close(CloseCode::Invalid, "text is not UTF-8".into())
}

/// `bytes` start `offset` into their frame's payload.
fn unmask(bytes: &mut [u8], mut mask: [u8; 4], offset: usize) {
    mask.rotate_left(offset % 4);
    let (words, rest) = bytes.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

/// Appends the header of a frame with `length` bytes of payload.
fn put_header(out: &mut Vec<u8>, opcode: OpCode, is_final: bool, length: usize) {
    let header = FrameHeader { is_final, opcode, ..FrameHeader::default() };
    header.format(length as u64, out).expect("writing to memory");
}

fn send(outbox: &mut Outbox, opcode: OpCode, is_final: bool, payload: Bytes) {
    let mut header = Vec::with_capacity(10);
    put_header(&mut header, opcode, is_final, payload.len());
    outbox.push(header);
    outbox.push(payload);
}

pub(super) fn send_control(outbox: &mut Outbox, kind: Control, payload: Bytes) {
    send(outbox, OpCode::Control(kind), true, payload);
}

/// One message, in frames that no client finds too large.
pub(super) fn send_reply(outbox: &mut Outbox, mut reply: Reply) {
    let awaiting = std::mem::take(&mut reply.awaiting);
    let (mut left, mut kind) = (reply.len(), Data::Text);
    for mut part in reply.into_parts() {
        while !part.is_empty() {
            let slice = part.split_to(part.len().min(TURN_BYTES));
            left -= slice.len();
            send(outbox, OpCode::Data(kind), left == 0, slice);
            kind = Data::Continue;
        }
    }
    // A proxy resets a WebSocket because its client has gone, and not because it has a reply.
    outbox.tell_fate(awaiting, false);
}

pub(super) fn send_messages(outbox: &mut Outbox, messages: Vec<Json>, hold: Hold) {
    let mut bytes = Vec::with_capacity(messages.iter().map(|it| it.len() + 10).sum());
    for message in messages {
        put_header(&mut bytes, OpCode::Data(Data::Text), true, message.len());
        bytes.extend(message.0);
    }
    outbox.push(with_kept(bytes, hold));
}
