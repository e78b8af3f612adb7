//! What statements ask of the index, on a real chain of many periods.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, TxKind, U256, hex, keccak256};
use forewarn_block::Block;
use forewarn_cluster::{Command, Order as ClusterOrder, Orderer};
use forewarn_ledger::Direction::{In, Out};
use forewarn_ledger::testing::{TestChain, Wallet, contract};
use forewarn_ledger::{
    Asset, Direction, Folders, Ledger, Options, Order, Selection, TRANSFER, Tagger,
};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Payload};

const TOKENS: [Address; 2] = [Address::repeat_byte(0xa1), Address::repeat_byte(0xa2)];
const REVERTER: Address = Address::repeat_byte(0xa3);
/// Logs its first word, its caller and its second word, as topics.
const TOKEN_CODE: [u8; 9] = hex!("602035 33 5f35 5f 5f a3");
const OTHER_EVENT: B256 = B256::repeat_byte(0xee);
const FORGETFUL: Options = Options { blocks_bytes: 0, ..TestChain::OPTIONS };

struct Made {
    block: Arc<Block>,
    nonce: u64,
    /// The payee and the asset, if it is a transfer.
    transfer: Option<(Address, Asset)>,
}

/// One transaction a block, with 8 KB of noise, so that a period has about 30.
fn history(blocks: u64) -> (TestChain, Vec<Made>) {
    let tokens = TOKENS.into_iter().flat_map(|token| contract(token, &TOKEN_CODE));
    let mut chain = TestChain::new(tokens.chain(contract(REVERTER, &hex!("5f5ffd"))), FORGETFUL);
    let command = Command::SetPeriod(256 << 10);
    let payload =
        Payload::Command(ClusterOrder { by: Orderer::Operator, at_ms: 0, command }.to_bytes());
    chain.commit_entries(&[Entry { id: LogId { term: 1, index: 2 }, payload }]);
    let mut wallets = Vec::from_iter((0..4).map(Wallet::new));
    let made = Vec::from_iter((0..blocks).map(|number| {
        let draw = keccak256(number.to_be_bytes());
        let payee = wallets[usize::from(draw[0]) % 4].address;
        let (wallet, token) =
            (&mut wallets[usize::from(draw[1]) % 4], TOKENS[usize::from(draw[2]) % 2]);
        let noise = std::iter::successors(Some(draw), |it| Some(keccak256(it))).take(256);
        let input =
            |event| Vec::from_iter([event, payee.into_word()].into_iter().chain(noise).flatten());
        let (to, wei, event, transfer) = match draw[3] % 8 {
            0 => (payee.into(), 1, TRANSFER, Some((payee, Asset::Ether))),
            1 => (payee.into(), 0, TRANSFER, None),
            2 => (REVERTER.into(), 1, TRANSFER, None),
            3 => (
                TxKind::Create,
                1,
                B256::ZERO,
                Some((wallet.address.create(wallet.nonce), Asset::Ether)),
            ),
            4 => (token.into(), 0, OTHER_EVENT, None),
            _ => (token.into(), 0, TRANSFER, Some((payee, Asset::Token(token)))),
        };
        let nonce = wallet.nonce;
        Made {
            block: chain.commit([wallet.sign(to, U256::from(wei), &input(event))]),
            nonce,
            transfer,
        }
    }));
    (chain, made)
}

fn eventually(holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn check_transfers(ledger: &Ledger, made: &[Made], of: (Address, &[Direction], Asset)) {
    let (account, ways, asset) = of;
    let direction = (ways.len() == 1).then_some(ways[0]);
    let selection = Selection::Transfers { accounts: vec![account.into_word()], direction, asset };
    let find = |range, order| {
        Vec::from_iter(
            ledger.candidates(&selection, range, order, 2).unwrap().take(7).map(Result::unwrap),
        )
    };
    let matches = |made: &&Made| {
        made.transfer.is_some_and(|(payee, paid)| {
            let is_out = ways.contains(&Out) && made.block.transactions[0].sender == account;
            [Asset::Any, paid].contains(&asset)
                && (is_out || ways.contains(&In) && payee == account)
        })
    };
    let mut expected = Vec::from_iter(made.iter().filter(matches).map(|it| it.block.number()));
    for order in [Order::Ascending, Order::Descending] {
        let (mut first, mut last) = (1, ledger.head_number());
        for page in expected.chunks(7) {
            assert_eq!(find(first..=last, order), page);
            match order {
                Order::Ascending => first = page[page.len() - 1] + 1,
                Order::Descending => last = page[page.len() - 1] - 1,
            }
        }
        assert!(find(first..=last, order).is_empty());
        expected.reverse();
    }
}

fn check_logs(ledger: &Ledger, made: &[Made], addresses: &[Address], topics: &[Vec<B256>]) {
    let matches = |made: &&Made| {
        made.block.transactions[0].outcome.logs.iter().any(|log| {
            (addresses.is_empty() || addresses.contains(log.address))
                && topics.iter().zip(log.topics).all(|(any, it)| any.is_empty() || any.contains(it))
        })
    };
    let expected = Vec::from_iter(made.iter().filter(matches).map(|it| it.block.number()));
    let found = ledger.blocks_with_logs(1..=ledger.head_number(), addresses, topics).unwrap();
    let found = Vec::from_iter(found.map(Result::unwrap));
    assert!(!expected.is_empty() && expected.iter().all(|block| found.contains(block)));
    assert!(topics[0] != [TRANSFER] || found == expected);
}

fn check_everything(ledger: &Ledger, made: &[Made]) {
    let payees = made.iter().filter_map(|it| Some(it.transfer?.0));
    for account in std::collections::BTreeSet::from_iter(payees.take(40).chain([REVERTER])) {
        for asset in [Asset::Any, Asset::Ether, Asset::Token(TOKENS[1])] {
            for ways in [&[In][..], &[Out], &[In, Out]] {
                check_transfers(ledger, made, (account, ways, asset));
            }
        }
    }
    let wallet = vec![Wallet::new(1).address.into_word()];
    for events in [vec![], vec![TRANSFER], vec![OTHER_EVENT], vec![TRANSFER, OTHER_EVENT]] {
        for addresses in [&[][..], &TOKENS[..1], &TOKENS] {
            check_logs(ledger, made, addresses, &[events.clone(), wallet.clone()]);
            check_logs(ledger, made, addresses, &[events.clone(), vec![], wallet.clone()]);
        }
    }
    for Made { block, nonce, .. } in made {
        let (included, place) = (&block.transactions[0], Some((block.clone(), 0)));
        assert_eq!(ledger.transaction_by_nonce(included.sender, *nonce).unwrap(), place);
        assert_eq!(ledger.transaction_by_nonce(included.sender, 1000 + nonce).unwrap(), None);
        assert_eq!(ledger.find_transaction(included.hash).unwrap(), place);
        assert_eq!(ledger.block_by_hash(block.hash).unwrap().as_ref(), Some(block));
        let at = |time_ms| ledger.block_at_time(time_ms).unwrap();
        let (time_ms, number) = (block.timestamp_ms, block.number());
        assert_eq!([time_ms - 1, time_ms, time_ms + 1].map(at), [number - 1, number, number]);
    }
    assert_eq!(ledger.block_at_time(u64::MAX).unwrap(), ledger.head_number());
}

#[test]
fn transfers_nonces_and_times_are_found_at_any_age_and_again_once_the_index_is_removed() {
    let (chain, made) = history(400);
    eventually(|| chain.ledger.index().periods() >= 12);
    check_everything(&chain.ledger, &made);
    let periods = |chain: &TestChain| {
        Vec::from_iter((0..12).map(|it| chain.ledger.index().period(it).unwrap()))
    };
    let (before, stopped) = (periods(&chain), chain.stop());
    std::fs::remove_dir_all(Folders::new(&stopped.data_dir()).index).unwrap();
    let chain = stopped.start(FORGETFUL);
    eventually(|| chain.ledger.index().lacking() == 0 && periods(&chain) == before);
    check_everything(&chain.ledger, &made);
}

#[test]
fn a_store_of_0_4_0_gives_its_last_correction_to_its_tie_and_drops_its_postings() {
    let (chain, made) = history(5);
    chain.ledger.store().flush().unwrap();
    let (stopped, hash) = (chain.stop(), made[4].block.hash);
    let store = Folders::new(&stopped.data_dir()).store;
    let posted = [(&hash[..], 5), (b"correction", 1), (b"correction", 3)];
    forewarn_store::rewrite_as_legacy(&store, &posted).unwrap();
    let chain = stopped.start(FORGETFUL).stop().start(FORGETFUL);
    assert_eq!(chain.ledger.store().tie(), Some(forewarn_store::Tie { hash, corrected: 3 }));
    assert!(chain.ledger.store().legacy_blocks(&hash[..]).unwrap().is_empty());
}

/// Every piece's bytes depend on them, so any change here is a new version of the index's format.
#[test]
fn the_tags_are_pinned() {
    let tagger = Tagger(forewarn_store::Salt([7; 16]));
    let tags = history(40).1.into_iter().flat_map(|made| tagger.posted(&made.block).tags);
    let tags = std::collections::BTreeSet::from_iter(tags);
    assert_eq!(
        (tags.len(), tags.into_iter().fold(0, |all, tag| all ^ tag)),
        (145, 8_367_713_704_114_278)
    );
}
