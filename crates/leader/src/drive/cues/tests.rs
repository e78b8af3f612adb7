//! What a leader tells a slow transaction's checker.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, U256, hex};
use bytes::Bytes;
use forewarn_block::Block;
use forewarn_evm::Rehearser;
use forewarn_ledger::testing::{SPEC, TestChain, Wallet, contract};
use forewarn_protocol::Cue;
use forewarn_protocol::cost::Costs;
use forewarn_types::{Key, NodeId, Transaction, Value};
use parking_lot::Mutex;

use super::{Cluster, Cues, Job, Message};

const READER: Address = Address::repeat_byte(7);

struct Checker(Mutex<Vec<Cue>>, Cues);

impl Cluster for Checker {
    fn checkers(&self) -> Vec<NodeId> {
        vec![1]
    }

    fn send(&self, _: NodeId, message: Message) {
        let Message::Cue(cue) = message else { unreachable!() };
        self.1.rehearsed(cue.id);
        self.0.lock().push(cue);
    }

    fn time_ms(&self) -> Option<u64> {
        unreachable!()
    }

    fn is_halted(&self) -> bool {
        unreachable!()
    }

    fn id(&self) -> NodeId {
        unreachable!()
    }

    fn members(&self) -> Vec<NodeId> {
        unreachable!()
    }

    fn propose(&self, _: &Arc<Block>, _: Bytes) {
        unreachable!()
    }

    fn confirm(&self, _: Box<dyn FnOnce() + Send>) {
        unreachable!()
    }

    fn when_current(&self, _: Box<dyn FnOnce() + Send>) {
        unreachable!()
    }
}

#[test]
fn a_checkers_last_cue_has_the_values_that_the_leader_read() {
    let (slot, newer) = (Key::Slot(READER, U256::ZERO.into()), Value::slot(U256::ONE));
    let chain = TestChain::new(contract(READER, &hex!("5f54")), TestChain::OPTIONS);
    let checker = Checker(Mutex::default(), Cues::default());
    let (mut wallet, view) = (Wallet::new(0), chain.ledger.at(0).unwrap());
    let transaction = Transaction::decode(wallet.sign(READER.into(), U256::ZERO, &[])).unwrap();
    let load = |key: &Key| if *key == slot { Some(newer.clone()) } else { view.value(key).ok() };
    checker.1.beside_checker(&checker, (&mut Job::alone(transaction, wallet.address), 0), |job| {
        let (rehearser, costs) = (&mut Rehearser::new(&SPEC), &Costs::default());
        crate::rehearse(job, rehearser, (0, costs), || Duration::ZERO, load)
    });
    assert!(checker.0.lock().pop().unwrap().values.contains(&(slot, newer)));
}
