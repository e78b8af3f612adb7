//! Nobody checks a block that it made.

use forewarn_ledger::testing::{REGISTER, contract};
use forewarn_types::{Entry, Key, NodeId, Payload, Value, Write};

use crate::replicas::{NODES, Replicas, SOUND};
use crate::support::seal;

/// Block 1 is wrong, but right by the store of its `maker`, which is by now a follower.
fn with_a_block_of_a_former_leader(maker: NodeId) -> (Replicas, Entry) {
    let mut replicas = Replicas::new();
    let chain = &mut replicas.chains[usize::from(maker)];
    // The call only reads this, so the block has no old value that would give it away.
    let account = chain.ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
    let [_, (_, stop)] = contract(REGISTER, &[0]);
    let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
    chain.ledger.state().apply(chain.ledger.position(), &[rot]).unwrap();
    let call = replicas.wallet.register(1, 1);
    let entry = seal(chain, maker, [call], SOUND);
    replicas.stop(maker);
    replicas.start(maker);
    (replicas, entry)
}

#[test]
fn a_former_leaders_share_of_its_own_block_goes_to_another() {
    let (replicas, entry) = with_a_block_of_a_former_leader(2);
    assert_eq!(replicas.rule_on(&entry), Payload::Withdraw { kept: 0 });
}

#[test]
fn a_former_leader_is_no_second_opinion_on_its_own_block() {
    // The first checker asks the next follower first.
    let (mut replicas, entry) = with_a_block_of_a_former_leader(3);
    replicas.commit_entry(entry);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, ""));
}
