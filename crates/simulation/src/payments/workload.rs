//! Signed transactions and their genesis, made once for all seeds. They are chosen so that results
//! depend on order, and verdicts on state.

use std::sync::{Arc, LazyLock};

use alloy_primitives::{Address, U256, hex};
use forewarn_block::{Genesis, GenesisHeader, Lattice};
use forewarn_evm::MemoryState;
use forewarn_gateway::Checked;
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_types::{Account, Key, Transaction, Value, Write};

const WALLETS: u64 = 16;
pub const NONCES: u64 = 128;
const SLOTS: u64 = 64;
/// Far above any fee. A wallet starts with two and a half, so payments often wait for its income.
const COIN_WEI: u64 = 1_000_000_000_000;

const CONTRACT: Address = Address::repeat_byte(0xcc);
/// Steps the counter in slot 0, and adds the last block's hash to the slot that the counter picks:
/// a hot value that makes every hint wrong, and a result that depends on an uncommitted block.
const CODE: [u8; 31] =
    hex!("5f54 6001 01 80 5f55 6007 02 603f 16 6001 01 80 54 6001 43 03 40 01 90 55 5f5f f3 00");

/// Steps the counter in slot 0, which picks a slot, whose value picks the slot to add the caller to.
/// It gets a program, whose keys are two levels behind a hot value.
const CHAIN: Address = Address::repeat_byte(0xcd);
const CHAIN_CODE: &[u8] =
    &hex!("5f54 6001 01 80 5f55 6005 02 603f 16 6001 01 54 603f 16 6001 01 80 54 33 01 90 55");
/// Burns enough gas for the clock to be looked at, so that it can run out of time in any tier. Then
/// it adds the block's time to one of two slots, so that some rehearsals stand and some fall.
const BURNER: Address = Address::repeat_byte(0xce);
const BURN: &[u8] = &hex!("5f19 5f 0a 50");
const BURNS: usize = 50;
const AFTER_BURNING: &[u8] = &hex!("33 6001 16 80 54 42 01 90 55");
/// For an ordinary transaction, and for the largest.
const GAS_LIMITS: [u64; 2] = [1_000_000, 1 << 24];

pub static WORKLOAD: LazyLock<Workload> = LazyLock::new(Workload::new);

pub struct Workload {
    pub genesis: Genesis,
    pub state: MemoryState,
    /// Keys that transactions touch.
    pub keys: Vec<Key>,
    pub senders: Vec<Sender>,
}

pub struct Sender {
    pub address: Address,
    /// Three rivals for each nonce: a payment, a call, and a large call that is valid in any state.
    pub transactions: Vec<[Checked; 3]>,
}

impl Workload {
    /// What a wrong store has in place of a counter's first value.
    pub fn rot(&self) -> Write {
        let key = Key::Slot(CONTRACT, Default::default());
        Write { key, old: self.state.0[&key].clone(), new: Value::slot(U256::from(1000)) }
    }

    /// What such a store has in place of the first sender's money.
    pub fn theft(&self) -> Write {
        let key = Key::Account(self.senders[0].address);
        let new = Value::Account(Account { balance: U256::ONE, ..Account::default() });
        Write { key, old: self.state.0[&key].clone(), new }
    }

    fn new() -> Self {
        let wallets: Vec<_> = (0..WALLETS).map(Wallet::new).collect();
        let funded = Account { balance: U256::from(5 * COIN_WEI / 2), ..Account::default() };
        let accounts = wallets.iter().map(|it| (Key::Account(it.address), Value::Account(funded)));
        let slots = |n: u64| {
            let value = Value::slot(U256::from(7 * n + 1));
            [CONTRACT, CHAIN].map(|to| (Key::Slot(to, U256::from(n).into()), value.clone()))
        };
        let burner = [&BURN.repeat(BURNS), AFTER_BURNING].concat();
        let codes = [(CONTRACT, &CODE[..]), (CHAIN, CHAIN_CODE), (BURNER, &burner)];
        let contracts = codes.into_iter().flat_map(|(address, code)| contract(address, code));
        let state = accounts.chain((0..=SLOTS).flat_map(slots)).chain(contracts);
        let state = MemoryState(state.collect());
        let sender = |(index, wallet): (u64, &Wallet)| {
            let rivals = |nonce: u64| {
                let payee =
                    wallets[((index + 1 + nonce % (WALLETS - 1)) % WALLETS) as usize].address;
                let signer = Wallet::clone(wallet);
                let callee =
                    |turn| [CONTRACT, CHAIN, BURNER][((index + nonce + turn) % 3) as usize];
                let kinds = [(payee, COIN_WEI, 0), (callee(0), 0, 0), (callee(1), 0, 1)];
                let signed = kinds.map(|(to, wei, class)| {
                    let mut signer = signer.clone();
                    (signer.nonce, signer.gas_limit) = (nonce, GAS_LIMITS[class]);
                    signer.pay(to, wei)
                });
                signed.map(|raw| {
                    let transaction =
                        Arc::new(Transaction::decode(raw).expect("it was just signed"));
                    let proven = Transaction::prove_senders(&[&transaction]).remove(0);
                    let (sender, proof) = proven.expect("it was just signed");
                    Checked { transaction, sender, proof: Some(proof) }
                })
            };
            Sender { address: wallet.address, transactions: (0..NONCES).map(rivals).collect() }
        };
        Self {
            genesis: Genesis {
                spec: SPEC,
                header: GenesisHeader::default(),
                lattice: lattice(&state),
            },
            keys: state.0.keys().copied().chain([Key::Account(SPEC.coinbase)]).collect(),
            senders: (0..).zip(&wallets).map(sender).collect(),
            state,
        }
    }
}

pub fn lattice(state: &MemoryState) -> Lattice {
    let mut lattice = Lattice::default();
    state.0.iter().for_each(|(key, value)| lattice.add(key, value));
    lattice
}
