//! `forewarn export`: committed blocks with their receipts, or logs, as JSON Lines.
//!
//! It reads through the public API, so the objects are exactly those that clients get, and the node
//! serves it at the priority of any other query. Its last line is its cursor, and it keeps no other.

mod blocks;
mod logs;
mod output;

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256};
use anyhow::Result;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::client::{CallError, Client, Endpoint};
use crate::process::say;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For a node that has no room, as while this export's other calls fill it.
const BUSY_PATIENCE: Duration = Duration::from_secs(60);
const WARNING_PERIOD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoint: Endpoint,
    /// The first block
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    from: u64,
    /// The last block [default: the newest]
    #[arg(long, value_name = "NUMBER")]
    to: Option<u64>,
    /// Go on with each new block, and wait out any outage
    #[arg(long, conflicts_with = "to")]
    follow: bool,
    /// Append to this file. If it has lines, go on after its last
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print a line for each log, in place of blocks
    #[arg(long)]
    logs: bool,
    /// Only the logs of these contracts
    #[arg(long, requires = "logs", value_delimiter = ',', value_name = "ADDRESSES")]
    #[arg(value_parser = crate::address::parse_address)]
    address: Vec<Address>,
    /// Only the logs whose first topic is one of these
    #[arg(long, requires = "logs", value_delimiter = ',', value_name = "HASHES")]
    event: Vec<B256>,
    /// Start after this log's line, or after a cursor that the API gave
    #[arg(long, requires = "logs")]
    cursor: Option<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let client = Client::new(&args.endpoint.rpc, Duration::from_secs(60))?;
    let source = Source { client, is_patient: args.follow, warned: Mutex::default() };
    let export = if args.logs { logs::export } else { blocks::export };
    export(args, source).or_else(|error| match error.downcast_ref::<io::Error>() {
        // The reader, such as `head`, has all that it wants.
        Some(cause) if cause.kind() == ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    })
}

impl Args {
    /// Where to write, and the last line that is there. Every line `begins` alike.
    fn open<T: DeserializeOwned>(&self, begins: &str) -> Result<(Box<dyn Write>, Option<T>)> {
        let Some(path) = &self.output else { return Ok((Box::new(io::stdout().lock()), None)) };
        let (file, last) = output::resume(path, begins)?;
        Ok((Box::new(file), last))
    }
}

struct Source {
    client: Client,
    is_patient: bool,
    warned: Mutex<Option<Instant>>,
}

impl Source {
    /// If it is patient, it asks until it is answered, or is refused for a reason that will not pass.
    /// Otherwise it waits only for a busy node.
    fn call<T: DeserializeOwned>(&self, method: &str, params: &Value) -> Result<T> {
        let began = Instant::now();
        loop {
            let error = match self.client.call(method, params.clone()) {
                Err(error) => error,
                result => return result,
            };
            let asks_again = match error.downcast_ref::<CallError>().and_then(|it| it.code) {
                Some(-32005) => self.is_patient || began.elapsed() < BUSY_PATIENCE,
                None | Some(-32002 | -32603) => self.is_patient,
                Some(_) => false,
            };
            if !asks_again {
                return Err(error);
            }
            let mut warned = self.warned.lock();
            if warned.is_none_or(|at| at.elapsed() > WARNING_PERIOD) {
                *warned = Some(Instant::now());
                say(format_args!("asking again: {error:#}"));
            }
            drop(warned);
            thread::sleep(RETRY_PAUSE);
        }
    }
}
