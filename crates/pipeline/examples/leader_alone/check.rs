//! Executes the leader's blocks again, from their encodings and the genesis, with plain revm.

use std::path::Path;
use std::thread;

use alloy_primitives::B256;
use anyhow::{Error, Result, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use forewarn_block::{Block, Genesis, Trail};
use forewarn_check::{check_header, check_state_root};
use forewarn_disk::{Disk, Priority};
use forewarn_evm::differences::{check_outcome, check_writes};
use forewarn_evm::{Checks, Machine, StateView, Unavailable};
use forewarn_ledger::{Folders, read_genesis};
use forewarn_store::Store;
use forewarn_types::{Key, Transaction, Value};
use parking_lot::Mutex;

const THREADS: u64 = 4;

struct Replayed<'a> {
    genesis: &'a Store,
    known: HashMap<Key, Value>,
    hashes: Vec<B256>,
    reads: Vec<Key>,
}

impl StateView for Replayed<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.reads.push(*key);
        let load = || self.genesis.get_blocking(key, Priority::Needed).expect("it is sound");
        Ok(self.known.entry(*key).or_insert_with(load).clone())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.hashes.get(number as usize).copied().ok_or(Unavailable)
    }
}

#[derive(Default)]
pub struct Summary {
    pub transactions: usize,
    pub gas: u64,
    /// Of each block's costliest chain of transactions that read what the one before wrote, fees aside. No
    /// number of executors could take less.
    pub chained_gas: u64,
}

pub fn replay(data: &Path, blocks: &[Bytes]) -> Result<Summary> {
    let summary = &Mutex::<Summary>::default();
    let genesis = &read_genesis(data)?;
    let dir = crate::copy_genesis(data)?;
    let store =
        &Store::open(&Folders::new(dir.path()).genesis, Disk::cached()?, Default::default())?;
    thread::scope(|scope| {
        let start = |turn| scope.spawn(move || replay_share(genesis, store, blocks, turn, summary));
        let threads = Vec::from_iter((0..THREADS).map(start));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })?;
    Ok(std::mem::take(&mut summary.lock()))
}

/// Executes one block in [`THREADS`], and takes the others' writes as they are.
fn replay_share(
    genesis: &Genesis,
    store: &Store,
    blocks: &[Bytes],
    turn: u64,
    summary: &Mutex<Summary>,
) -> Result<()> {
    let (known, hashes) = (HashMap::default(), vec![genesis.block().hash]);
    let mut state = Replayed { genesis: store, known, hashes, reads: Vec::new() };
    let (mut machine, mut lattice) = (Machine::new(&genesis.spec), genesis.lattice.clone());
    for bytes in blocks {
        let block = Block::decode(&genesis.spec, bytes)?;
        if turn == 0 {
            lattice.apply(&block.writes);
            check_header(&block).and(check_state_root(&block, &lattice))?;
        }
        if block.number() % THREADS == turn {
            let chained_gas = execute(&block, &mut machine, &mut state)?;
            let mut summary = summary.lock();
            summary.transactions += block.transactions.len();
            summary.gas += block.header.gas_used;
            summary.chained_gas += chained_gas;
        }
        state.known.extend(block.writes.iter().map(|write| (write.key, write.new.clone())));
        state.hashes.push(block.hash);
    }
    Ok(())
}

/// Returns its [`Summary::chained_gas`].
fn execute(block: &Block, machine: &mut Machine, state: &mut Replayed) -> Result<u64> {
    let decoded = block.transactions.iter().map(|it| Transaction::decode(it.raw.clone()));
    let (transactions, trail) = (decoded.collect::<Result<Vec<_>, _>>()?, Trail::unfold(block)?);
    let senders = Transaction::recover_senders(&Vec::from_iter(&transactions));
    let (mut chains, coinbase) = (HashMap::default(), Key::Account(block.header.beneficiary));
    for (index, (transaction, sender)) in transactions.iter().zip(senders).enumerate() {
        let claimed = block.transactions[index].to_unsealed();
        ensure!(sender? == claimed.sender, "transaction {} has a wrong sender", claimed.hash);
        let mut executed =
            machine.execute(state, &block.env(), transaction, claimed.sender, Checks::All)?;
        executed.writes.sort_by_key(|write| write.key);
        check_outcome("the leader", &claimed.outcome, &executed.outcome)
            .and(check_writes("the leader", &trail.writes_of(block, index), &executed.writes))
            .map_err(|what| Error::msg(what).context(claimed.hash))?;
        let before = state.reads.drain(..).filter_map(|key| chains.get(&key).copied()).max();
        let chain = before.unwrap_or(0) + executed.outcome.gas_used;
        let keys = executed.writes.iter().map(|write| write.key).filter(|key| *key != coinbase);
        chains.extend(keys.map(|key| (key, chain)));
        state.known.extend(executed.writes.into_iter().map(|write| (write.key, write.new)));
    }
    Ok(chains.into_values().max().unwrap_or(0))
}
