//! `forewarn export`, from a stand-in for a node that fails at a chosen block.

mod harness;
#[path = "harness/stand_in.rs"]
mod stand_in;

use std::fs::File;

use alloy_primitives::U64;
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
fn a_url_of_another_kind_is_refused_without_showing_its_key() {
    let error = fails(&mut forewarn(["export", "--rpc", "wss://127.0.0.1/fwk_secret"]));
    assert!(error.contains("http:// or https://") && !error.contains("secret"), "{error}");
}
