//! How long the check of one call can hold up later blocks, if the leader's short cuts make it brief.
//!
//! `cargo run --release -p forewarn-audit --example hold_up`

use alloy_primitives::{Address, B256, U256, hex};
use forewarn_evm::{Checks, Digests, Machine, MemoryState, StateView, Unavailable};
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_types::{Account, BlockEnv, Key, Transaction, Value, thread_cpu_time};

struct View(MemoryState, Digests);

impl StateView for View {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0.get(key)
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(&mut self.1)
    }
}

fn main() {
    let bodies: [(&str, &[u8]); 7] = [
        ("one hash of 32 KiB", &hex!("618000 5f 20 50")),
        ("one hash of 160 bytes", &hex!("60a0 5f 20 50")),
        ("one hash of a word", &hex!("6020 5f 20 50")),
        ("a constant power", &hex!("5f19 80 0a 50")),
        ("a constant remainder", &hex!("6007 19 6001 1c 5f19 80 09 50")),
        ("moves on the stack", &hex!("5f 80 90 50 50")),
        ("one call of SHA-256", &hex!("5f 5f 618000 5f 6002 5a fa 50")),
    ];
    println!("{:24} {:>10} {:>10}", "2^24 gas of", "leader", "checker");
    for (name, body) in bodies {
        // It loops until 131,072 gas are left.
        let code = [&hex!("5b")[..], &body.repeat(16), &hex!("62020000 5a 11 5f 57")].concat();
        let (mut wallet, to) = (Wallet::new(0), Address::repeat_byte(0xcc));
        wallet.gas_limit = 1 << 24;
        let call = Transaction::decode(wallet.pay(to, 0)).expect("it was just signed");
        let rich = Value::Account(Account { balance: U256::ONE << 100, ..Account::default() });
        let state = contract(to, &code).into_iter().chain([(Key::Account(wallet.address), rich)]);
        let mut view = View(MemoryState(state.collect()), Digests::default());
        let [leader, checker] = [Machine::quick, Machine::for_checks].map(|machine| {
            let mut machine = machine(&SPEC);
            let time = |_| {
                let (env, began) = (BlockEnv::default(), thread_cpu_time());
                let executed = machine.execute(&mut view, &env, &call, wallet.address, Checks::All);
                assert!(executed.is_ok_and(|it| it.outcome.success));
                thread_cpu_time() - began
            };
            (0..3).map(time).min().unwrap_or_default()
        });
        println!("{name:24} {leader:>10.1?} {checker:>10.1?}");
    }
}
