//! What passes between a replica and its source. A frame is any number of messages, with tagged fields.

use std::io;

use bytes::Bytes;
use forewarn_peers::Connection;
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Address, Entry, LogId, NodeId, Refusal, tagged, tagged_wire};
use minicbor::{Decode, Encode};

use crate::credits::Credit;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum Message {
    /// Opens each of a session's two calls. Has the session's number, and the replica's last committed index.
    #[n(0)]
    Join(#[n(0)] u64, #[n(1)] u64),
    /// Answers the first, as empty [`Self::Entries`] otherwise do.
    #[n(1)]
    Declined(#[n(0)] String),
    /// They are committed, and follow that one.
    #[n(2)]
    Entries(#[n(0)] LogId, #[cbor(n(1), with = "positional")] Vec<Entry>),
    #[n(3)]
    Heartbeat(#[n(0)] Heartbeat),
    #[n(4)]
    Pay(#[n(0)] Payment),
    /// Nobody waits for this call any more.
    #[n(5)]
    Cancel(#[n(0)] u64),
    #[n(6)]
    Paid(#[n(0)] u64, #[n(1)] Outcome),
    #[n(7)]
    AskHead(#[n(0)] u64),
    /// The question, the leader's head, and an index that was committed no earlier.
    #[n(8)]
    Head(#[n(0)] u64, #[n(1)] u64, #[n(2)] u64),
    #[n(9)]
    Mail(#[n(0)] Mail),
    #[n(10)]
    Audit(#[cbor(n(0), with = "tagged::bytes")] Bytes),
    /// The call with this [`Payment::tag`] has ended with no outcome, so an equal one may succeed in its place.
    #[n(11)]
    Release(#[n(0)] u64),
    /// The replica itself has refused this sender's nonce in that [`Payment::batch`].
    #[n(12)]
    Strand(#[n(0)] u64, #[n(1)] tagged::Raw<Address>, #[n(2)] u64),
}

/// What a member knows from its links, and a replica cannot read in the log.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Heartbeat {
    /// Since the session began, by the source's clock.
    #[n(0)]
    pub sent_us: u64,
    /// If not, the replica should find another source.
    #[n(1)]
    pub is_fit: bool,
    #[n(2)]
    pub term: u64,
    #[n(3)]
    pub leader: Option<NodeId>,
    #[n(4)]
    pub commit: u64,
    /// This and the rest are the source's [`Host`](crate::Host)'s.
    #[n(5)]
    pub time_ms: Option<u64>,
    #[n(6)]
    pub latest_time_ms: u64,
    #[n(7)]
    pub audit: Vec<tagged::Raw<Bytes>>,
    /// A replica that has this block is not late. A source that fails its own clients names one that none has.
    #[n(8)]
    pub head: u64,
}

/// A client's call.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Payment {
    #[n(0)]
    pub call: u64,
    #[cbor(n(1), with = "tagged::bytes")]
    pub raw: Bytes,
    /// The same for the calls of one request.
    #[n(2)]
    pub batch: Option<u64>,
    /// Its [`Arrival`](forewarn_rpc::Arrival), as [`Heartbeat::sent_us`] counts. Dated when it is read, an equal
    /// payment that was held up on its way would pass for a late repeat, and succeed too.
    #[n(3)]
    pub earliest_us: i64,
    #[n(4)]
    pub timeout_ms: u32,
    /// By which a block names its copy.
    #[n(5)]
    pub tag: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum Outcome {
    /// It is in this block, and this is the one call that is told so at once.
    #[n(0)]
    First(#[n(0)] u64),
    /// It is in a block up to this one. The replica judges whether the repeat is late.
    #[n(1)]
    Repeat(#[n(0)] u64),
    #[n(2)]
    Refused(#[cbor(n(0), with = "positional")] Refusal),
    #[n(3)]
    Unavailable,
    #[n(4)]
    Unknown,
}

/// From one node's API to another's, or with no `to`, to all.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Mail {
    #[n(0)]
    pub from: NodeId,
    #[n(1)]
    pub to: Option<NodeId>,
    #[cbor(n(2), with = "tagged::bytes")]
    pub body: Bytes,
    /// Then it is not for the API.
    #[n(3)]
    pub credit: Option<Credit>,
    /// Nor with this: a replica's certificate, as DER, for the leader to note.
    #[n(4)]
    pub certificate: Option<tagged::Raw<Bytes>>,
}

tagged_wire!(Message, Mail);

impl Outcome {
    /// Counts it too.
    pub(crate) fn overloaded() -> Self {
        metrics::counter!("forewarn_overloads_total", "cause" => "gateway_full").increment(1);
        Self::Refused(Refusal::Overloaded)
    }
}

impl Mail {
    pub(crate) fn bytes(&self) -> usize {
        self.body.len() + self.certificate.as_ref().map_or(0, |it| it.0.len())
    }
}

impl Message {
    /// Those of the next frame, decoded one by one.
    pub(crate) fn receive(
        call: &mut Connection,
        bytes_max: usize,
        mut take: impl FnMut(Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let frame = call.receive_within(bytes_max)?;
        let mut reader = Reader::new(&frame);
        while reader.remaining() > 0 {
            take(reader.read().map_err(io::Error::other)?)?;
        }
        Ok(())
    }

    /// The first of a call, which has a frame to itself.
    pub(crate) fn receive_first(call: &mut Connection) -> io::Result<Self> {
        Self::from_bytes(&call.receive_within(1024)?).map_err(io::Error::other)
    }
}

pub(crate) fn out_of_place() -> io::Error {
    io::Error::other("it sent a message that has no place here")
}

/// A field in its own encoding, as a byte string.
mod positional {
    use forewarn_types::wire::Wire;
    use minicbor::decode::Error;
    use minicbor::encode::{self, Write};
    use minicbor::{Decoder, Encoder};

    pub fn encode<C, W: Write>(
        value: &impl Wire,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(&value.to_bytes())?.ok()
    }

    pub fn decode<C, T: Wire>(decoder: &mut Decoder, _: &mut C) -> Result<T, Error> {
        T::from_bytes(&decoder.bytes()?.to_vec().into()).map_err(Error::message)
    }
}
