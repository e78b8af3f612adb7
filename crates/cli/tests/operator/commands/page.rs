//! A web page's WebSocket to node 0, for messages of under 126 bytes.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use super::*;
use crate::harness::{PATIENCE, socket};

const TEXT: u8 = 0x81;
const MASKED: u8 = 0x80;

pub struct Page(BufReader<TcpStream>);

impl Page {
    /// A refusal gives its status line.
    pub fn open(devnet: &Devnet, origin: &str) -> Result<Self, String> {
        let mut stream = socket::connect(devnet, 0);
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let request = format!(
            "GET / HTTP/1.1\r\nHost: x\r\nOrigin: {origin}\r\nConnection: Upgrade\r\n\
             Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
             Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).unwrap();
        let mut stream = BufReader::new(stream);
        let lines = stream.by_ref().lines().map(Result::unwrap);
        let status = Vec::from_iter(lines.take_while(|it| !it.is_empty())).remove(0);
        if status.contains("101") { Ok(Self(stream)) } else { Err(status) }
    }

    pub fn is_served(&mut self, method: &str, params: Value) -> bool {
        let call = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        self.ask(call.to_string().as_bytes()).is_ok_and(|reply| !reply["result"].is_null())
    }

    fn ask(&mut self, call: &[u8]) -> io::Result<Value> {
        let head = [TEXT, MASKED | call.len() as u8];
        let mask = [0; 4];
        self.0.get_mut().write_all(&[&head[..], &mask, call].concat())?;
        loop {
            let mut head = [0; 2];
            self.0.read_exact(&mut head)?;
            let mut body = vec![0; head[1].into()];
            self.0.read_exact(&mut body)?;
            if head[0] == TEXT {
                return Ok(serde_json::from_slice(&body)?);
            }
        }
    }
}
