//! State tests. Each case runs on a real store's files, through a cold cache and the leader's
//! executor, once for each kind of hint. Its block is then sealed, encoded, decoded and applied,
//! and a scan of the store must give both the test's Merkle root and the block's own state root.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use alloy_primitives::{Address, B256, Bytes, U64, U256, keccak256};
use alloy_trie::TrieAccount;
use alloy_trie::root::{state_root_unhashed, storage_root_unhashed};
use forewarn_block::{Block, Body, Genesis, Lattice};
use forewarn_disk::Disk;
use forewarn_leader::Cut;
use forewarn_store::{Options, Salt, Store};
use forewarn_types::{
    Account, BlockEnv, BlockSpec, ChainSpec, Fork, Key, Position, Refusal, Transaction, Value,
    Write,
};
use serde::Deserialize;

use crate::Verdict;
use crate::leader::Attempt;

#[derive(Deserialize)]
pub struct Test {
    env: Env,
    pre: BTreeMap<Address, PreAccount>,
    post: BTreeMap<String, Vec<Case>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Env {
    #[serde(default)]
    current_base_fee: U64,
    current_coinbase: Address,
    current_gas_limit: U64,
    current_number: U64,
    #[serde(default)]
    current_random: B256,
    current_timestamp: U64,
}

#[derive(Deserialize)]
struct PreAccount {
    balance: U256,
    code: Bytes,
    nonce: U64,
    storage: BTreeMap<U256, U256>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Case {
    hash: B256,
    logs: B256,
    txbytes: Bytes,
    expect_exception: Option<String>,
}

/// One for all tests: the kernel can take a second to close a disk's queue on a busy machine.
static DISK: LazyLock<Disk> = LazyLock::new(|| Disk::cached().unwrap());

type Entries = BTreeMap<Key, Value>;

impl Test {
    pub fn spec(&self) -> ChainSpec {
        BlockSpec {
            chain_id: 1,
            fork: Fork::Cancun,
            base_fee: self.env.current_base_fee.to(),
            block_gas_limit: self.env.current_gas_limit.to(),
            coinbase: self.env.current_coinbase,
        }
        .into_chain()
    }

    pub fn pre(&self) -> Entries {
        entries(&self.pre)
    }

    pub fn transactions(&self) -> impl Iterator<Item = Transaction> {
        let cases = self.post.get("Cancun").into_iter().flatten();
        cases.filter_map(|case| Transaction::decode(case.txbytes.0.clone()).ok())
    }
}

pub fn run(test: Test) -> Vec<Verdict> {
    let Some(cases) = test.post.get("Cancun") else { return Vec::new() };
    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), Salt::random()).unwrap();
    let options = Options { memory_bytes: 8 << 20, ..Options::default() };
    let store = Store::open(dir.path(), DISK.clone(), options).unwrap();
    let pre = test.pre();
    let create =
        |(key, new): (&Key, &Value)| Write { key: *key, old: Value::Absent, new: new.clone() };
    store.apply(next(&store), &pre.iter().map(create).collect::<Vec<_>>()).unwrap();

    let genesis = Genesis { spec: test.spec(), header: Default::default(), lattice: lattice(&pre) };
    let run = |case| check(&store, &genesis, &test.env, case);
    cases.iter().map(|case| run(case).map_or_else(Verdict::Failed, |()| Verdict::Passed)).collect()
}

/// Leaves `store` as it found it.
fn check(store: &Store, genesis: &Genesis, env: &Env, case: &Case) -> Result<(), String> {
    store.flush().unwrap();
    let outcome = execute(store, genesis, env, case)?;
    let post = scan(store);
    let mut logs = Vec::new();
    if let Ok(block) = &outcome {
        let undo = |Write { key, old, new }| Write { key, old: new, new: old };
        let undone: Vec<_> = block.writes.iter().cloned().map(undo).collect();
        store.apply(next(store), &undone).unwrap();
        require(lattice(&post).digest() == block.header.state_root, "the lattice differs")?;
        logs = block.transactions[0].to_unsealed().outcome.logs;
    }
    match (outcome, &case.expect_exception) {
        (Ok(_), Some(expected)) => return Err(format!("applied, but {expected} was expected")),
        (Err(refusal), None) => return Err(format!("refused: {refusal}")),
        (Err(refusal), Some(expected)) => crate::transactions::check_reason(expected, &refusal)?,
        (Ok(_), None) => {}
    }
    require(keccak256(alloy_rlp::encode(logs)) == case.logs, "the logs differ")?;
    require(merkle_root(&post) == case.hash, "the state differs")
}

/// Applies the case's block to the store, unless its transaction is refused.
fn execute(
    store: &Store,
    genesis: &Genesis,
    env: &Env,
    case: &Case,
) -> Result<Result<Block, Refusal>, String> {
    let signed = Transaction::decode(case.txbytes.0.clone())
        .and_then(|transaction| Ok((transaction.recover_sender()?, Arc::new(transaction))));
    let (sender, transaction) = match signed {
        Ok(signed) => signed,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let (spec, prevrandao) = (&genesis.spec, env.current_random);
    let env = BlockEnv {
        number: env.current_number.to(),
        timestamp: env.current_timestamp.to(),
        rules: None,
    };
    let attempt = Attempt { store, spec, env, prevrandao, transaction, sender };

    let results =
        |verdict: Result<Cut, Refusal>| verdict.map(|cut| (cut.transactions, cut.changes.writes()));
    let (state, unhinted) = attempt.execute(&[]);
    let unhinted = results(unhinted);
    let right = attempt.right_hint();
    for hint in [&right, &Attempt::wrong_hint(&right)] {
        let hinted = results(attempt.execute(hint).1);
        if hinted != unhinted {
            return Err(format!("a hint changed the result from {unhinted:?} to {hinted:?}"));
        }
    }
    Ok(unhinted.map(|(transactions, writes)| {
        let body = Body::new(BlockEnv { number: 1, ..env }, 0, transactions, writes);
        let block = Block::decode(spec, &genesis.tip().seal(body).1).unwrap();
        state.apply(next(store), &block.writes).unwrap();
        block
    }))
}

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

fn next(store: &Store) -> Position {
    let Position { index, block } = store.position();
    Position { index: index + 1, block: block + 1 }
}

fn entries(accounts: &BTreeMap<Address, PreAccount>) -> Entries {
    let mut entries = Entries::new();
    for (&address, PreAccount { balance, code, nonce, storage }) in accounts {
        let account = Account { nonce: nonce.to(), balance: *balance, code_hash: keccak256(code) };
        entries.insert(Key::Account(address), Value::Account(account));
        if account.has_code() {
            entries.insert(Key::Code(account.code_hash), Value::code(code.clone()));
        }
        for (&slot, &word) in storage.iter().filter(|(_, word)| !word.is_zero()) {
            entries.insert(Key::Slot(address, slot.into()), Value::slot(word));
        }
    }
    entries
}

fn scan(store: &Store) -> Entries {
    let keep =
        |entries: &mut Entries, key: &Key, value: &Value| drop(entries.insert(*key, value.clone()));
    store.snapshot().unwrap().scan(1, keep).unwrap().into_iter().flatten().collect()
}

fn lattice(entries: &Entries) -> Lattice {
    let mut lattice = Lattice::default();
    entries.iter().for_each(|(key, value)| lattice.add(key, value));
    lattice
}

fn merkle_root(entries: &Entries) -> B256 {
    let accounts = entries.iter().filter_map(|(key, value)| {
        let &Key::Account(address) = key else { return None };
        let all = Key::Slot(address, B256::ZERO)..=Key::Slot(address, B256::repeat_byte(0xff));
        let slots = entries.range(all).filter_map(|(key, value)| match key {
            Key::Slot(_, slot) => Some((*slot, value.word())),
            _ => None,
        });
        let Account { nonce, balance, code_hash } = value.account();
        let storage_root = storage_root_unhashed(slots);
        Some((address, TrieAccount { nonce, balance, storage_root, code_hash }))
    });
    state_root_unhashed(accounts)
}
