//! Transactions whose code is cold, and too much for the state to keep while they wait.

use alloy_primitives::{Address, B256, U256, hex};
use forewarn_gateway::Checked;
use forewarn_ledger::testing::Wallet;
use forewarn_protocol::cost::{Function, Tier};
use forewarn_types::{Account, Key, Value};

use crate::cluster::{CONTRACT, Cluster, check, ms};

/// Reads the size of the code at each address from its first word up to its second.
const MEASURER: [u8; 20] = hex!("5f35 5b 803b50 600101 80602035 11 600257 000000");
const FIRST_ADDRESS: usize = 1000;

/// For one sender's calls, each of which reads `each` codes of its own.
fn measured_state(calls: usize, each: usize) -> Cluster {
    let code = Value::code(vec![0; 24_000].into());
    let contracts = (FIRST_ADDRESS..FIRST_ADDRESS + calls * each).flat_map(|number| {
        let code_hash = B256::from(U256::from(number));
        let account = Value::Account(Account { code_hash, ..Account::default() });
        [
            (Key::Account(Address::from_word(code_hash)), account),
            (Key::Code(code_hash), code.clone()),
        ]
    });
    Cluster::with_state(&MEASURER, 1, contracts)
}

/// All but the first are sent.
fn held_calls(calls: usize, each: usize) -> Cluster {
    let mut cluster = measured_state(calls, each);
    (1..calls).for_each(|nonce| send(&mut cluster, nonce, each));
    cluster.run_for(ms(400));
    cluster
}

fn measure(wallet: &mut Wallet, nonce: usize, each: usize) -> Checked {
    let range = [nonce, nonce + 1].map(|it| B256::from(U256::from(FIRST_ADDRESS + it * each)));
    wallet.nonce = nonce as u64;
    let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &range.concat());
    check(wallet, raw)
}

fn send(cluster: &mut Cluster, nonce: usize, each: usize) {
    cluster.send(0, |wallet| measure(wallet, nonce, each));
}

#[test]
fn much_cold_code_is_read_once_when_its_turn_is_near() {
    let (calls, each) = (400, 12);
    let mut cluster = held_calls(calls, each);
    assert!(cluster.reads < calls, "{} reads for calls that must wait", cluster.reads);
    send(&mut cluster, 0, each);
    let ticks = cluster.settle_receipted();
    assert!(cluster.reads < calls * (each + 1), "{} reads", cluster.reads);
    assert!(ticks < calls, "{ticks} ticks, so the calls' reads did not overlap");
}

#[test]
fn held_calls_whose_code_has_gone_read_it_again_together() {
    let (calls, each) = (1200, 4);
    let mut cluster = held_calls(calls, each);
    let before = cluster.reads;
    send(&mut cluster, 0, each);
    let ticks = cluster.settle_receipted();
    assert!(cluster.reads - before > calls, "the state kept their code");
    assert!(ticks < calls / 8, "{ticks} ticks, so the calls' reads did not overlap");
}

#[test]
fn a_burst_is_charged_for_what_its_first_calls_showed() {
    let (calls, each) = (1500, 12);
    let mut cluster = measured_state(calls, each);
    (0..calls).for_each(|nonce| send(&mut cluster, nonce, each));
    cluster.settle();
    // At a payment's cost all would be admitted, and pass through the payments' preparers.
    let ordinary = cluster.rig.desk.tasks_given[Tier::Ordinary.pool()];
    assert!(ordinary < calls / 2, "{ordinary} were warmed with the payments");
    let function = Function::of(&measure(&mut cluster.wallets[0], 0, each).transaction);
    assert_eq!(cluster.rig.lessons.costs.guess(function).tier(), Tier::Large);
}
