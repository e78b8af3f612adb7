//! The followers' messages for a chain's transactions, in the order in which they would arrive.
//!
//! ```text
//! frame  u64 the chain's time, u16 follower, u32 length, a `Message`
//! ```

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufWriter, Read, Write};
use std::mem::replace;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use anyhow::Result;
use bytes::Bytes;
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_evm::Programs;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::Log;
use forewarn_protocol::cost::{Function, Tier};
use forewarn_protocol::{Forward, Hint, Hinting, Message, Round, Upward};
use forewarn_store::Store;
use forewarn_types::wire::Wire;
use forewarn_types::{BlockEnv, Entry, LogId, NodeId, Payload, Transaction};
use forewarn_warm::{Lessons, Order, Surroundings, Warmer};

use crate::{FOLLOWERS, TERM, fresh_ledger};

/// A message's transactions and their bytes, as in a burst. Their hints go in that follower's next one.
const EACH_MAX: usize = 48;
const EACH_BYTES: usize = 20_000;
/// A hint is made on the state as it was so many transactions earlier.
const LAG: usize = 5000;

pub struct Frame {
    pub time_ms: u64,
    pub from: NodeId,
    pub message: Bytes,
}

/// `None` at the end.
pub fn read(tape: &mut File) -> Option<Frame> {
    let mut head = [0; 14];
    tape.read_exact(&mut head).ok()?;
    let [time_ms @ .., a, b, c, d, e, f] = head;
    let length = u32::from_le_bytes([c, d, e, f]);
    let mut message = Vec::with_capacity(length as usize);
    tape.take(length.into()).read_to_end(&mut message).ok()?;
    let (time_ms, from) = (u64::from_le_bytes(time_ms), NodeId::from_le_bytes([a, b]));
    Some(Frame { time_ms, from, message: message.into() })
}

struct Head<'a>(&'a Ledger, BlockEnv);

impl Surroundings for Head<'_> {
    fn env(&self) -> BlockEnv {
        self.1
    }

    fn block_hash(&self, number: u64) -> Option<B256> {
        self.0.block_hash(number)
    }

    fn cpu_time(&self) -> Duration {
        forewarn_types::thread_cpu_time()
    }
}

pub fn record(data: &Path, path: &Path) -> Result<()> {
    let disk = Disk::cached()?;
    let (_dir, ledger) = fresh_ledger(data, &disk)?;
    let (spec, log) = (ledger.spec(), Log::read_only(&Folders::new(data).log, disk)?);
    let lessons = Lessons::new(Programs::spawn(spec)?);
    let mut warmer = Warmer::new(Tier::Large, spec, &lessons, ledger.state().clone());
    let mut tape = BufWriter::new(File::create(path)?);
    let (mut unsent, mut unapplied, mut behind) = (Vec::new(), VecDeque::<Arc<Block>>::new(), 0);
    let (mut owed, mut sequence) = (FOLLOWERS.map(|_| Vec::new()), 0);
    for number in 1..=log.end().block {
        let block = ledger.decode(number, &log.block(number)?)?;
        unsent.extend(block.transactions.iter().map(|it| it.raw.clone()));
        let bytes: usize = unsent.iter().map(Bytes::len).sum();
        let count = (EACH_BYTES * unsent.len() / bytes.max(1)).clamp(1, EACH_MAX) * FOLLOWERS.len();
        while unsent.len() >= count {
            let raws = Vec::from_iter(unsent.drain(..count));
            for (at, from) in FOLLOWERS.into_iter().enumerate() {
                let own = Vec::from_iter(raws[at..].iter().step_by(FOLLOWERS.len()).cloned());
                let (forwards, hints) = hint(
                    &own,
                    sequence * EACH_MAX as u64,
                    &mut warmer,
                    &Head(&ledger, block.env()),
                )?;
                let round = Round { term: TERM, boot: from.into(), number: 1 };
                let hints = replace(&mut owed[at], hints);
                let upward = Upward { round, sequence, forwards, hints, ..Upward::default() };
                let message = Message::Upward(upward).to_bytes();
                tape.write_all(&block.timestamp_ms.to_le_bytes())?;
                tape.write_all(&from.to_le_bytes())?;
                tape.write_all(&(message.len() as u32).to_le_bytes())?;
                tape.write_all(&message)?;
            }
            sequence += 1;
        }
        behind += block.transactions.len();
        unapplied.push_back(block);
        while let Some(block) = unapplied.pop_front_if(|_| behind > LAG) {
            behind -= block.transactions.len();
            apply(&ledger, block)?;
        }
    }
    Ok(tape.flush()?)
}

pub fn apply(ledger: &Ledger, block: Arc<Block>) -> Result<()> {
    let id = LogId { term: TERM, index: ledger.position().index + 1 };
    let payload = Payload::Block { number: block.number(), bytes: Bytes::new() };
    Ok(ledger.apply(&Entry { id, payload }, Some(block)).map(drop)?)
}

type Hints = Vec<(u64, Hint)>;

fn hint(
    raws: &[Bytes],
    first_ticket: u64,
    warmer: &mut Warmer<u64, Store>,
    head @ Head(ledger, _): &Head,
) -> Result<(Vec<Forward>, Hints)> {
    let decoded = Transaction::decode_all_submitted(raws, ledger.spec().chain_id);
    let transactions = decoded.collect::<Result<Vec<_>, _>>()?;
    let proven = Transaction::prove_senders(&Vec::from_iter(&transactions));
    let (mut forwards, mut hints) = (Vec::new(), Vec::new());
    for (ticket, (transaction, proven)) in
        (first_ticket..).zip(transactions.into_iter().zip(proven))
    {
        let (sender, proof) = proven?;
        forwards.push(Forward {
            ticket,
            sender,
            nonce: transaction.nonce(),
            function: Function::of(&transaction),
            proof: Some(proof),
            hinting: Hinting::Begun,
            tag: None,
            raw: transaction.raw.clone(),
        });
        warmer.start(Order {
            tag: ticket,
            transaction: transaction.into(),
            sender,
            hint: Hint::default(),
            heeds_funds: true,
            reads_much_code: true,
            testify: ledger.state().bucket_bits(),
        });
    }
    ledger.state().set_leaders_horizon(ledger.state().horizon());
    while warmer.in_hand() > 0 {
        warmer.turn(head, |mut warmed| hints.push((warmed.tag, warmed.hint())));
    }
    Ok((forwards, hints))
}
