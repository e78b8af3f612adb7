//! `forewarn export`, from a stand-in for a node that fails at a chosen block.

mod harness;
#[path = "harness/stand_in.rs"]
mod stand_in;

use std::fs::{self, File};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::{B256, U64};
use harness::{fails, forewarn, succeeds};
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
