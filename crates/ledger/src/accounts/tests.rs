use std::ops::RangeInclusive;

use alloy_primitives::{Address, B256, Log, U256};
use forewarn_block::Block;
use rand::prelude::*;

use super::*;
use crate::testing::{TestChain, Wallet};
use crate::{Asset, Direction, Event, Options, Order, Selection, Stamp, TRANSFER};

const SHOP: Address = Address::ZERO;

struct Chain {
    chain: TestChain,
    blocks: Vec<Arc<Block>>,
    wallet: Wallet,
    random: StdRng,
}

impl Chain {
    fn new(blocks: usize) -> Self {
        let chain = TestChain::new([], Options { blocks_bytes: 1, ..TestChain::OPTIONS });
        let (wallet, random) = (Wallet::new(0), StdRng::seed_from_u64(1));
        let mut own = Self { blocks: vec![chain.ledger.head()], chain, wallet, random };
        (0..blocks).for_each(|_| own.extend());
        own
    }

    /// Unevenly, and [`SHOP`] most often.
    fn account(&mut self) -> Address {
        Address::with_last_byte(self.random.random::<u8>() >> self.random.random_range(0..8))
    }

    fn log(&mut self) -> Log {
        let mut topics = vec![TRANSFER, self.account().into_word(), self.account().into_word()];
        let mut data = B256::from(U256::MAX >> self.random.random_range(0..=256usize)).to_vec();
        match self.random.random_range(0..400) {
            0..20 => topics.push(B256::from_slice(&std::mem::take(&mut data))),
            20 => data.push(1),
            21 => topics.truncate(2),
            22 => topics[1] = B256::repeat_byte(1),
            _ => {}
        }
        Log::new_unchecked(self.account().create(0), topics, data.into())
    }

    fn extend(&mut self) {
        let (payee, count) = (self.account(), [0, 3, 40, 40, 40, 3000][self.blocks.len() % 23 % 6]);
        let (mut transactions, writes) = self.chain.execute([self.wallet.pay(payee, 1)]);
        let logs = Vec::from_iter((0..count).map(|_| self.log()));
        transactions[0].outcome.logs = logs;
        self.blocks.push(self.chain.commit_results(transactions, writes));
    }

    fn selection(&mut self) -> Selection {
        let count = self.random.random_range(1..4);
        let mut accounts = Vec::from_iter((0..count).map(|_| self.account().into_word()));
        accounts.sort();
        let token = Asset::Token(self.account().create(0));
        let (direction, asset) = match self.random.random_range(0..6) {
            0 => (Some(Direction::In), Asset::Ether),
            1 => (Some(Direction::Out), Asset::Any),
            2 => (None, token),
            3 => (None, Asset::Any),
            kind => {
                let mut topics = vec![vec![TRANSFER], Vec::new()];
                topics.truncate(kind - 3);
                topics.push(accounts);
                return Selection::Logs { addresses: Vec::new(), topics };
            }
        };
        Selection::Transfers { accounts, direction, asset }
    }

    fn check(&self, selection: &Selection, range: RangeInclusive<u64>) {
        let stamped =
            |stamp: Stamp, events: Vec<Event>| events.into_iter().map(move |it| (stamp, it));
        let mut expected = Vec::from_iter(range.clone().flat_map(|number| {
            let block = &*self.blocks[number as usize];
            stamped(block.into(), selection.pick(block, 0..block.transactions.len()))
        }));
        for order in [Order::Ascending, Order::Descending] {
            let all = self.chain.ledger.statement(selection, range.clone(), order, 50).unwrap();
            let found = all.map(Result::unwrap).flat_map(|it| stamped(it.stamp, it.events));
            assert!(Vec::from_iter(found) == expected, "{selection:?} in {range:?}, {order:?}");
            expected.reverse();
        }
    }

    fn check_any(&mut self) {
        let mut ends = [(); 2].map(|()| self.random.random_range(0..self.blocks.len() as u64));
        ends.sort_unstable();
        let selection = self.selection();
        // A filer of the node's own must not start.
        self.accounts().demand.lock().paid_until = Instant::now();
        self.check(&selection, ends[0]..=ends[1]);
    }

    fn filer(&self) -> Filer {
        let mut filer = Filer::new(&self.chain.ledger);
        filer.batch_rows = 100;
        filer
    }

    fn accounts(&self) -> &Accounts {
        &self.chain.ledger.0.accounts
    }

    fn tables(&self) -> Arc<[Arc<Table>]> {
        self.accounts().tables.read().clone()
    }

    fn filed(&self) -> Vec<u64> {
        self.tables().iter().flat_map(|it| it.blocks.clone()).collect()
    }
}

fn all_of(account: Address) -> Selection {
    Selection::Transfers { accounts: vec![account.into_word()], direction: None, asset: Asset::Any }
}

fn eventually(holds: impl Fn() -> bool) {
    assert!((0..3000).any(|_| holds() || (thread::sleep(REST / 5), false).1));
}

#[test]
fn statements_are_those_of_the_blocks_while_tables_are_made_merged_and_dropped() {
    let mut chain = Chain::new(60);
    let mut filer = chain.filer();
    for _ in 0..120 {
        chain.extend();
        (0..2).for_each(|_| _ = filer.step(&chain.chain.ledger).unwrap());
        (0..3).for_each(|_| chain.check_any());
    }
    while filer.step(&chain.chain.ledger).unwrap() {}
    assert_eq!(chain.filed(), Vec::from_iter(0..=180));
    assert!(chain.tables().len() <= 36, "{}", chain.tables().len());
    (0..200).for_each(|_| chain.check_any());

    filer.bytes_max = 4 << 20;
    while filer.step(&chain.chain.ledger).unwrap() {
        chain.check_any();
    }
    assert!(chain.tables().iter().map(|it| it.bytes).sum::<u64>() <= filer.bytes_max);
    assert_eq!(chain.filed(), Vec::from_iter(chain.filed()[0]..=180));
    (0..50).for_each(|_| chain.check_any());
    assert!(!chain.accounts().is_spoilt.load(Relaxed));
}

#[test]
fn a_page_from_the_tables_decodes_no_block_until_one_of_them_is_damaged() {
    let chain = Chain::new(30);
    let (ledger, mut filer) = (&chain.chain.ledger, chain.filer());
    while filer.step(ledger).unwrap() {}
    for account in [SHOP, Address::with_last_byte(200)] {
        chain.check(&all_of(account), 0..=30);
    }
    let was_decoded = || ledger.0.extracts.read(&all_of(SHOP), &[5], usize::MAX)[0].is_some();
    assert!(!was_decoded());

    // A sound chunk in the wrong place.
    let tables = chain.tables();
    let table = tables.iter().find(|it| it.blocks.contains(&5)).unwrap();
    let (disk, length) = (&chain.accounts().disk, table::CHUNK_BYTES);
    let second =
        disk.read_blocking(&table.reader, length as u64, length, forewarn_disk::Priority::Query);
    table.writer.write_all_at(&second.unwrap(), 0).unwrap();
    chain.check(&all_of(SHOP), 0..=30);
    assert!(was_decoded() && chain.accounts().is_spoilt.load(Relaxed));
}

#[test]
fn only_a_node_that_is_asked_for_many_pages_keeps_tables() {
    let chain = Chain::new(4);
    let has_filer = || chain.accounts().demand.lock().has_filer;
    (0..20).for_each(|_| chain.check(&all_of(SHOP), 0..=4));
    assert!(!has_filer());
    eventually(|| (chain.check(&all_of(SHOP), 4..=4), has_filer()).1);
    eventually(|| chain.filed() == [0, 1, 2, 3, 4]);
    chain.accounts().demand.lock().paid_until = Instant::now();
    eventually(|| !has_filer());
    assert!(chain.filed().is_empty() && !chain.accounts().path.exists());
}
