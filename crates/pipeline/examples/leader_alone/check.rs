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

const THREADS: u64 = 4;

struct Replayed<'a> {
    genesis: &'a Store,
    known: HashMap<Key, Value>,
    hashes: Vec<B256>,
}

impl StateView for Replayed<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let load = || self.genesis.get_blocking(key, Priority::Needed).expect("it is sound");
        Ok(self.known.entry(*key).or_insert_with(load).clone())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.hashes.get(number as usize).copied().ok_or(Unavailable)
    }
}

/// Returns how many transactions there are.
pub fn replay(data: &Path, blocks: &[Bytes]) -> Result<usize> {
    let genesis = &read_genesis(data)?;
    let store = &Store::open(&Folders::new(data).genesis, Disk::cached()?, Default::default())?;
    thread::scope(|scope| {
        let start = |turn| scope.spawn(move || replay_share(genesis, store, blocks, turn));
        let threads = Vec::from_iter((0..THREADS).map(start));
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).sum()
    })
}

/// Executes one block in [`THREADS`], and takes the others' writes as they are.
fn replay_share(genesis: &Genesis, store: &Store, blocks: &[Bytes], turn: u64) -> Result<usize> {
    let (known, hashes) = (HashMap::default(), vec![genesis.block().hash]);
    let mut state = Replayed { genesis: store, known, hashes };
    let (mut machine, mut lattice, mut count) =
        (Machine::new(&genesis.spec), genesis.lattice.clone(), 0);
    for bytes in blocks {
        let block = Block::decode(&genesis.spec, bytes)?;
        if turn == 0 {
            lattice.apply(&block.writes);
            check_header(&block).and(check_state_root(&block, &lattice))?;
        }
        if block.number() % THREADS == turn {
            count += execute(&block, &mut machine, &mut state)?;
        }
        state.known.extend(block.writes.iter().map(|write| (write.key, write.new.clone())));
        state.hashes.push(block.hash);
    }
    Ok(count)
}

fn execute(block: &Block, machine: &mut Machine, state: &mut Replayed) -> Result<usize> {
    let decoded = block.transactions.iter().map(|it| Transaction::decode(it.raw.clone()));
    let (transactions, trail) = (decoded.collect::<Result<Vec<_>, _>>()?, Trail::unfold(block)?);
    let senders = Transaction::recover_senders(&Vec::from_iter(&transactions));
    for (index, (transaction, sender)) in transactions.iter().zip(senders).enumerate() {
        let claimed = block.transactions[index].to_unsealed();
        ensure!(sender? == claimed.sender, "transaction {} has a wrong sender", claimed.hash);
        let mut executed =
            machine.execute(state, &block.env(), transaction, claimed.sender, Checks::All)?;
        executed.writes.sort_by_key(|write| write.key);
        check_outcome("the leader", &claimed.outcome, &executed.outcome)
            .and(check_writes("the leader", &trail.writes_of(block, index), &executed.writes))
            .map_err(|what| Error::msg(what).context(claimed.hash))?;
        state.known.extend(executed.writes.into_iter().map(|write| (write.key, write.new)));
    }
    Ok(transactions.len())
}
