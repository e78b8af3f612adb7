//! The chain's rules at the head, and what its log has ordered.

use forewarn_block::Block;
use forewarn_cluster::Head;
use forewarn_disk::Priority;
use forewarn_types::{BlockSpec, Key, Rules, SystemCall, Transaction};

use crate::Ledger;

impl Ledger {
    /// With the head's fork, base fee and gas limit.
    pub fn spec_now(&self) -> BlockSpec {
        self.spec().under(self.head().rules)
    }

    /// Those that a block of this time would have, after one with the rules `parent`.
    pub fn rules_after(&self, parent: Option<Rules>, time_ms: u64) -> Option<Rules> {
        self.cluster().rulebook().for_block(parent, time_ms)
    }

    pub fn head_rules(&self) -> Head {
        let head = self.head();
        Head { time_ms: head.timestamp_ms, rules: head.rules.unwrap_or(self.spec().first_rules()) }
    }

    /// The only one that a new block may hold. It may have been applied already.
    pub fn system_transaction(&self) -> Option<Transaction> {
        self.cluster().system_call().map(|call| call.transaction(self.spec().chain_id))
    }

    /// That one's call, unless a block has it. It reads the store.
    pub fn pending_system_call(&self) -> crate::Result<Option<SystemCall>> {
        let Some(call) = self.cluster().system_call().cloned() else { return Ok(None) };
        let sender = call.transaction(self.spec().chain_id).recover_sender();
        let sender = Key::Account(sender.expect("its signature is valid for any hash"));
        Ok((self.store().get_blocking(&sender, Priority::Needed)?.account().nonce == 0)
            .then_some(call))
    }

    /// Whether the cluster's state has every order that the log has before this block. It reads the log.
    pub fn has_orders_before(&self, block: &Block) -> bool {
        let (log, number) = (&self.0.log, block.number());
        let logged = log.block(number).ok().and_then(|bytes| self.decode(number, &bytes).ok());
        logged.is_some_and(|logged| logged.hash == block.hash)
            && log.index_of_block(number).is_ok_and(|index| index <= self.position().index + 1)
    }
}
