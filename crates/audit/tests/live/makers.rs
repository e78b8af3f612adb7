//! Nobody checks a block that it made.

use forewarn_ledger::testing::{REGISTER, contract};
use forewarn_types::{Entry, Key, NodeId, Payload, Value, Write};

use crate::replicas::{NODES, Replicas, SOUND};
use crate::support::seal;

/// Block 1 is wrong, but right by the store of its `maker`, which is by now a follower.
fn with_a_block_of_a_former_leader(maker: NodeId, has_shares: bool) -> (Replicas, Entry) {
    let mut replicas = Replicas::new();
    let chain = &mut replicas.chains[usize::from(maker)];
    // The call only reads this, so the block has no old value that would give it away.
    let account = chain.ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
    let [_, (_, stop)] = contract(REGISTER, &[0]);
    let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
    chain.ledger.state().apply(chain.ledger.position(), &[rot]).unwrap();
    let call = replicas.wallet.register(1, 1);
    let entry = if has_shares {
        seal(chain, maker, [call], SOUND)
    } else {
        let led = b"FWLEADER\x01\x01\x01";
        std::fs::write(
            chain.data_dir().join("led"),
            [&led[..], blake3::hash(led).as_bytes()].concat(),
        )
        .unwrap();
        let (transactions, writes) = chain.execute([call]);
        chain.seal(transactions, writes)
    };
    replicas.stop(maker);
    replicas.start(maker);
    (replicas, entry)
}

#[test]
fn a_former_leaders_share_of_its_own_block_goes_to_another() {
    let (replicas, entry) = with_a_block_of_a_former_leader(2, true);
    assert_eq!(replicas.rule_on(&entry), Payload::Withdraw { kept: 0 });
    let (mut replicas, entry) = with_a_block_of_a_former_leader(1, false);
    replicas.commit_entry(entry);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, ""));
}

#[test]
fn a_former_leader_is_no_second_opinion_on_its_own_block() {
    // The first checker asks the next follower first.
    for (maker, has_shares) in [(3, true), (2, false)] {
        let (mut replicas, entry) = with_a_block_of_a_former_leader(maker, has_shares);
        replicas.commit_entry(entry);
        (0..NODES).for_each(|id| replicas.await_halt(id, 1, ""));
    }
}
