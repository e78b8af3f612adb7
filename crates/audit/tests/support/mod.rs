//! A leader's mistakes, planted in the blocks that it seals.

use alloy_primitives::{Address, U256};
use bytes::Bytes;
use forewarn_block::{Alone, Body, Changes, Shares, Unsealed};
use forewarn_evm::{Checks, Executed, Machine};
use forewarn_ledger::Overlay;
use forewarn_ledger::testing::{SPEC, TestChain, Wallet, register_slot};
use forewarn_types::{BlockEnv, Entry, LogId, NodeId, Payload, Transaction, Value, Write};

/// The next block, with `mistake` in its first transaction. All are the share of node `1 + number % 4`.
pub fn seal(
    chain: &mut TestChain,
    maker: NodeId,
    calls: impl IntoIterator<Item = Bytes>,
    mistake: Mistake,
) -> Entry {
    let (number, mut machine) = (chain.tip.header.number + 1, Machine::new(&SPEC));
    let (env, mut state) = (
        BlockEnv { number, timestamp: number, rules: None },
        Overlay::new(chain.ledger.at(number - 1).unwrap()),
    );
    let results = calls.into_iter().enumerate().map(|(index, raw)| {
        let call = Transaction::decode(raw.clone()).unwrap();
        let sender = call.recover_sender().unwrap();
        let Executed { outcome, mut writes } =
            machine.execute(&mut state, &env, &call, sender, Checks::All).unwrap();
        let mut included = Unsealed { raw, hash: call.hash, sender, outcome };
        if index == 0 {
            mistake(&mut included, &mut writes);
        }
        state.apply(writes.clone());
        (included, writes)
    });
    let (transactions, writes): (Vec<_>, Vec<_>) = results.unzip();
    let (origins, gateways) = (vec![0; writes.len()], vec![0; writes.len()]);
    let shares = Shares { maker, ..Shares::deal(number, 0, origins, &[1, 2, 3, 4]) };
    let body = Body::shared(
        env,
        1000 * number,
        transactions,
        gateways,
        shares,
        Changes::of(writes),
        &Alone,
    );
    let id = LogId { term: 1, index: chain.ledger.position().index + 1 };
    Entry { id, payload: Payload::Block { number, bytes: chain.tip.seal(body).1 } }
}

/// Spoils the results of a block whose one transaction changes the register's slot 1.
pub type Mistake = fn(&mut Unsealed, &mut Vec<Write>);

fn slot(writes: &mut [Write]) -> &mut Write {
    writes.iter_mut().find(|write| write.key == register_slot(1)).unwrap()
}

/// Each with words that its report must contain.
pub const MISTAKES: [(&str, Mistake); 7] = [
    ("the block records success, 1 gas", |included, _| included.outcome.gas_used = 1),
    ("log 0 is not", |included, _| included.outcome.logs[0].address = Address::ZERO),
    ("names the sender", |included, _| included.sender = Wallet::new(9).address),
    ("to 0x29a, but execution", |_, writes| slot(writes).new = Value::slot(U256::from(666))),
    ("the block leaves it unchanged", |_, writes| writes.retain(|it| it.key != register_slot(1))),
    ("execution leaves it unchanged", |_, writes| {
        let (key, new) = (register_slot(999), Value::slot(U256::ONE));
        writes.push(Write { key, old: Value::Absent, new });
    }),
    // A stale fill: the block is consistent with itself, but not with the state before it.
    ("0x29b", |_, writes| slot(writes).old = Value::slot(U256::from(667))),
];
