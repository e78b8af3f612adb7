//! Witnesses under a steady load, while writes pile up runs in the store. It fails if a follower withholds over a
//! tenth of them after 100 s, and also if the machine could not carry the load that would show that.

#[path = "../tests/harness/mod.rs"]
mod harness;

use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use alloy_primitives::{Address, U256, hex, keccak256};
use forewarn_ledger::testing::WALLETS;
use harness::{Devnet, Wallet};
use serde_json::{Map, json};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const SLOTS: u64 = 1 << 20;
const READS: f64 = 60.0;
/// Reads 60 of its slots, which the word after the selector picks, and adds one to every fourth.
const CODE: &[u8] = &hex!(
    "603c 5b 80 6004 35 01 5f 52 6020 5f 20 620fffff 16 6005 1b 80 54"
    "82 6003 16 6026 57 6001 01 90 55 5f 5f 5b 50 50 6001 90 03 80 6002 57 00"
);
/// 600 a second, which keep a follower's disk about half busy while a witness takes one read.
const INTERVAL: Duration = Duration::from_micros(1_667);
/// 100 s of them, of which the last ten are judged.
const CALLS: u32 = 60_000;
const JUDGED: u32 = 6_000;

fn write_state(mut out: impl Write) {
    let code = hex::encode_prefixed(CODE);
    writeln!(out, "{}", json!({"address": CONTRACT, "nonce": 1, "code": code})).unwrap();
    let slot = |it: u64| {
        let value = hex::encode_prefixed(&keccak256(it.to_be_bytes())[..20]);
        (format!("{:#x}", it << 5), value.into())
    };
    for first in (0..SLOTS).step_by(1 << 16) {
        let storage = Map::from_iter((first..first + (1 << 16)).map(slot));
        writeln!(out, "{}", json!({"address": CONTRACT, "storage": storage})).unwrap();
    }
}

fn main() {
    let scratch = tempfile::tempdir().unwrap();
    let state = scratch.path().join("state.jsonl");
    write_state(std::io::BufWriter::new(fs::File::create(&state).unwrap()));
    let flags = ["--cache", "12MiB", "--worker-threads", "6", "--disk", "gp3", "--state"];
    let devnet = Devnet::start(5, &[&flags[..], &[state.to_str().unwrap()]].concat());
    let leader = devnet.leader();
    let (follower, next, began) = (devnet.follower(), AtomicU32::new(0), Instant::now());
    let mut wallets = Vec::from_iter((0..WALLETS).map(Wallet::new));
    let mut send_until = |end: u32| {
        let take = || next.fetch_update(Relaxed, Relaxed, |it| (it < end).then_some(it + 1)).ok();
        let send = |wallet: &mut Wallet, client: harness::Client| {
            wallet.gas_limit = 1_000_000;
            while let Some(call) = take() {
                thread::sleep((INTERVAL * call).saturating_sub(began.elapsed()));
                let input = [&b"abcd"[..], &keccak256(call.to_be_bytes())[..]].concat();
                let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &input);
                assert_eq!(client.send_unrefused(&raw)["status"], "0x1");
            }
        };
        thread::scope(|scope| {
            for wallet in &mut wallets {
                let client = devnet.client(follower);
                scope.spawn(move || send(wallet, client));
            }
        });
        devnet.client(follower).try_metric("forewarn_witnesses_withheld_total").unwrap_or(0.0)
    };
    let before = send_until(CALLS - JUDGED);
    let withheld = (send_until(CALLS) - before) / f64::from(JUDGED);
    let rate = f64::from(CALLS) / began.elapsed().as_secs_f64();
    println!("{withheld:.1} witnesses withheld a call, at {rate:.0} calls a second");
    assert!(rate * INTERVAL.as_secs_f64() >= 0.97, "the rate did not hold");
    assert_eq!(devnet.leader(), leader, "the lead has moved");
    assert!(withheld <= READS / 10.0, "too many are withheld");
}
