//! A stand-in for a node's public port.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use serde_json::Value;

/// Returns its address. It hangs up on a request to which `reply` gives nothing. A list of a status and
/// a body is sent as it is, like a gateway's own answer.
pub fn serve(reply: impl Fn(&Value) -> Option<Value> + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for stream in listener.incoming() {
            let reply = reply.clone();
            thread::spawn(move || answer(stream.ok()?, reply));
        }
    });
    address
}

fn answer(stream: TcpStream, reply: impl Fn(&Value) -> Option<Value>) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let head = stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let length =
            |line: String| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
        let mut body = vec![0; head.filter_map(length).max()?];
        stream.read_exact(&mut body).ok()?;
        let (status, body) = match reply(&serde_json::from_slice(&body).unwrap())? {
            Value::Array(own) => (own[0].clone(), own[1].to_string()),
            mut reply => {
                (reply["jsonrpc"], reply["id"]) = ("2.0".into(), 1.into());
                (200.into(), reply.to_string())
            }
        };
        let reply = format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.get_mut().write_all(reply.as_bytes()).ok()?;
    }
}
