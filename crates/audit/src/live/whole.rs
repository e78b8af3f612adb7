//! Checks a whole block that is already applied, on this replica's history. That is for a second opinion.
//!
//! Execution starts from the block's own old values, so a leader that executed on a stale one would
//! agree with itself. They are checked apart, against the writes before them. That is slow, so a
//! second opinion checks only the one that the first checker doubts.

use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_block::{Block, Lattice};
use forewarn_check::{Lineage, check_header, check_old, check_state_root};
use forewarn_disk::Priority;
use forewarn_evm::{Machine, StateView, Unavailable};
use forewarn_ledger::Error::Doubted;
use forewarn_ledger::Ledger;
use forewarn_types::{Key, Value};
use metrics::counter;

use super::before::{Before, earlier_block};
use crate::execute::check_execution;
use crate::{Difference, Error, Result};

pub(super) fn count(outcome: &'static str) {
    counter!("forewarn_audit_blocks_total", "outcome" => outcome).increment(1);
}

/// The newest applied block that an operator has accepted, unless there is a halt.
pub(super) fn last_accepted(ledger: &Ledger) -> Option<u64> {
    let doubted = Some(ledger.doubted_by_audit()).filter(|it| (1..u64::MAX).contains(it))?;
    Some(doubted.min(ledger.head_number()))
}

/// One that an operator asked for lies within what `clear-halt` accepts, where no difference counts.
pub(super) fn check_correction(block: &Block) -> Result<(), Difference> {
    block.correction().map_or(Ok(()), |_| Err(Difference::of(block, "it replaces the state root")))
}

/// All but its old values.
pub(super) fn examine(ledger: &Ledger, block: &Arc<Block>) -> Result<()> {
    check_header(block)?;
    check_correction(block)?;
    // A machine keeps the memory of its largest transaction, so none outlives a block.
    let executed = execute_again(ledger, &mut Machine::new(ledger.spec()), block);
    if let Ok(()) | Err(Error::Ledger(Doubted { .. })) = executed {
        StateRoots::default().check(ledger, &Lineage::alone(block.clone()))?;
    }
    executed
}

fn compare_old_values(ledger: &Ledger, block: &Block) -> Result<()> {
    for write in &block.writes {
        match ledger.written_before(&write.key, block.number(), Priority::Audit) {
            // It was last written before this node's history.
            Err(Doubted { .. }) => {}
            held => check_old(block, write, &held?)?,
        }
    }
    Ok(())
}

/// A block whose word is in doubt, and was taken for want of history, can be found wrong but not right.
fn execute_again(ledger: &Ledger, machine: &mut Machine, block: &Arc<Block>) -> Result<()> {
    let lineage = Lineage::alone(block.clone());
    let view = Before::new(ledger, &lineage, Priority::Audit);
    let claimed = ledger.old_values(block).collect();
    let mut before = Believing { ledger, block, claimed, view, doubt: None };
    let verdict = check_execution(ledger.spec(), machine, &mut before, block);
    let read = before.view.was_exact();
    if let Err(Doubted { .. }) = read {
        // Only a later block has a word for that value, and it may be the wrong one. These need none.
        compare_old_values(ledger, block)?;
    }
    read?;
    verdict?;
    before.doubt.map_or(Ok(()), |doubt| Err(doubt.into()))
}

/// The state before a block, but for the keys that it writes, where its own word is taken.
struct Believing<'a> {
    ledger: &'a Ledger,
    block: &'a Block,
    /// Empty if that word is in doubt. It is then taken only for a key that this node's history has no write of.
    claimed: HashMap<Key, Value>,
    view: Before<'a>,
    doubt: Option<forewarn_ledger::Error>,
}

impl StateView for Believing<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if let Some(claimed) = self.claimed.get(key) {
            return Ok(claimed.clone());
        }
        let Some(write) = self.block.write(key) else { return self.view.get(key) };
        match self.ledger.written_before(key, self.block.number(), Priority::Audit) {
            Ok(value) => Ok(value),
            Err(doubt @ Doubted { .. }) => {
                self.doubt = Some(doubt);
                Ok(write.old.clone())
            }
            // The view keeps the error.
            Err(_) => self.view.get(key),
        }
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view.block_hash(number)
    }
}

/// Checks state roots. It keeps the lattice after the last block that passed, so the next costs only
/// its own writes.
#[derive(Default)]
pub(super) struct StateRoots(Option<(B256, Box<Lattice>)>);

impl StateRoots {
    /// That of the lineage's block, and those of its ancestors since one whose lattice is known.
    pub fn check(&mut self, ledger: &Ledger, lineage: &Lineage) -> Result<()> {
        let block =
            |number| lineage.get(number).cloned().map_or_else(|| earlier_block(ledger, number), Ok);
        let last = lineage.block().number();
        let mut first = last;
        let mut lattice = loop {
            let parent = block(first - 1)?;
            let kept = self.0.take_if(|(hash, _)| *hash == parent.hash).map(|(_, lattice)| lattice);
            match kept.or_else(|| parent.lattice.clone()) {
                Some(lattice) => break lattice,
                None => first -= 1,
            }
        };
        for number in first..=last {
            let block = block(number)?;
            match lineage.claims_of(number) {
                Some(claims) => (0..claims.parts()).for_each(|it| lattice.merge(claims.change(it))),
                None => lattice.apply(&block.writes),
            }
            if Some(number) > last_accepted(ledger) {
                check_state_root(&block, &lattice)?;
            }
        }
        self.0 = Some((lineage.block().hash, lattice));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, U256, hex};
    use forewarn_ledger::Options;
    use forewarn_ledger::testing::{TestChain, Wallet, contract};
    use forewarn_types::Account;

    use super::*;

    const PAYEE: Address = Address::repeat_byte(7);
    const SHOP: Address = Address::repeat_byte(8);

    fn with_balance(wei: u64) -> TestChain {
        let account = Account { balance: U256::from(wei), ..Account::default() };
        TestChain::new([(Key::Account(PAYEE), Value::Account(account))], TestChain::OPTIONS)
    }

    /// What a halted follower that has dropped its genesis finds of a payment. The payee had 5 wei.
    fn examine_payment(extra_gas: u64) -> Result<()> {
        let (mut calls, writes) = with_balance(5).execute([Wallet::new(0).pay(PAYEE, 1)]);
        calls[0].outcome.gas_used += extra_gas;
        let mut follower = with_balance(5);
        let block = follower.commit_results(calls, writes);
        forewarn_store::Checkpoint::hollow(&follower.data_dir().join("genesis")).unwrap();
        follower.ledger.doubt_through(u64::MAX);
        examine(&follower.ledger, &block)
    }

    #[test]
    fn in_a_halt_a_block_with_keys_from_before_the_log_can_be_found_wrong_but_not_right() {
        let [wrong, right] = [1, 0].map(examine_payment);
        assert!(matches!(wrong, Err(Error::Difference(_))), "{wrong:?}");
        assert!(matches!(right, Err(Error::Ledger(Doubted { .. }))), "{right:?}");
    }

    /// Block 2 reads the payee's balance, which block 3 is the first to write. `spoiled` has a wrong old value.
    fn examine_read(spoiled: Option<(u64, Key)>) -> Result<()> {
        let code = [&hex!("73")[..], PAYEE.as_slice(), &hex!("3100")].concat();
        let (mut follower, mut wallet) =
            (TestChain::new(contract(SHOP, &code), TestChain::OPTIONS), Wallet::new(0));
        let blocks = [SHOP, SHOP, PAYEE].map(|to| {
            let (calls, mut writes) = follower.execute([wallet.sign(to.into(), U256::ONE, &[])]);
            let number = follower.ledger.head_number() + 1;
            for write in writes.iter_mut().filter(|it| spoiled == Some((number, it.key))) {
                write.old =
                    Value::Account(Account { balance: U256::from(9), ..Account::default() });
            }
            follower.commit_results(calls, writes)
        });
        forewarn_store::Checkpoint::hollow(&follower.data_dir().join("genesis")).unwrap();
        follower.ledger.doubt_through(u64::MAX);
        examine(&follower.ledger, &blocks[1])
    }

    #[test]
    fn in_a_halt_a_block_that_only_reads_a_key_from_before_the_log_has_its_old_values_checked() {
        let wrong = examine_read(Some((2, Key::Account(SHOP))));
        assert!(matches!(wrong, Err(Error::Difference(_))), "{wrong:?}");
        // A later block's fault is not put on this one.
        for right in [None, Some((3, Key::Account(PAYEE)))].map(examine_read) {
            assert!(matches!(right, Err(Error::Ledger(Doubted { .. }))), "{right:?}");
        }
    }

    #[test]
    fn a_check_that_needs_a_block_from_before_the_log_ends_in_doubt_and_is_not_tried_again() {
        let options = Options { blocks_bytes: 8 << 20, ..TestChain::OPTIONS };
        let (mut chain, mut wallet) = (TestChain::new([], options), Wallet::new(0));
        chain.log.set_segment_bytes(1);
        let [.., base, first] = [(); 3].map(|()| chain.commit([]));
        chain.log.set_segment_bytes(u64::MAX);
        while chain.ledger.recent_block(first.number()).is_some() {
            // It logs 256 KiB.
            chain.commit([wallet.sign(None.into(), U256::ZERO, &hex!("620400005fa0"))]);
        }
        chain.archive(|| {});
        chain.ledger.doubt_through(u64::MAX);
        let floor = chain.ledger.audit_floor();
        assert!((base.number()..=first.number()).contains(&floor), "{floor}");
        let verdict = examine(&chain.ledger, &chain.ledger.committed_block(floor + 1).unwrap());
        assert!(matches!(&verdict, Err(Error::Ledger(it)) if !it.may_pass()), "{verdict:?}");
    }
}
