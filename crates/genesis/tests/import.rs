use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Cursor;

use alloy_primitives::{Address, U256, keccak256};
use forewarn_block::Lattice;
use forewarn_disk::{Disk, DiskModel};
use forewarn_genesis::{DEVELOPMENT_ACCOUNT, GenesisFile, Progress, StateSource, import};
use forewarn_store::{Options, Store};
use forewarn_types::{Account, Fork, Key, Value};
use proptest::prelude::*;

const A: Address = Address::repeat_byte(0xab);
const BARE: &str = r#"{"config": {"chainId": 5}}"#;

fn parse(json: &str) -> Result<GenesisFile, String> {
    GenesisFile::parse("genesis.json", json).map_err(|error| error.to_string())
}

/// Imports, and returns what the store holds. Checks the lattice, or that nothing was left behind.
fn load_from(file: &GenesisFile, state: StateSource) -> Result<BTreeMap<Key, Value>, String> {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("genesis");
    let genesis = import(&dir, file, Some(state), &Progress::default()).map_err(|error| {
        assert!(!dir.exists());
        error.to_string()
    })?;
    let store = Store::open(&dir, Disk::new(DiskModel::None).unwrap(), Options::default()).unwrap();
    let collect =
        |entries: &mut Vec<_>, key: &Key, value: &Value| entries.push((*key, value.clone()));
    let entries = store.snapshot().unwrap().scan(2, collect).unwrap().concat();
    let mut lattice = Lattice::default();
    entries.iter().for_each(|(key, value)| lattice.add(key, value));
    assert_eq!(lattice, genesis.lattice);
    Ok(entries.into_iter().collect())
}

fn stream(state: impl Into<Vec<u8>>) -> StateSource {
    StateSource::Stream { name: "state".into(), reader: Box::new(Cursor::new(state.into())) }
}

fn load(genesis: &str, state: impl Into<Vec<u8>>) -> Result<BTreeMap<Key, Value>, String> {
    load_from(&parse(genesis)?, stream(state))
}

fn slot(index: u64, value: u64) -> (Key, Value) {
    (Key::Slot(A, U256::from(index).into()), Value::slot(U256::from(value)))
}

#[test]
fn every_spelling_of_an_account_gives_the_same_state() {
    let code_hash = keccak256([0x60, 0xab]);
    let account = Account { nonce: 10, balance: U256::from(10u128.pow(21)), code_hash };
    let expected = BTreeMap::from([
        (Key::Account(A), Value::Account(account)),
        (Key::Code(code_hash), Value::code([0x60, 0xab].into())),
        slot(1, 255),
    ]);
    let padded = format!(r#""0x{:064x}": "0x{:064x}""#, 1, 255);
    for (address, fields) in [
        (format!("{A}"), format!(r#""balance": "0x3635c9adc5dea00000", "nonce": "0xa", "code": "0x60ab", "storage": {{{padded}}}"#)),
        (format!("{A:X}"), r#""Balance": "1000000000000000000000", "NONCE": "10", "code": "60AB", "storage": {"01": "FF", "2": "0x"}"#.into()),
        (format!("0X{A:x}"), r#""balance": 1000000000000000000000, "nonce": 10, "code": "0X60ab", "storage": {"0x1": 255}, "comment": "x""#.into()),
    ] {
        let line = format!(r#"{{"address": "{address}", {fields}}}"#);
        assert_eq!(load(BARE, line.clone()), Ok(expected.clone()));
        assert_eq!(load(BARE, format!("\u{feff}\r\n{line}\r\n\r\n")), Ok(expected.clone()));
        let utf16: Vec<_> = format!("\u{feff}{line}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(load(BARE, utf16), Ok(expected.clone()));
        let genesis = format!(r#"{{"config": {{"chainID": "0x5"}}, "alloc": {{"{address}": {{{fields}}}}}}}"#);
        assert_eq!(load(&genesis, ""), Ok(expected.clone()));
    }
}

#[test]
fn an_address_may_repeat_in_any_order_and_across_chunks() {
    let mut state = String::new();
    for index in 1..=30_000u64 {
        let balance = if index % 7000 == 0 { r#""balance": "9", "# } else { "" };
        writeln!(
            state,
            r#"{{"storage": {{"{index:x}": {index}, "1": "1"}}, {balance}"address": "{A}"}}"#
        )
        .unwrap();
    }
    let long: Vec<_> =
        (30_001..=50_000).map(|index| format!(r#""{index:064x}": {index}"#)).collect();
    write!(
        state,
        r#"{{"address": "{A}", "nonce": 3, "code": null, "storage": {{{}}}}}"#,
        long.join(",")
    )
    .unwrap();

    let account = Account { nonce: 3, balance: U256::from(9), ..Account::default() };
    let expected = (1..=50_000)
        .map(|index| slot(index, index))
        .chain([(Key::Account(A), Value::Account(account))]);
    assert!(
        load(BARE, state.clone()).unwrap().into_iter().eq(expected.collect::<BTreeMap<_, _>>())
    );
    let error = load(BARE, state + "\nnonsense\n{").unwrap_err();
    assert!(error.starts_with("state, line 30002: not valid JSON"), "{error}");
}

#[test]
fn a_bad_line_is_named_with_its_cause() {
    for (fields, words) in [
        (r#""balance": "ten""#, "balance: \"ten\" is not a whole number"),
        (r#""balance": "de0b6b3a7640000""#, "hex digits after 0x"),
        (r#""balance": -1"#, "not a whole number"),
        (r#""balance": 1.5"#, "not a whole number"),
        (r#""balance": "1", "balance": "2""#, "given twice"),
        (r#""nonce": "0x10000000000000000""#, "does not fit in 64 bits"),
        (r#""code": "0x600""#, "code: \"0x600\" is not hex"),
        (r#""storage": {"0xzz": "0x1"}"#, "storage slot"),
        (&format!(r#""storage": {{"0x1": "0x1{:064}"}}"#, 0), "longer than 32 bytes"),
        (r#""storage": []"#, "expected storage"),
        (r#""balence": "1""#, "unknown field \"balence\""),
    ] {
        let error = load(BARE, format!("\n{{\"address\": \"{A}\", {fields}}}")).unwrap_err();
        assert!(error.starts_with("state, line 2: ") && error.contains(words), "{error}");
    }
    assert!(load(BARE, r#"{"balance": "1"}"#).unwrap_err().contains("no address"));
    assert!(load(BARE, r#"{"address": "0xabcd"}"#).unwrap_err().contains("an address has 40"));
}

#[test]
fn two_values_for_one_thing_are_refused_with_their_lines() {
    for (first, second, words) in [
        (r#""balance": 1"#, r#""balance": 2"#, "two values of balance"),
        (r#""balance": 1"#, r#""balance": 0"#, "two values of balance, 1 and 0"),
        (r#""balance": "0x0""#, r#""balance": 1, "nonce": 1"#, "two values of balance"),
        (r#""nonce": 0, "balance": 9"#, r#""nonce": 7"#, "two values of nonce, 7 and 0"),
        (r#""code": "00""#, r#""code": "0x""#, "two values of code"),
        (r#""code": "00""#, r#""code": "01""#, "two values of code"),
        (r#""storage": {"1": "1"}"#, r#""storage": {"0x01": "2"}"#, "two values of slot"),
        (r#""storage": {"1": "1"}"#, r#""storage": {"1": "0"}"#, "two values of slot"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let lines = [first, r#""storage": {"9": "9"}"#, second]
            .map(|fields| format!(r#"{{"address": "{A}", {fields}}}"#));
        std::fs::write(&file, lines.join("\n")).unwrap();
        let error =
            load_from(&parse(BARE).unwrap(), StateSource::File(file.path().into())).unwrap_err();
        assert!(error.contains(&A.to_string()) && error.contains(words), "{error}");
        assert!(error.ends_with("line 1, line 3"), "{error}");
    }
}

#[test]
fn a_zero_that_no_other_line_contradicts_is_as_good_as_none() {
    let state = |lines: &[&str]| {
        let lines = lines.iter().map(|fields| format!("{{\"address\": \"{A}\", {fields}}}\n"));
        load(BARE, lines.collect::<String>()).unwrap()
    };
    let (zeros, no_nonce) = (r#""balance": 0, "nonce": 0, "code": "0x""#, r#""nonce": 0"#);
    assert_eq!(state(&[zeros]), BTreeMap::new());
    assert_eq!(state(&[zeros, no_nonce, zeros]), BTreeMap::new());
    let (paid, storage) = (r#""balance": 5"#, r#""code": "00", "storage": {"1": "1"}"#);
    assert_eq!(state(&[no_nonce, paid, r#""code": "", "balance": 5"#]), state(&[paid]));
    assert_eq!(state(&[storage, no_nonce, paid]), state(&[storage, paid]));
}

#[test]
fn a_state_replaces_a_built_in_account() {
    let line = format!(r#"{{"address": "{DEVELOPMENT_ACCOUNT}", "balance": 4}}"#);
    let state = load_from(&GenesisFile::built_in(), stream(line)).unwrap();
    assert_eq!(state.len(), 10 + 2 * 2, "ten accounts, and two contracts with their code");
    assert_eq!(state[&Key::Account(DEVELOPMENT_ACCOUNT)].account().balance, U256::from(4));
}

fn with_config(settings: &str) -> Result<GenesisFile, String> {
    parse(&format!(r#"{{"config": {{"chainId": 5, {settings}}}}}"#))
}

#[test]
fn the_fork_is_the_latest_that_is_named() {
    for (times, fork) in [
        (r#""_note": 0"#, Fork::Cancun),
        (r#""londonBlock": 0, "cancunTime": 0, "pragueTime": null"#, Fork::Cancun),
        (r#""cancunTime": 1710338135, "pragueTime": 1746612311"#, Fork::Prague),
        (r#""osakaTime": "0x0""#, Fork::Osaka),
    ] {
        assert_eq!(with_config(times).unwrap().spec.first_rules().fork, fork, "{times}");
    }
}

#[test]
fn a_setting_is_honoured_or_refused() {
    for (settings, words) in [
        (r#""londonBlock": 0"#, "start at Cancun"),
        (r#""londonBlock": 0, "shanghaiTime": 0"#, "start at Cancun"),
        (r#""cancunTime": 0, "londonBlock": 12965000"#, "one set of rules"),
        (r#""pragueTime": 0, "osakaTime": 99999999999"#, "in the future"),
        (r#""osakaTime": 0, "amsterdamTime": 0"#, "amsterdamTime"),
        (r#""osakaTme": 0"#, "osakaTme"),
        (r#""optimism": {}"#, "optimism"),
        (r#""isQuorum": true"#, "zeroBaseFee"),
        (r#""zeroBaseFee": 1"#, "true or false"),
        (r#""contractSizeLimit": 2147483647"#, "only 24576"),
        (r#""ecCurve": "secp256r1""#, "only secp256k1"),
        (r#""qbft": {"blockreward": "5000"}"#, "no reward"),
        (r#""transitions": {"qbft": [{"block": 9, "miningBeneficiary": "0x01"}]}"#, "no reward"),
        (r#""transitions": [{"block": 9, "gasPriceEnabled": true}]"#, "transitions"),
    ] {
        let error = with_config(settings).unwrap_err();
        assert!(error.contains(words), "{settings}: {error}");
    }
    let harmless = r#""cancunTime": 0, "isQuorum": false, "contractSizeLimit": "0x6000",
        "qbft": {"blockperiodseconds": 2, "blockreward": "0"}, "blobSchedule": {"cancun": {}},
        "terminalTotalDifficulty": 0, "grayGlacierBlock": 7, "zeroBaseFee": false"#;
    assert_eq!(with_config(harmless), with_config(r#""cancunTime": 0"#));
    assert_eq!(with_config(r#""zerobasefee": true"#).unwrap().spec.first_rules().base_fee, 0);
    let both = r#"{"config": {"chainId": 5, "zeroBaseFee": true}, "baseFeePerGas": 7}"#;
    assert!(parse(both).unwrap_err().contains("contradicts"));
}

#[test]
fn balances_must_fit_in_one_account() {
    let genesis =
        format!(r#"{{"config": {{"chainId": 5}}, "alloc": {{"{A}": {{"balance": 9}}}}}}"#);
    let line = |wei: U256| format!("{{\"address\": \"{}\", \"balance\": {wei}}}\n", Address::ZERO);
    assert!(load(&genesis, line(U256::MAX - U256::from(9)).repeat(2)).is_ok());
    assert!(load(&genesis, line(U256::MAX - U256::from(8))).unwrap_err().contains("2^256"));
}

#[test]
fn a_system_contract_that_would_answer_wrongly_is_refused_or_left_out() {
    let history = alloy_eips::eip2935::HISTORY_STORAGE_ADDRESS;
    let line = format!(r#"{{"address": "{history}", "nonce": 1, "code": "0x33"}}"#);
    // An order can bring Prague later.
    for first_fork in [r#""pragueTime": 0"#, r#""cancunTime": 0"#] {
        let mut file = with_config(first_fork).unwrap();
        assert!(load_from(&file, stream(line.clone())).unwrap_err().contains("EIP-2935"));
        file.drops_system_contracts = true;
        assert_eq!(load_from(&file, stream(line.clone())), Ok(BTreeMap::new()));
    }
}

#[test]
fn a_delegation_needs_prague() {
    let line = format!(r#"{{"address": "{A}", "code": "0xef0100{A:x}"}}"#);
    assert!(load(BARE, line.clone()).unwrap_err().contains("pragueTime"));
    assert!(load_from(&with_config(r#""pragueTime": 0"#).unwrap(), stream(line)).is_ok());
}

#[test]
fn a_dump_loads_as_it_is_unless_its_own_hashes_show_a_loss() {
    use alloy_trie::{TrieAccount, root};
    use serde_json::{Value as Json, json};
    let (mut accounts, mut lines) = (Vec::new(), Vec::new());
    for number in 1..=5000u64 {
        let address = Address::from_word(keccak256(number.to_be_bytes()));
        let slots = || (0..number % 3).map(|at| (keccak256([at as u8]), U256::from(number)));
        let (nonce, balance, code) = (number, U256::from(number), [0x60, number as u8]);
        let (storage_root, code_hash) = (root::storage_root_unhashed(slots()), keccak256(code));
        accounts.push((address, TrieAccount { nonce, balance, storage_root, code_hash }));
        lines.push(json!({
            "address": address, "key": keccak256(address), "nonce": nonce,
            "balance": balance.to_string(), "root": storage_root, "codeHash": code_hash,
            "code": alloy_primitives::hex::encode(code),
            "storage": slots().collect::<BTreeMap<_, _>>(),
        }));
    }
    lines.insert(0, json!({"root": root::state_root_unhashed(accounts)}));
    let load_after = |change: fn(&mut Vec<Json>)| {
        let mut lines = lines.clone();
        change(&mut lines);
        load(BARE, lines.iter().map(|line| format!("{line}\n")).collect::<String>())
    };
    let whole = load_after(|lines| drop(lines.remove(0))).unwrap();
    assert!(load_after(|_| {}).unwrap() == whole);
    // reth's files have no hashes but the first.
    let as_reth: fn(&mut Vec<Json>) = |lines| {
        let fields = lines[1..].iter_mut().map(|line| line.as_object_mut().unwrap());
        fields.for_each(|it| it.retain(|name, _| !["root", "codeHash", "key"].contains(&&**name)));
    };
    assert!(load_after(as_reth).unwrap() == whole);

    type Change = fn(&mut Vec<Json>);
    let losses: [(Change, &str); 8] = [
        (|lines| lines.truncate(5000), "4999 accounts do not give the root"),
        (|lines| lines[7]["balance"] = json!(1), "do not give the root"),
        (|lines| lines[7]["code"] = json!(null), "line 8: the code is missing"),
        (|lines| lines[7]["storage"] = json!(null), "line 8: the storage does not match"),
        (
            |lines| lines[8]["storage"] = json!({keccak256([0]).to_string(): 8}),
            "line 9: the storage",
        ),
        (|lines| lines[7]["address"] = json!(null), "without preimages"),
        (|lines| lines.push(lines[0].clone()), "only the first line"),
        (|lines| lines.push(json!({"address": lines[1]["address"]})), "on one line"),
    ];
    for (change, words) in losses {
        let error = load_after(change).map(drop).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_mistake_in_a_genesis_is_named_with_its_line() {
    for (third_line, words) in [
        (r#""gasLimit": "lots""#, "gasLimit: \"lots\""),
        (r#""gasLimit": 5000"#, "21000"),
        (r#""number": "0x1""#, "block 0"),
        (r#""alloc": {"0x12": {"balance": "1"}}"#, "an address has 40"),
        (&format!(r#""alloc": {{"{A}": {{"balance": "1 ether"}}}}"#), "balance: "),
        (&format!(r#""alloc": {{"{A}": {{"wei": "1"}}}}"#), "unknown field"),
        (&format!(r#""alloc": {{"{A}": {{"balance": 1, "stroage": {{}}}}}}"#), "unknown field"),
        (&format!(r#""alloc": {{"{A}": {{"codeHash": "0x12"}}}}"#), "code is missing"),
        (r#""timestamp": 1700000000000"#, "in the future"),
        (r#""baseFee": 0"#, "does not have this setting"),
        (r#""parentHash": "0x01""#, "block 0"),
        (r#""coinbase" "0x""#, "not valid JSON"),
        (r#""Config": {"chainId": 5}"#, "config is given twice"),
        (
            &format!(r#""alloc": {{"{A}": {{"balance": 1}}}}, "alloc": {{}}"#),
            "alloc is given twice",
        ),
    ] {
        let error =
            parse(&format!("{{\n\"config\": {{\"chainId\": 5}},\n{third_line}\n}}")).unwrap_err();
        assert!(error.starts_with("genesis.json, line 3: ") && error.contains(words), "{error}");
    }
    assert!(parse("{}").unwrap_err().contains("chainId"));
}

proptest! {
    #[test]
    fn a_damaged_genesis_never_panics(at: prop::sample::Index, cut in 0..30usize, insert in "[\"{}:,0xX\\\\é]{0,4}|.{0,4}") {
        let text = format!(
            r#"{{"config":{{"chainId":5,"osakaTime":0}},"extraData":"0x00","mixHash":"0x1","alloc":{{"{A}":{{"balance":"0x1","nonce":1,"code":"0x00","storage":{{"0x01":"0x02"}}}}}}}}"#
        );
        let at = at.index(text.len());
        let _ = parse(&format!("{}{insert}{}", &text[..at], &text[(at + cut).min(text.len())..]));
    }
}

#[test]
fn storage_needs_code_or_a_nonce_on_some_line() {
    let line = |fields: &str| format!("{{\"address\": \"{A}\", {fields}}}\n");
    let (storage, balance) = (line(r#""storage": {"0x1": "0x2"}"#), line(r#""balance": 3"#));
    for state in [storage.clone(), format!("{balance}{storage}")] {
        let error = load(BARE, state).unwrap_err();
        assert!(error.contains("EIP-7610") && error.contains(&A.to_string()), "{error}");
    }
    assert_eq!(load(BARE, line(r#""storage": {"0x1": "0x0"}"#)), Ok(BTreeMap::new()));
    let plain = Account { balance: U256::from(3), ..Account::default() };
    for (fields, account) in [
        (r#""nonce": 1"#, Account { nonce: 1, ..plain }),
        (r#""code": "0x00""#, Account { code_hash: keccak256([0]), ..plain }),
    ] {
        let state = load(BARE, format!("{storage}{balance}{}{storage}", line(fields))).unwrap();
        assert_eq!(state[&Key::Account(A)], Value::Account(account));
    }
}

/// An account whose slot 1 holds 7, as a dump gives it, and the first line of a dump of it alone.
fn dumped() -> (String, String) {
    use alloy_trie::{TrieAccount, root};
    let storage_root = root::storage_root_unhashed([(U256::ONE.into(), U256::from(7))]);
    let account = TrieAccount { nonce: 1, storage_root, ..TrieAccount::default() };
    let line = serde_json::json!({
        "address": A, "nonce": 1, "storage": {"1": "7"}, "root": storage_root, "codeHash": account.code_hash,
    });
    (line.to_string(), format!(r#"{{"root": "{}"}}"#, root::state_root_unhashed([(A, account)])))
}

#[test]
fn nothing_adds_to_an_account_that_is_given_whole() {
    let (whole, root) = dumped();
    let without_hashes = format!(r#"{{"address": "{A}", "nonce": 1, "storage": {{"1": "7"}}}}"#);
    let alloc = |address: Address, fields: &str| {
        format!(
            r#"{{"config": {{"chainId": 5}}, "alloc": {{"{address}": {{"nonce": 1, {fields}}}}}}}"#
        )
    };
    for fields in [r#""storage": {"2": "9"}"#, r#""code": "0x33""#] {
        let second = format!(r#"{{"address": "{A}", {fields}}}"#);
        for (genesis, state) in [
            (alloc(A, fields), format!("{root}\n{whole}")),
            (alloc(A, fields), format!("{root}\n{without_hashes}")),
            (alloc(A, fields), whole.clone()),
            (BARE.into(), format!("{whole}\n{second}")),
            (BARE.into(), format!("{second}\n{whole}")),
        ] {
            let error = load(&genesis, state).unwrap_err();
            assert!(error.contains(&A.to_string()), "{error}");
        }
        let further = load(&alloc(Address::ZERO, fields), format!("{root}\n{whole}\n{whole}"));
        assert_eq!(further.unwrap().len(), 4);
    }
    let empty = format!(r#"{{"address": "{A}", "root": "{}"}}"#, alloy_trie::EMPTY_ROOT_HASH);
    assert_eq!(load(BARE, empty), Ok(BTreeMap::new()));
}

/// A token's line in reth's form, with its address last, and the root of a state of it alone.
fn token(holders: u64) -> (String, String) {
    use alloy_trie::{TrieAccount, root};
    let slots = || (1..=holders).map(|at| (U256::from(at).into(), U256::from(at)));
    let storage_root = root::storage_root_unhashed(slots());
    let root = root::state_root_unhashed([(
        A,
        TrieAccount { nonce: 1, storage_root, ..Default::default() },
    )]);
    let slots = Vec::from_iter((1..=holders).map(|at| format!(r#""0x{at:064x}":"0x{at:064x}""#)));
    let line = format!(r#"{{"nonce":1,"storage":{{{}}},"address":"{A}"}}"#, slots.join(","));
    (line, format!(r#"{{"root":"{root}"}}"#))
}

#[test]
fn a_line_that_streams_is_read_and_checked_like_any_other() {
    const HOLDERS: u64 = 140_000;
    let (line, root) = token(HOLDERS);
    assert!(line.len() > 18 << 20);
    let account = (Key::Account(A), Value::Account(Account { nonce: 1, ..Account::default() }));
    let expected: BTreeMap<_, _> = (1..=HOLDERS).map(|at| slot(at, at)).chain([account]).collect();
    assert!(load(BARE, format!("{root}\n{line}")).unwrap() == expected);

    let other =
        |at: u8| format!("{{\"address\": \"{}\", \"nonce\": 1}}\r\n", Address::repeat_byte(at));
    let mixed = format!("{}\u{feff}{line}\r\n{}{line}\n{}", other(1), other(2), other(3));
    assert_eq!(load(BARE, mixed.clone()).unwrap().len(), expected.len() + 3);

    let last = format!("{HOLDERS:064x}\"}}");
    let twice = line.replace(&last, &format!("{HOLDERS:x}\", \"1\": \"2\"}}"));
    for (state, words) in [
        (format!("{root}\n{}", line.replace(&last, "1\"}")), "do not give the root"),
        (
            line.replace(r#""nonce":1"#, r#""nonce":1,"root":"0x01""#),
            "line 1: the storage does not",
        ),
        (format!("\n{}", line.replace(&last, "z\"}")), "line 2: storage value"),
        (line[..line.len() - 99].into(), "line 1: not valid JSON"),
        (format!("{line} {}", other(1)), "line 1: not valid JSON"),
        (mixed + "nonsense", "line 6: not valid JSON"),
        (twice, "two values of slot"),
    ] {
        let error = load(BARE, state).map(drop).unwrap_err();
        assert!(error.contains(words), "{words}: {error}");
    }
}

#[test]
fn a_line_of_over_a_gibibyte_loads_unless_that_has_no_slots() {
    use std::io::{Read, repeat};
    let load = |gaps: u64, gap_bytes: u64| {
        let start =
            Cursor::new(format!(r#"{{"address": "{A}", "nonce": 1, "storage": {{"0": "0""#));
        let add = |text: Box<dyn Read + Send>, at| -> Box<dyn Read + Send> {
            let slot = Cursor::new(format!(r#", "{at}": "{at}""#));
            Box::new(text.chain(repeat(b' ').take(gap_bytes)).chain(slot))
        };
        let reader = Box::new((1..=gaps).fold(Box::new(start) as _, add).chain(&b"}}"[..]));
        load_from(&parse(BARE).unwrap(), StateSource::Stream { name: "state".into(), reader })
    };
    assert_eq!(load(3, 350 << 20).unwrap().len(), 4);
    assert!(load(1, u64::MAX).unwrap_err().contains("line 1: the line has over 1 GiB that is not"));
}
