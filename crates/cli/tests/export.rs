//! `forewarn export`, from a stand-in for a node that fails at a chosen block.

mod harness;

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use alloy_primitives::U64;
use harness::{fails, forewarn};
use serde_json::{Value, json};

const HEAD: u64 = 300;

/// Returns its address. `fails_at` is a method and a block.
fn serve(fails_at: (&'static str, u64)) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for stream in listener.incoming() {
            thread::spawn(move || answer(stream.ok()?, fails_at));
        }
    });
    address
}

fn answer(stream: TcpStream, fails_at: (&str, u64)) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let head = stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let length =
            |line: String| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
        let mut body = vec![0; head.filter_map(length).max()?];
        stream.read_exact(&mut body).ok()?;
        let request: Value = serde_json::from_slice(&body).unwrap();
        let reply = match serde_json::from_value::<U64>(request["params"][0].clone()) {
            Err(_) => json!({"result": U64::from(HEAD)}),
            Ok(number) if request["method"] == fails_at.0 && number == U64::from(fails_at.1) => {
                json!({"error": {"message": "recovering"}})
            }
            Ok(number) => json!({"result": number.to::<u64>()}),
        };
        let reply = reply.to_string();
        let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{reply}", reply.len());
        stream.get_mut().write_all(reply.as_bytes()).ok()?;
    }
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
