//! The ways to send a block. Only `Rotating`, which is the product's own code, repairs a loss.

use std::collections::BTreeMap;

use bytes::Bytes;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::relay::{Frame, Output, Relay};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Way {
    /// A copy to each follower.
    Direct,
    /// One follower in turn forwards the block, or a piece of a large one.
    Rotating,
    /// Whole blocks with no notices, and commits relayed too: the fewest messages that a leader could send.
    Bare,
    /// Each follower forwards a stripe of it.
    Stripes,
    /// Each follower forwards a Reed-Solomon shard, and any half of them rebuild it.
    Coded,
}

/// A shard's header: its block's number, then its place. 255 marks a whole message.
const HEADER_BYTES: usize = 9;
const WHOLE: u8 = 255;

pub struct Transport {
    way: Way,
    id: NodeId,
    followers: Vec<NodeId>,
    pub relay: Relay,
    /// The shards of each block so far; `None` once it is rebuilt.
    shards: BTreeMap<u64, Option<BTreeMap<usize, Bytes>>>,
    encoder: ReedSolomonEncoder,
    decoder: ReedSolomonDecoder,
    pub sends: Vec<(NodeId, Bytes)>,
    pub deliveries: Vec<Bytes>,
}

fn shard(number: u64, place: u8, bytes: &[u8]) -> Bytes {
    [&number.to_le_bytes()[..], &[place], bytes].concat().into()
}

impl Transport {
    pub fn new(way: Way, id: NodeId, members: NodeId) -> Self {
        Self {
            way,
            id,
            followers: (1..members).collect(),
            relay: Relay::new(id, 0),
            shards: BTreeMap::new(),
            encoder: ReedSolomonEncoder::new(1, 1, 64).unwrap(),
            decoder: ReedSolomonDecoder::new(1, 1, 64).unwrap(),
            sends: Vec::new(),
            deliveries: Vec::new(),
        }
    }

    /// The shards that rebuild a block, and the spare ones.
    fn shape(&self) -> (usize, usize) {
        let spare = if self.way == Way::Coded { self.followers.len() / 2 } else { 0 };
        (self.followers.len() - spare, spare)
    }

    pub fn send(&mut self, now_us: u64, number: u64, message: Bytes) {
        let (needed, spare) = self.shape();
        if self.way == Way::Rotating {
            self.relay.send(now_us, &self.followers, message);
        } else if self.way == Way::Bare {
            let relay = self.followers[number as usize % self.followers.len()];
            self.sends.push((relay, shard(number, WHOLE, &message)));
        } else if self.way == Way::Direct || message.len() < 1024 {
            let frame = shard(number, WHOLE, &message);
            self.sends.extend(self.followers.iter().map(|to| (*to, frame.clone())));
        } else {
            let pieces = message.chunks(message.len() / needed);
            let frame = |(piece, place): (&[u8], u8)| {
                (NodeId::from(place) + 1, shard(number, place, piece))
            };
            self.sends.extend(pieces.clone().zip(0..).map(frame));
            if spare > 0 {
                self.encoder.reset(needed, spare, message.len() / needed).unwrap();
                pieces.for_each(|piece| self.encoder.add_original_shard(piece).unwrap());
                let coded = self.encoder.encode().unwrap();
                self.sends.extend(coded.recovery_iter().zip(needed as u8..).map(frame));
            }
        }
    }

    pub fn receive(&mut self, now_us: u64, from: NodeId, frame: Bytes) {
        if self.way == Way::Rotating {
            return self.relay.receive(now_us, from, Frame::from_bytes(&frame).unwrap());
        }
        let (number, place) = (u64::from_le_bytes(*frame.first_chunk().unwrap()), frame[8]);
        let piece = frame.slice(HEADER_BYTES..);
        if from == 0 && (place != WHOLE || self.way == Way::Bare) {
            let others = self.followers.iter().filter(|to| **to != self.id);
            self.sends.extend(others.map(|to| (*to, frame.clone())));
        }
        if place == WHOLE {
            return self.deliveries.push(piece);
        }
        let (needed, spare) = self.shape();
        let slot = self.shards.entry(number).or_insert_with(|| Some(BTreeMap::new()));
        let Some(shards) = slot else { return };
        shards.insert(place.into(), piece.clone());
        let Some(shards) = slot.take_if(|shards| shards.len() == needed) else { return };
        let mut block = Vec::with_capacity(needed * piece.len());
        if shards.keys().all(|place| *place < needed) {
            shards.values().for_each(|piece| block.extend_from_slice(piece));
        } else {
            self.decoder.reset(needed, spare, piece.len()).unwrap();
            for (place, piece) in &shards {
                match place.checked_sub(needed) {
                    None => self.decoder.add_original_shard(*place, piece).unwrap(),
                    Some(place) => self.decoder.add_recovery_shard(place, piece).unwrap(),
                }
            }
            let rebuilt = self.decoder.decode().unwrap();
            for place in 0..needed {
                let had = shards.get(&place).map(|piece| &piece[..]);
                block.extend_from_slice(had.or(rebuilt.restored_original(place)).unwrap());
            }
        }
        self.deliveries.push(block.into());
    }

    pub fn collect(&mut self) {
        while let Some(output) = self.relay.output() {
            match output {
                Output::Send { to, frame, .. } => self.sends.push((to, frame)),
                Output::Deliver { message, .. } => self.deliveries.push(message),
            }
        }
    }
}
