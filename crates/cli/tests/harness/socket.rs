//! Calls that are written now and read later, as to a node that is paused.

use std::io::{Read, Write};
use std::net::TcpStream;

use alloy_primitives::hex;
use serde_json::{Value, json};

use super::Devnet;

pub fn connect(nodes: &Devnet, id: u8) -> TcpStream {
    TcpStream::connect(nodes.url(id).trim_start_matches("http://")).unwrap()
}

/// When this returns, the call has reached the node's socket.
pub fn write_call(nodes: &Devnet, id: u8, raw: &[u8]) -> TcpStream {
    write_call_with("", nodes, id, raw)
}

pub fn write_call_with(headers: &str, nodes: &Devnet, id: u8, raw: &[u8]) -> TcpStream {
    let (method, params) = ("eth_sendRawTransactionSync", [hex::encode_prefixed(raw)]);
    let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params }).to_string();
    let head = "POST / HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Type: application/json";
    let request = format!("{head}\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
    let mut stream = connect(nodes, id);
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

pub fn read_answer(mut stream: TcpStream) -> Value {
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}
