//! A real node's memory and files, under the most that clients may ask.

mod harness;

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::thread;

use alloy_primitives::{Address, U256, hex};
use serde_json::json;
use socket2::{Domain, Socket, Type};

use crate::harness::{Devnet, Signal, Wallet, eventually, executable};

/// Each runs until its gas is nearly gone.
const FRAMES: &str = "5f62030d40525f5f5f5f5f305af100";
const TRANSIENT: &str = "5f5b60010180805d61ea605a1160015700";
const LOGS: &str = "5b5f5fa061ea605a115f5700";
const RETURNS: &str = "6244aa205ff3";

#[test]
fn a_node_keeps_within_its_cache_and_a_gibibyte_under_the_largest_calls_traces_and_reads() {
    let devnet = Devnet::start(4, &[]);
    let (id, mut wallet) = (devnet.follower(), Wallet::new(0));
    let (client, to) = (devnet.client(id), Address::repeat_byte(0xaa));
    let logged = client.send(&wallet.sign(None.into(), U256::ZERO, &hex::decode(LOGS).unwrap()));
    let mut asks = vec![
        ("eth_getBlockReceipts", json!([logged["blockNumber"]])),
        ("eth_getLogs", json!([{"blockHash": logged["blockHash"]}])),
    ];
    for code in [FRAMES, TRANSIENT, LOGS, RETURNS] {
        let state = json!({to.to_string(): {"code": format!("0x{code}")}});
        let options = json!({"stateOverrides": state, "enableMemory": true});
        asks.push(("debug_traceCall", json!([{"to": to}, "latest", options])));
        let call = ("eth_call", json!([{"to": to}, "latest", state]));
        asks.extend(vec![call; 16]);
    }
    let answered = thread::scope(|scope| {
        let ask = |(method, params)| {
            let client = devnet.client(id);
            scope.spawn(move || client.try_call(method, params).is_ok())
        };
        let askers: Vec<_> = asks.into_iter().map(ask).collect();
        askers.into_iter().map(|asker| asker.join().unwrap()).filter(|&ok| ok).count()
    });
    assert!(answered > 0);
    let status =
        fs::read_to_string(format!("/proc/{}/status", devnet.pid(id).as_raw_pid())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_mib = peak.unwrap().trim().parse::<u64>().unwrap() >> 10;
    assert!(peak_mib < 64 + 1024, "{peak_mib} MiB");
    assert_eq!(client.send(&wallet.pay(to, 1))["status"], "0x1");
}

#[test]
fn connections_leave_a_node_with_a_low_limit_most_of_its_files() {
    let mut devnet = Devnet::start(4, &[]);
    let (id, wrapper) = (devnet.follower(), devnet.scratch().join("limited"));
    let script = format!("#!/bin/sh\nulimit -n 512\nexec '{}' \"$@\"\n", executable().display());
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    devnet.end_node(id, Signal::TERM);
    devnet.start_node_as(id, &wrapper, &[]);
    devnet.wait_until_serving(id);
    let (client, mut wallet) = (devnet.client(id), Wallet::new(0));
    client.send(&wallet.pay(Address::ZERO, 1));

    let address: SocketAddr = devnet.url(id).replace("http://", "").parse().unwrap();
    // One address cannot fill it.
    let connect = |n: u32| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((Ipv4Addr::from_bits(0x7f01_0001 + n), 0)).into()).unwrap();
        socket.connect(&address.into()).map(|()| socket).unwrap()
    };
    let _idle: Vec<_> = (0..600).map(connect).collect();
    eventually("it is full", || (client.metric("forewarn_rpc_connections") >= 112.0).then_some(()));
    let files = fs::read_dir(format!("/proc/{}/fd", devnet.pid(id).as_raw_pid())).unwrap().count();
    assert!(files < 256, "{files} files are open");
    assert_eq!(client.send_unrefused(&wallet.pay(Address::ZERO, 1))["status"], "0x1");
}
