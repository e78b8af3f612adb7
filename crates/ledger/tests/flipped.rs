//! A bit that flips in a decoded block ends the node before anything shows it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use alloy_primitives::{Address, B256, Log, U256};
use forewarn_block::{Block, Unsealed};
use forewarn_ledger::for_each_event;
use forewarn_ledger::testing::{TestChain, register_slot};
use forewarn_types::{Entry, Key, Outcome, Payload, Value, Write};

fn sealed(chain: &mut TestChain, amount: u8) -> (Entry, Block) {
    let logs = vec![Log::new_unchecked(Address::repeat_byte(1), vec![B256::ZERO], [amount].into())];
    let outcome = Outcome { success: true, gas_used: 21_000, logs };
    let sent =
        Unsealed { raw: vec![2; 99].into(), hash: B256::ZERO, sender: Address::ZERO, outcome };
    let write = |key| Write { key: register_slot(key), old: slot(4), new: slot(6) };
    let entry = chain.seal(vec![sent], (0..9).map(write).collect());
    let Payload::Block { number, bytes } = &entry.payload else { unreachable!() };
    let block = Block::clone(&chain.ledger.decode(*number, bytes).unwrap());
    (entry, block)
}

fn slot(word: u64) -> Value {
    Value::slot(U256::from(word))
}

#[track_caller]
fn assert_ends<T>(work: impl FnOnce() -> T) {
    let panic = catch_unwind(AssertUnwindSafe(work)).err().expect("it showed the block");
    assert!(panic.downcast_ref::<String>().unwrap().contains("changed in this node's memory"));
}

#[test]
fn a_flipped_block_is_not_applied() {
    let flips: [fn(&mut Block); 9] = [
        |it| it.header.timestamp ^= 1,
        |it| it.hash[31] ^= 1,
        |it| it.timestamp_ms ^= 1,
        |it| it.transactions[0].hash[0] ^= 1,
        |it| it.transactions[0].sender[0] ^= 1,
        |it| it.transactions[0].outcome.success ^= true,
        |it| it.transactions[0].outcome.gas_used ^= 1,
        |it| it.writes[3].old = slot(5),
        |it| it.writes[8].new = slot(7),
    ];
    let mut chain = TestChain::default();
    let (entry, sound) = sealed(&mut chain, 8);
    for flip in flips {
        let mut block = sound.clone();
        flip(&mut block);
        assert_ends(|| chain.ledger.apply(&entry, Some(Arc::new(block))));
    }
    chain.commit_entries(&[entry]);
    assert_eq!(chain.ledger.at(1).unwrap().value(&register_slot(8)).unwrap(), slot(6));
}

#[test]
fn a_flipped_log_gives_no_event() {
    let [mut block, other] = [8, 9].map(|amount| sealed(&mut TestChain::default(), amount).1);
    for_each_event(&block, 0..1, false, |event| assert_eq!(event.log.data, [8]));
    block.transactions[0].outcome.logs = other.transactions[0].outcome.logs.clone();
    assert_ends(|| for_each_event(&block, 0..1, false, |_| {}));
}

#[test]
fn a_flipped_key_hides_no_write_and_gives_no_other() {
    let sound = sealed(&mut TestChain::default(), 8).1;
    for (index, bit) in (0..9).flat_map(|index| (0..4).map(move |bit| (index, bit))) {
        let mut block = sound.clone();
        let Key::Slot(_, word) = &mut block.writes[index].key else { unreachable!() };
        word[31] ^= 1 << bit;
        for key in (0..16).map(register_slot) {
            if let Ok(found) = catch_unwind(AssertUnwindSafe(|| block.write(&key))) {
                assert_eq!(found, sound.write(&key));
            }
        }
    }
}
