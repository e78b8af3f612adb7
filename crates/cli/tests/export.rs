//! `forewarn export`, from a stand-in for a node that fails at a chosen block.

mod harness;
#[path = "harness/stand_in.rs"]
mod stand_in;

use std::fs::{self, File};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::{B256, U64};
use harness::{eventually, fails, forewarn, succeeds};
use serde_json::json;

const HEAD: u64 = 300;

/// Returns its address. `fails_at` is a method and a block.
fn serve(fails_at: (&'static str, u64)) -> String {
    stand_in::serve(move |request| {
        Some(match serde_json::from_value::<U64>(request["params"][0].clone()) {
            // Its own head is behind the chain's.
            Err(_) if request["method"] == "eth_blockNumber" => json!({"result": U64::from(9)}),
            Err(_) if request["params"][0] != "pending" => {
                json!({"result": {"number": U64::from(9)}})
            }
            Err(_) if fails_at.0 == "pending" => json!({"error": {"message": "no leader"}}),
            Err(_) => json!({"result": {"number": U64::from(HEAD)}}),
            Ok(number) if request["method"] == fails_at.0 && number == U64::from(fails_at.1) => {
                json!({"error": {"message": "recovering"}})
            }
            Ok(number) => json!({"result": number.to::<u64>()}),
        })
    })
}

#[test]
fn a_failed_export_names_the_block_after_the_last_that_it_wrote() {
    for method in ["eth_getBlockByNumber", "eth_getBlockReceipts"] {
        for block in [3, 4, 34, 35, 50, 130, 131, 200, HEAD] {
            let address = serve((method, block));
            let output = forewarn(["export", "--from", "3", "--rpc", &address]).output().unwrap();
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success());
            assert!(error.contains(&format!("go on with --from {block}: ")), "{error}");
            let line = |number| format!("{{\"block\":{number},\"receipts\":{number}}}\n");
            assert_eq!(output.stdout, (3..block).map(line).collect::<String>().as_bytes());
        }
    }
    let mut export = forewarn(["export", "--from", "7", "--rpc", &serve(("", 0))]);
    let error = fails(export.stdout(File::options().write(true).open("/dev/full").unwrap()));
    assert!(error.contains("go on with --from 7: cannot write"), "{error}");
}

#[test]
fn an_export_ends_at_the_chains_newest_block_or_fails() {
    let lines = |address: &str, more: &[&str]| {
        succeeds(forewarn(["export", "--rpc", address]).args(more)).lines().count() as u64
    };
    let (behind, cut_off) = (serve(("", 0)), serve(("pending", 0)));
    assert_eq!(lines(&behind, &[]), HEAD + 1);
    assert_eq!(lines(&behind, &["--to", "20"]), 21);
    assert_eq!(lines(&cut_off, &["--to", "9"]), 10);
    let error = fails(&mut forewarn(["export", "--rpc", &cut_off]));
    assert!(error.contains("cannot tell which block is the newest"), "{error}");
}

#[test]
fn an_export_from_a_distant_node_has_enough_calls_under_way_to_outrun_a_busy_chain() {
    static OPEN: AtomicUsize = AtomicUsize::new(0);
    static MOST: AtomicUsize = AtomicUsize::new(0);
    let address = stand_in::serve(|_| {
        MOST.fetch_max(OPEN.fetch_add(1, Relaxed) + 1, Relaxed);
        std::thread::sleep(Duration::from_millis(100));
        OPEN.fetch_sub(1, Relaxed);
        Some(json!({"result": U64::from(1000)}))
    });
    let lines = succeeds(&mut forewarn(["export", "--rpc", &address, "--to", "1000"]));
    assert_eq!(lines.lines().count(), 1001);
    // That is what 250 blocks a second need, at two round trips each.
    assert!((51..=128).contains(&MOST.load(Relaxed)), "{MOST:?}");
}

#[test]
fn a_url_of_another_kind_is_refused_without_showing_its_key() {
    let error = fails(&mut forewarn(["export", "--rpc", "wss://127.0.0.1/fwk_secret"]));
    assert!(error.contains("http:// or https://") && !error.contains("secret"), "{error}");
}

/// A chain of ten blocks, whose hashes depend on `fork`.
fn serve_chain(fork: u8) -> String {
    stand_in::serve(move |request| {
        let number = serde_json::from_value(request["params"][0].clone()).unwrap_or(U64::from(9));
        let [parent, hash] = [0, 1].map(|it| B256::repeat_byte(fork + number.to::<u8>() + it));
        Some(match request["method"].as_str() {
            Some("eth_blockNumber") => json!({"result": number}),
            Some("eth_getBlockReceipts") => json!({"result": []}),
            _ => json!({"result": {"number": number, "hash": hash, "parentHash": parent}}),
        })
    })
}

#[test]
fn an_export_to_a_file_goes_on_from_wherever_it_was_cut_and_harms_no_other_file() {
    let (dir, address) = (tempfile::tempdir().unwrap(), serve_chain(0));
    let (path, whole) =
        (dir.path().join("blocks"), succeeds(&mut forewarn(["export", "--rpc", &address])));
    let export =
        |address: &str| forewarn(["export", "--rpc", address, "--output", path.to_str().unwrap()]);
    let line = whole.find('\n').unwrap() + 1;
    for length in [0, 3, line - 1, line, 4 * line + 20, whole.len()] {
        fs::write(&path, &whole[..length]).unwrap();
        succeeds(&mut export(&address));
        assert_eq!(fs::read_to_string(&path).unwrap(), whole);
    }
    for (text, address, flags, words) in [
        ("notes", &address, &[][..], "something other than this kind of export"),
        (r#"{"address":"11","crypto":{}}"#, &address, &["--logs"], "something other than"),
        (r#"{"block":7} and notes"#, &address, &[], "something other than this kind of export"),
        (&whole[..line], &address, &["--logs"], "something other than this kind of export"),
        (&whole[..line], &serve_chain(50), &[], "block 1 does not follow the last one exported"),
    ] {
        fs::write(&path, text).unwrap();
        let error = fails(export(address).args(flags));
        assert!(error.contains(words), "{error}");
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
    }
    let held = File::open(&path).unwrap();
    held.lock().unwrap();
    assert!(fails(&mut export(&address)).contains("another export is writing to it"));
}

#[test]
fn an_export_of_logs_goes_on_from_its_cursor_whatever_its_first_block_says() {
    let log = |number: u64| {
        let hash = B256::ZERO;
        json!({"address": "0x", "blockHash": hash, "blockNumber": U64::from(number), "logIndex": "0x0"})
    };
    // Like a node of 0.5.0, it starts at the later of the two.
    let address = stand_in::serve(move |request| {
        let number = |it: &serde_json::Value| it.as_str()?.parse::<U64>().ok().map(|it| it.to());
        let query = &request["params"][0];
        let next = number(&query["cursor"]["blockNumber"]).map(|it: u64| it + 1);
        let first = number(&query["fromBlock"]).max(next).unwrap_or(0);
        let logs = Vec::from_iter((first..10).map(log));
        Some(json!({"result": {"number": "0x9", "logs": logs, "endCursor": log(9)}}))
    });
    let lines = |numbers: std::ops::Range<u64>| {
        String::from_iter(numbers.map(|number| format!("{}\n", log(number))))
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    for first in ["8", "10"] {
        let export = || forewarn(["export", "--rpc", &address, "--logs", "--from", first]);
        fs::write(&file, lines(0..3)).unwrap();
        succeeds(export().arg("--output").arg(file.path()));
        assert_eq!(fs::read_to_string(&file).unwrap(), lines(0..10));
        assert_eq!(succeeds(export().args(["--cursor", &lines(2..3)])), lines(3..10));
    }
}

#[test]
fn a_following_export_waits_for_its_node_and_stops_once_its_last_block_is_given_up() {
    // The restored chain is shorter, or as long.
    for restored_head in [4, 9] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (path, calls) = (file.path().to_owned(), Arc::new(AtomicUsize::new(0)));
        let address = stand_in::serve(move |request| {
            let is_restored = fs::read_to_string(&path).ok()?.lines().count() == 10;
            let (head, fork) = if is_restored { (restored_head, 50) } else { (9, 0) };
            let asked = serde_json::from_value::<U64>(request["params"][0].clone());
            let number = asked.map_or(head, |it| it.to::<u8>());
            let [parent, hash] = [0, 1].map(|it| B256::repeat_byte(fork + number + it));
            let block = json!({"number": U64::from(number), "hash": hash, "parentHash": parent});
            Some(match request["method"].as_str() {
                _ if calls.fetch_add(1, Relaxed) < 2 => json!({"error": {"code": -32002}}),
                _ if number > head => json!({"result": null}),
                Some("eth_getBlockReceipts") => json!({"result": []}),
                _ => json!({"result": block}),
            })
        });
        let mut export = forewarn(["export", "--rpc", &address, "--follow", "--output"]);
        let mut export = export.arg(file.path()).stderr(Stdio::piped()).spawn().unwrap();
        eventually("the export stops", || export.try_wait().unwrap());
        let error = String::from_utf8(export.wait_with_output().unwrap().stderr).unwrap();
        assert!(error.contains("the chain no longer has block 9"), "{error}");
    }
}

#[test]
fn a_block_is_not_joined_to_another_chains_receipts() {
    for receipts in [json!([{"blockHash": B256::repeat_byte(2)}]), json!([])] {
        let hash = B256::repeat_byte(1);
        let block = json!({"number": "0x0", "hash": hash, "parentHash": hash, "gasUsed": "0x5208"});
        let address = stand_in::serve(move |request| {
            let is_receipts = request["method"] == "eth_getBlockReceipts";
            Some(json!({"result": if is_receipts { &receipts } else { &block }}))
        });
        let file = tempfile::NamedTempFile::new().unwrap();
        let error = fails(forewarn(["export", "--rpc", &address, "--output"]).arg(file.path()));
        assert!(error.contains("the chain no longer has block 0"), "{error}");
        assert_eq!(fs::read_to_string(&file).unwrap(), "");
    }
}

#[test]
fn an_export_of_large_blocks_asks_for_few_at_once_and_outlasts_a_full_share_of_memory() {
    static OPEN: AtomicUsize = AtomicUsize::new(0);
    static MOST: AtomicUsize = AtomicUsize::new(0);
    let address = stand_in::serve(|request| {
        let Some(number) =
            request["params"][0].as_str().filter(|_| request["method"] == "eth_getBlockReceipts")
        else {
            return Some(json!({"result": U64::from(23)}));
        };
        let open = OPEN.fetch_add(1, Relaxed) + 1;
        // The first ones are asked for before any size is known.
        if number.parse::<U64>().unwrap() >= U64::from(8) {
            MOST.fetch_max(open, Relaxed);
        }
        std::thread::sleep(Duration::from_millis(100));
        OPEN.fetch_sub(1, Relaxed);
        Some(match open {
            ..=4 => json!({"result": "0".repeat(8 << 20)}),
            _ => json!({"error": {"code": -32005, "message": "server busy"}}),
        })
    });
    let mut export = forewarn(["export", "--rpc", &address, "--to", "23"]);
    let output = export.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.stdout.iter().filter(|it| **it == b'\n').count(), 24);
    assert!(MOST.load(Relaxed) <= 4, "{MOST:?}");
}
