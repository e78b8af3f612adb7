//! A follower's check of its own share, on what its real gateway and hinter have kept. The leaders
//! here are sound, so whatever hints were lost, late or spoiled, it must find no difference.

use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_check::{Finding, Groundwork, Subject, Window};
use forewarn_evm::{Machine, StateView, Unavailable};
use forewarn_ledger::testing::SPEC;
use forewarn_types::{Key, NodeId, Value};

use super::{Replica, WORKLOAD};

pub struct Checker {
    id: NodeId,
    window: Window,
    machine: Machine,
}

struct Applied<'a>(&'a Replica);

impl StateView for Applied<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.0.value(key))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.0.hash(number)
    }
}

impl Checker {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            window: Window::new(WORKLOAD.genesis.block().into()),
            machine: Machine::new(&SPEC),
        }
    }

    /// `replica` may be many blocks behind `block`, which is committed.
    pub fn check(
        &mut self,
        block: &Arc<Block>,
        replica: &Replica,
        groundwork: impl FnOnce(&[usize]) -> Vec<Option<Groundwork>>,
    ) -> Result<(), Finding> {
        self.window.applied(replica.head().number());
        self.window.commit(block);
        let Some(lineage) = self.window.lineage(block.number(), block.hash) else { return Ok(()) };
        let own = Vec::from_iter(block.shares.iter().flat_map(|it| it.transactions_of(self.id)));
        let wanted = own.iter().copied().zip(groundwork(&own));
        let subjects = Subject::identify(SPEC.chain_id, &lineage, wanted)?;
        subjects.iter().try_for_each(|it| {
            it.check(&lineage, &mut self.machine, (replica.head().number(), &mut Applied(replica)))
        })
    }
}
