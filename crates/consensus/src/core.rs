//! One node's consensus state, and its inputs.
#![allow(unused)]

use bytes::Bytes;
use forewarn_types::{Entry, Member, NodeId};

use crate::{Boot, ChangeError, Config, Message, Output, Status};

#[derive(Clone, Debug)]
pub struct Core;

impl Core {
    /// `now_ms` is any monotonic clock, the same one in every call.
    pub fn new(config: Config, boot: Boot, now_ms: u64) -> Self {
        todo!()
    }
    /// Runs the timers. Cheap enough to call after every batch of inputs.
    pub fn tick(&mut self, now_ms: u64) {
        todo!()
    }
    /// When `tick` is next needed.
    pub fn deadline_ms(&self) -> u64 {
        todo!()
    }
    pub fn output(&mut self) -> Option<Output> {
        todo!()
    }
    pub fn receive(&mut self, now_ms: u64, from: NodeId, message: Message) {
        todo!()
    }
    /// The link to `peer` broke, so messages may have been lost and the peer may be dead.
    pub fn link_reset(&mut self, now_ms: u64, peer: NodeId) {
        todo!()
    }
    /// Every write up to `ticket` is durable.
    pub fn flushed(&mut self, now_ms: u64, ticket: u64) {
        todo!()
    }
    /// A write failed. The node neither leads nor stands until the next `flushed`.
    pub fn write_failed(&mut self, now_ms: u64) {
        todo!()
    }
    /// Answers an `Output::Read`; with no entries if they could not be read.
    pub fn loaded(&mut self, to: NodeId, entries: Vec<Entry>) {
        todo!()
    }
    /// How far the node's state has got. It only steers the choice of leader.
    pub fn applied(&mut self, index: u64) {
        todo!()
    }
    /// Appends a block if this node still leads in `term`. After one refusal, the term takes no more.
    pub fn propose(&mut self, now_ms: u64, term: u64, number: u64, bytes: Bytes) -> bool {
        todo!()
    }
    /// Hands over to `to`, or to the best follower. Once accepted, it always ends the term.
    pub fn transfer_leadership(
        &mut self,
        now_ms: u64,
        to: Option<NodeId>,
    ) -> Result<NodeId, ChangeError> {
        todo!()
    }
    pub fn add_member(&mut self, now_ms: u64, member: Member) -> Result<(), ChangeError> {
        todo!()
    }
    pub fn remove_member(&mut self, now_ms: u64, id: NodeId) -> Result<(), ChangeError> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
}
