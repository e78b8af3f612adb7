//! Signed transactions and their genesis, made once for all seeds. They are chosen so that results
//! depend on order, and verdicts on state.

use std::sync::{Arc, LazyLock};

use alloy_primitives::{Address, U256, hex};
use forewarn_block::{Genesis, GenesisHeader, Lattice};
use forewarn_evm::MemoryState;
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_pipeline::gateway::Checked;
use forewarn_types::{Account, Key, Transaction, Value};

const WALLETS: u64 = 16;
pub const NONCES: u64 = 128;
const SLOTS: u64 = 64;
/// Far above any fee. A wallet starts with two, so payments often wait for its income.
const COIN_WEI: u64 = 1_000_000_000_000;

const CONTRACT: Address = Address::repeat_byte(0xcc);
/// Steps the counter in slot 0, and adds the last block's hash to the slot that the counter picks:
/// a hot value that makes every hint wrong, and a result that depends on an uncommitted block.
const CODE: [u8; 31] =
    hex!("5f54 6001 01 80 5f55 6007 02 603f 16 6001 01 80 54 6001 43 03 40 01 90 55 5f5f f3 00");

pub static WORKLOAD: LazyLock<Workload> = LazyLock::new(Workload::new);

pub struct Workload {
    pub genesis: Genesis,
    pub state: MemoryState,
    /// Every key that a transaction can touch.
    pub keys: Vec<Key>,
    pub senders: Vec<Sender>,
}

pub struct Sender {
    pub address: Address,
    /// Two rivals for each nonce.
    pub transactions: Vec<[Checked; 2]>,
}

impl Workload {
    fn new() -> Self {
        let wallets: Vec<_> = (0..WALLETS).map(Wallet::new).collect();
        let funded = Account { balance: U256::from(2 * COIN_WEI), ..Account::default() };
        let accounts = wallets.iter().map(|it| (Key::Account(it.address), Value::Account(funded)));
        let slot =
            |n: u64| (Key::Slot(CONTRACT, U256::from(n).into()), Value::slot(U256::from(n + 1)));
        let state = accounts.chain((0..=SLOTS).map(slot)).chain(contract(CONTRACT, &CODE));
        let state = MemoryState(state.collect());
        let sender = |(index, wallet): (u64, &Wallet)| {
            let rivals = |nonce: u64| {
                let payee =
                    wallets[((index + 1 + nonce % (WALLETS - 1)) % WALLETS) as usize].address;
                let signer = Wallet::clone(wallet);
                let signed = [(payee, COIN_WEI), (CONTRACT, 0)].map(|(to, wei)| {
                    let mut signer = signer.clone();
                    signer.nonce = nonce;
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
