//! Blocks survive their encoding, match Ethereum's commitments, and notice any change.

use alloy_consensus::proofs::calculate_receipt_root;
use alloy_consensus::{Receipt, ReceiptEnvelope, TxReceipt, TxType};
use alloy_primitives::{Address, B256, Bloom, KECCAK256_EMPTY, Log, U256, hex, keccak256};
use alloy_trie::root::ordered_trie_root_encoded;
use bytes::Bytes;
use forewarn_block::{
    Alone, Block, Body, Changes, Genesis, GenesisHeader, Included, Lattice, Shares, Trail,
    Unsealed, seal_correction,
};
use forewarn_types::wire::{Reader, Wire, put_bytes, put_varint};
use forewarn_types::{
    Account, Allowed, BlockEnv, BlockSpec, ChainSpec, Fork, Key, Outcome, Rules, Value, Write,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

const SPEC: ChainSpec = BlockSpec {
    chain_id: 7,
    fork: Fork::Osaka,
    base_fee: 9,
    block_gas_limit: 1 << 30,
    coinbase: Address::repeat_byte(0xc0),
}
.into_chain();

fn genesis() -> Genesis {
    let mut lattice = Lattice::default();
    lattice.add(&Key::Account(Address::repeat_byte(1)), &Value::Account(Account::default()));
    let header = GenesisHeader { timestamp: 5, extra_data: b"hi".into(), ..Default::default() };
    Genesis { spec: SPEC, header, lattice }
}

fn body(number: u64, transactions: Vec<Unsealed>, writes: Vec<Write>) -> Body {
    Body::new(BlockEnv { number, timestamp: 10, rules: None }, 10_500, transactions, writes)
}

#[test]
fn an_idle_chain_carries_its_lattice_without_correcting_it() {
    let (mut tip, mut carried) = (genesis().tip(), 0);
    for number in 1..=300 {
        let idle = if number < 200 {
            body(number, Vec::new(), Vec::new())
        } else {
            shared_body(number, &[])
        };
        let (sealed, bytes) = tip.seal(idle);
        let block = Block::decode(&SPEC, &bytes).unwrap();
        assert_eq!(
            (block.hash, block.correction(), sealed.correction()),
            (sealed.hash, None, None)
        );
        carried += usize::from(block.lattice.is_some());
        let correction = forewarn_block::seal_correction(&SPEC, &block, Lattice::default());
        assert!(Block::decode(&SPEC, &correction).unwrap().correction().is_some());
    }
    assert_eq!(carried, 2);
}

fn address() -> impl Strategy<Value = Address> {
    prop_oneof![(0..4u8).prop_map(Address::repeat_byte), any::<[u8; 20]>().prop_map(Address::from)]
}

fn word() -> impl Strategy<Value = U256> {
    (any::<[u8; 32]>(), 0..=256usize).prop_map(|(bytes, shift)| U256::from_be_bytes(bytes) >> shift)
}

fn included() -> impl Strategy<Value = Unsealed> {
    let topic = prop_oneof![word().prop_map(B256::from), address().prop_map(|it| it.into_word())];
    let log = (address(), vec(topic, 0..=4), vec(any::<u8>(), 0..70))
        .prop_map(|(address, topics, data)| Log::new_unchecked(address, topics, data.into()));
    let kind = prop::sample::select(vec![1u8, 2, 4, 0xf8]);
    (kind, vec(any::<u8>(), 0..200), address(), any::<bool>(), 0..1u64 << 24, vec(log, 0..3))
        .prop_map(|(kind, rest, sender, success, gas_used, logs)| {
            let raw = Bytes::from([vec![kind], rest].concat());
            let outcome = Outcome { success, gas_used, logs };
            Unsealed { hash: keccak256(&raw), raw, sender, outcome }
        })
}

fn writes() -> impl Strategy<Value = Vec<Write>> {
    fn of(
        key: impl Strategy<Value = Key>,
        value: impl Strategy<Value = Value> + 'static,
    ) -> impl Strategy<Value = Write> {
        let value = prop_oneof![1 => Just(Value::Absent), 4 => value].boxed();
        (key, value.clone(), value).prop_map(|(key, old, new)| Write { key, old, new })
    }
    let code_hash = prop::sample::select(vec![KECCAK256_EMPTY, B256::repeat_byte(3)]);
    let account = (any::<u64>(), word(), code_hash).prop_map(|(nonce, balance, code_hash)| {
        Value::Account(Account { nonce, balance, code_hash })
    });
    let slot = (address(), word()).prop_map(|(address, slot)| Key::Slot(address, slot.into()));
    let code = vec(any::<u8>(), 1..40).prop_map(|code| Value::code(code.into()));
    let write = prop_oneof![
        of(address().prop_map(Key::Account), account),
        of(slot, word().prop_map(Value::slot)),
        of(word().prop_map(|hash| Key::Code(hash.into())), code),
    ];
    vec(write, 0..30).prop_map(|mut writes| {
        let mut seen = std::collections::BTreeSet::new();
        writes.retain(|write| seen.insert(write.key));
        writes
    })
}

/// Transactions with their writes, which go back and forth among a few values of each key.
fn steps() -> impl Strategy<Value = Vec<(Unsealed, Vec<Write>)>> {
    (writes(), vec((included(), vec(0..6u8, 30)), 0..40)).prop_map(|(mut keys, steps)| {
        keys.sort_by_key(|it| it.key);
        let mut held = Vec::from_iter(keys.iter().map(|it| it.old.clone()));
        let write = |((Write { key, old, new }, held), choice): ((&Write, &mut Value), u8)| {
            let new = match (choice, &*held) {
                (0, _) => old.clone(),
                (1, _) => new.clone(),
                (2, Value::Slot(word)) => Value::slot(word.wrapping_add(U256::ONE)),
                (2, _) => Value::Absent,
                _ => return None,
            };
            (new != *held).then(|| Write {
                key: *key,
                old: std::mem::replace(held, new.clone()),
                new,
            })
        };
        let steps = steps.into_iter().map(|(included, choices)| {
            (included, keys.iter().zip(&mut held).zip(choices).filter_map(write).collect())
        });
        steps.collect()
    })
}

fn shared_body(number: u64, steps: &[(Unsealed, Vec<Write>)]) -> Body {
    let (transactions, writes): (_, Vec<_>) = steps.iter().cloned().unzip();
    let (env, gateways) = (BlockEnv { number, timestamp: 10, rules: None }, vec![77; steps.len()]);
    let shares = Shares { maker: 0, roots: 1, checkers: vec![2; steps.len()] };
    Body::shared(env, 10_500, transactions, gateways, shares, Changes::of(writes), &Alone)
}

/// Changes the contents under the compression, where a change to the frame would rarely reach.
fn with_contents(encoded: &[u8], change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut reader = Reader::new(&encoded[3..]);
    let size = reader.varint().unwrap() as usize;
    let mut contents = zstd::bulk::decompress(reader.bytes().unwrap(), size).unwrap();
    change(&mut contents);
    let mut out = encoded[..3].to_vec();
    put_varint(&mut out, contents.len() as u64);
    put_bytes(&mut out, &zstd::bulk::compress(&contents, 1).unwrap());
    out.extend_from_slice(reader.take(reader.remaining()).unwrap());
    out
}

proptest! {
    #[test]
    fn a_block_survives_its_encoding(transactions in vec(included(), 0..20), writes in writes()) {
        let (sealed, bytes) = genesis().tip().seal(body(1, transactions.clone(), writes.clone()));
        let block = Block::decode(&SPEC, &bytes).unwrap();
        prop_assert_eq!((&block.header, block.hash), (&sealed.header, sealed.hash));
        prop_assert_eq!((block.encoded_bytes, sealed.encoded_bytes), (bytes.len(), bytes.len()));
        prop_assert_eq!(&Vec::from_iter(block.transactions.iter().map(Included::to_unsealed)), &transactions);
        prop_assert_eq!(&sealed.transactions, &block.transactions);
        prop_assert_eq!(&block.writes, &sealed.writes);
        for write in &writes {
            prop_assert_eq!(block.write(&write.key), (write.old != write.new).then_some(write));
        }
    }

    #[test]
    fn so_do_its_gateways_and_shares(copies in vec((included(), prop_oneof![0..3u64, any::<u64>()], 254..258u16), 0..300)) {
        let (transactions, gateways, checkers): (_, Vec<_>, _) = copies.into_iter().collect();
        let (env, shares) = (BlockEnv { number: 1, timestamp: 10, rules: None }, Shares { maker: 40_000, roots: 8, checkers });
        let body = Body::shared(env, 0, transactions, gateways.clone(), shares.clone(), Changes::default(), &Alone);
        let block = Block::decode(&SPEC, &genesis().tip().seal(body).1).unwrap();
        prop_assert_eq!((block.gateways, block.shares), (gateways, Some(shares)));
    }

    #[test]
    fn its_thin_form_keeps_all_that_clients_see_and_passes_for_no_full_one(steps in steps()) {
        let bytes = genesis().tip().seal(shared_body(1, &steps)).1;
        let (full, thin) = (Block::decode_archived(&SPEC, &bytes).unwrap(), Block::thin(&bytes).unwrap());
        prop_assert!(Block::decode(&SPEC, &thin).is_err());
        let thin = Block::decode_archived(&SPEC, &thin).unwrap();
        prop_assert!(thin.is_thin && thin.writes.is_empty() && !full.is_thin);
        let seen = |it: Block| (it.header, it.hash, it.timestamp_ms, it.encoded_bytes, it.transactions);
        prop_assert_eq!(seen(thin), seen(full));
    }

    #[test]
    fn its_trail_gives_each_transactions_writes_back(steps in steps()) {
        let block = Block::decode(&SPEC, &genesis().tip().seal(shared_body(1, &steps)).1).unwrap();
        let trail = Trail::unfold(&block).unwrap();
        for (index, (_, writes)) in steps.iter().enumerate() {
            prop_assert_eq!(&trail.writes_of(&block, index), writes);
        }
    }

    #[test]
    fn roots_and_bloom_are_ethereums(transactions in vec(included(), 0..140)) {
        let (block, _) = genesis().tip().seal(body(1, transactions.clone(), Vec::new()));
        let receipts: Vec<_> = (transactions.iter().enumerate())
            .map(|(index, Unsealed { raw, outcome, .. })| {
                let receipt = Receipt {
                    status: outcome.success.into(),
                    cumulative_gas_used: block.preceding(index).gas_used + outcome.gas_used,
                    logs: outcome.logs.clone(),
                };
                let kind = TxType::try_from(raw[0]).unwrap_or(TxType::Legacy);
                ReceiptEnvelope::from_typed(kind, receipt.with_bloom())
            })
            .collect();
        let raw: Vec<_> = transactions.iter().map(|included| &included.raw).collect();
        let bloom = receipts.iter().fold(Bloom::ZERO, |bloom, receipt| bloom | receipt.bloom());
        let gas_used = receipts.last().map_or(0, |receipt| receipt.cumulative_gas_used());
        prop_assert_eq!(block.header.transactions_root, ordered_trie_root_encoded(&raw));
        prop_assert_eq!(block.header.receipts_root, calculate_receipt_root(&receipts));
        prop_assert_eq!((block.header.logs_bloom, block.header.gas_used), (bloom, gas_used));
    }

    #[test]
    fn altered_contents_are_refused(
        transactions in vec(included(), 0..6),
        writes in writes(),
        changes in vec((any::<Index>(), 1..=255u8), 40),
    ) {
        let (_, bytes) = genesis().tip().seal(body(1, transactions, writes));
        for (at, mask) in changes {
            let flipped = with_contents(&bytes, |contents| *at.get_mut(contents) ^= mask);
            let cut = with_contents(&bytes, |contents| contents.truncate(at.index(contents.len())));
            prop_assert!(Block::decode(&SPEC, &flipped).is_err());
            prop_assert!(Block::decode(&SPEC, &cut).is_err());
        }
    }

    #[test]
    fn a_lattice_depends_only_on_the_final_state(writes in writes()) {
        let (mut stepped, mut change, mut fresh) = <(Lattice, Lattice, Lattice)>::default();
        writes.iter().for_each(|write| stepped.add(&write.key, &write.old));
        change.apply(&writes);
        stepped.merge(&change);
        writes.iter().rev().for_each(|write| fresh.add(&write.key, &write.new));
        prop_assert_eq!(stepped, fresh);
    }
}

#[test]
fn values_that_swap_keys_change_the_lattice() {
    let of = |values: [u64; 2]| {
        let mut lattice = Lattice::default();
        for (slot, value) in (0..).zip(values) {
            let key = Key::Slot(Address::ZERO, B256::with_last_byte(slot));
            lattice.add(&key, &Value::slot(U256::from(value)));
        }
        lattice.digest()
    };
    assert_ne!(of([1, 2]), of([2, 1]));
}

/// One of each form that the encoding has.
fn sample_body(number: u64, has_shares: bool) -> Body {
    let (sender, contract) = (Address::repeat_byte(1), Address::repeat_byte(2));
    let topics = vec![B256::repeat_byte(9), sender.into_word(), B256::with_last_byte(4)];
    let logs = vec![Log::new_unchecked(contract, topics, b"data".into())];
    let raw = Bytes::from_static(b"\x02 stands for a transaction");
    let outcome = Outcome { success: true, gas_used: 21_000, logs };
    let slot = |slot, old: u64, new: u64| Write {
        key: Key::Slot(contract, B256::with_last_byte(slot)),
        old: Value::slot(U256::from(old)),
        new: Value::slot(U256::from(new)),
    };
    let account = |nonce| Value::Account(Account { nonce, ..Account::default() });
    let writes = vec![
        Write { key: Key::Account(sender), old: account(0), new: account(1) },
        slot(1, 0, 5),
        slot(2, 5, 0),
        slot(3, 1000, 1001),
        slot(4, 1001, 1000),
        Write { key: Key::Code(keccak256([0])), old: Value::Absent, new: Value::code([0].into()) },
    ];
    let first = Unsealed { hash: keccak256(&raw), raw, sender, outcome };
    if !has_shares {
        return body(number, vec![first], writes);
    }
    shared_body(number, &[(first.clone(), writes), (first, vec![slot(1, 5, 0), slot(3, 1001, 7)])])
}

#[test]
fn every_altered_or_missing_byte_is_refused() {
    [false, true].into_iter().for_each(assert_every_change_is_refused);
}

fn assert_every_change_is_refused(has_shares: bool) {
    let mut tip = genesis().tip();
    let mut blocks = (1..).map(|number| tip.seal(sample_body(number, has_shares)));
    let (_, bytes) = blocks.find(|(block, _)| block.lattice.is_some()).unwrap();
    for at in 0..bytes.len() {
        for bit in 0..8 {
            let mut altered = bytes.to_vec();
            altered[at] ^= 1 << bit;
            assert!(Block::decode(&SPEC, &altered).is_err(), "bit {bit} of byte {at}");
        }
        // Without its lattice it is the same block.
        let whole = at == bytes.len() - Lattice::BYTES;
        assert_eq!(Block::decode(&SPEC, &bytes[..at]).is_ok(), whole, "cut at {at}");
    }
}

#[test]
fn an_altered_genesis_record_is_refused() {
    let bytes = genesis().to_bytes();
    assert_eq!(Genesis::from_bytes(&bytes), Ok(genesis()));
    for at in 0..bytes.len() {
        let mut altered = bytes.to_vec();
        altered[at] ^= 1;
        assert!(Genesis::from_bytes(&altered.into()).is_err(), "byte {at}");
        assert!(Genesis::from_bytes(&bytes.slice(..at)).is_err(), "cut at {at}");
    }
}

#[test]
fn headers_have_their_forks_shape() {
    let header = |fork| {
        Genesis { spec: BlockSpec { fork, ..SPEC.under(None) }.into_chain(), ..genesis() }
            .block()
            .header
    };
    assert!(header(Fork::Cancun).parent_beacon_block_root.is_some());
    assert!(header(Fork::Cancun).requests_hash.is_none());
    assert!(header(Fork::Prague).requests_hash.is_some());
}

fn stored(text: &str) -> Block {
    Block::decode(&SPEC, &hex::decode(text.replace('\n', "")).unwrap()).unwrap()
}

#[test]
fn a_stored_block_with_gateways_keeps_its_hash() {
    let block = stored(include_str!("golden/block-v3.hex"));
    assert_eq!((block.gateways, block.shares), (vec![77], None));
    assert_eq!(
        block.hash.to_string(),
        "0xdd3afe6b425f1247fe9bc43891ccfd0350a69945f6c37092c7fd8a08433b5c85"
    );
}

#[test]
fn a_stored_block_with_shares_keeps_them_and_its_trail() {
    let claims = |block: &Block| {
        let trail = Trail::unfold(block).unwrap();
        (block.shares.clone(), [0, 1].map(|index| trail.writes_of(block, index)))
    };
    let (fresh, _) = genesis().tip().seal(sample_body(1, true));
    assert_eq!(claims(&stored(include_str!("golden/block-v4.hex"))), claims(&fresh));
}

/// A failure here means that existing chains can no longer be read. The compressor may change, so
/// the file is decoded, not compared with a fresh encoding.
#[test]
fn the_stored_formats_are_unchanged() {
    let stored = stored(include_str!("golden/block-v1.hex"));
    let (fresh, _) = genesis().tip().seal(sample_body(1, false));
    assert_eq!((&stored.transactions, &stored.writes), (&fresh.transactions, &fresh.writes));
    assert_eq!(stored.header.state_root, fresh.header.state_root);
    assert_eq!(stored.header.parent_hash, genesis().block().hash);
    assert_eq!(
        genesis().identity().to_string(),
        "0x4b1b9643fffd29b62bc719482ab6a12f6a11e2ce4fe945a55b7db0f66fdfcb9e"
    );
}

#[test]
fn a_block_names_its_own_rules_and_so_do_its_thin_form_and_a_correction_after_it() {
    let (fork, senders) = (Fork::Cancun, Allowed::Listed);
    let first = SPEC.first_rules();
    let rules =
        Some(Rules { revision: 300, fork, base_fee: 0, block_gas_limit: 77, senders, ..first });
    let env = BlockEnv { number: 1, timestamp: 10, rules };
    let (sealed, full) = genesis().tip().seal(Body::new(env, 10_500, Vec::new(), Vec::new()));
    let (thin, correction) =
        (Block::thin(&full).unwrap(), seal_correction(&SPEC, &sealed, genesis().lattice));
    for (bytes, number) in [(full, 1), (thin, 1), (correction, 2)] {
        let Block { header, rules: named, .. } = Block::decode_archived(&SPEC, &bytes).unwrap();
        assert_eq!((header.number, named), (number, rules));
        assert_eq!(
            (header.base_fee_per_gas, header.gas_limit, header.requests_hash),
            (Some(0), 77, None)
        );
    }
}
