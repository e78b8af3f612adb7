//! Parses JSON Lines of accounts on many threads, in bounded memory.
//!
//! The threads take turns at the input. Each reads a chunk of whole lines into a buffer of its
//! own, and parses it while the next thread reads. There is no queue to bound.

use std::io::Read;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use alloy_primitives::Address;
use parking_lot::Mutex;

use crate::account::AccountFields;
use crate::{Error, json_message};

const CHUNK_BYTES: usize = 1 << 20;
/// A chunk that one long line has stretched past this is parsed without giving up the input, so
/// that only one such chunk is ever in memory.
const SHARED_CHUNK_BYTES_MAX: usize = 16 << 20;
const LINE_BYTES_MAX: usize = 1 << 30;

struct Input<'a, R> {
    name: &'a str,
    reader: R,
    /// The start of a line whose end has not been read.
    rest: Vec<u8>,
    next_line: u64,
    ended: bool,
    bytes_read: &'a AtomicU64,
}

/// Gives each thread a visitor from `new_visitor`, and calls it with a line's number and account.
/// Of several bad lines, the first is reported.
pub(crate) fn for_each_account<V>(
    name: &str,
    reader: impl Read + Send,
    threads: usize,
    bytes_read: &AtomicU64,
    new_visitor: impl Fn() -> V + Sync,
) -> Result<(), Error>
where
    V: FnMut(u64, Address, &AccountFields) -> Result<(), Error>,
{
    let input = Mutex::new(Input {
        name,
        reader,
        rest: Vec::new(),
        next_line: 1,
        ended: false,
        bytes_read,
    });
    let work = || {
        let (mut visit, mut chunk) = (new_visitor(), Vec::new());
        loop {
            let mut turn = input.lock();
            let Some(first_line) = turn.fill(&mut chunk)? else { return Ok(()) };
            let _kept_turn = (chunk.len() > SHARED_CHUNK_BYTES_MAX).then_some(turn);
            parse_chunk(name, first_line, &chunk, &mut visit)?;
            chunk.clear();
            chunk.shrink_to(2 * CHUNK_BYTES);
        }
    };
    let results: Vec<_> = thread::scope(|scope| {
        let spawn = |_| scope.spawn(|| work().inspect_err(|_| input.lock().ended = true));
        let workers: Vec<_> = (0..threads).map(spawn).collect();
        workers.into_iter().map(|worker| worker.join().expect("a parser panicked")).collect()
    });
    let line_of = |error: &Error| if let Error::Line { line, .. } = error { *line } else { 0 };
    results.into_iter().filter_map(Result::err).min_by_key(line_of).map_or(Ok(()), Err)
}

impl<R: Read> Input<'_, R> {
    /// Fills the empty `chunk` with whole lines, and returns the number of the first.
    fn fill(&mut self, chunk: &mut Vec<u8>) -> Result<Option<u64>, Error> {
        if self.ended {
            return Ok(None);
        }
        // Until this chunk is known to be whole, so that nobody reads on after an error.
        self.ended = true;
        chunk.append(&mut self.rest);
        loop {
            let start = chunk.len();
            chunk.resize(start + CHUNK_BYTES, 0);
            let read = self.read_fully(&mut chunk[start..])?;
            chunk.truncate(start + read);
            if read < CHUNK_BYTES {
                break;
            }
            if let Some(end) = memchr::memrchr(b'\n', &chunk[start..]) {
                self.rest.extend(chunk.drain(start + end + 1..));
                self.ended = false;
                break;
            }
            if chunk.len() > LINE_BYTES_MAX {
                let message =
                    "the line is over 1 GiB; repeat the address on several lines instead".into();
                return Err(Error::Line { name: self.name.into(), line: self.next_line, message });
            }
        }
        let first_line = self.next_line;
        self.next_line += memchr::memchr_iter(b'\n', chunk).count() as u64;
        Ok(Some(first_line))
    }

    /// Reads less than the whole buffer only at the end of the input.
    fn read_fully(&mut self, buffer: &mut [u8]) -> Result<usize, Error> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.reader.read(&mut buffer[filled..]) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(cause) if cause.kind() == std::io::ErrorKind::Interrupted => {}
                Err(cause) => return Err(Error::Read { name: self.name.into(), cause }),
            }
        }
        self.bytes_read.fetch_add(filled as u64, Ordering::Relaxed);
        Ok(filled)
    }
}

fn parse_chunk(
    name: &str,
    first_line: u64,
    chunk: &[u8],
    visit: &mut impl FnMut(u64, Address, &AccountFields) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut start = 0;
    for (line, end) in (first_line..).zip(memchr::memchr_iter(b'\n', chunk).chain([chunk.len()])) {
        let parsed = parse_line(&chunk[start..end]);
        start = end + 1;
        if let Some((address, fields)) =
            parsed.map_err(|message| Error::Line { name: name.into(), line, message })?
        {
            visit(line, address, &fields)?;
        }
    }
    Ok(())
}

fn parse_line(line: &[u8]) -> Result<Option<(Address, AccountFields)>, String> {
    let line = str::from_utf8(line).map_err(|_| "not UTF-8 text; is the file compressed?")?;
    // Joining files leaves their byte order marks at the starts of lines.
    let line = line.trim_start_matches('\u{feff}').trim_ascii();
    if line.is_empty() {
        return Ok(None);
    }
    let fields: AccountFields = serde_json::from_str(line).map_err(|error| {
        let advice = if error.is_data() && line.starts_with('{') {
            ""
        } else {
            "; each line must be one whole object"
        };
        format!("{} (column {}){advice}", json_message(&error), error.column())
    })?;
    let Some(address) = fields.address else {
        return Err(match (fields.root, fields.balance) {
            (Some(_), None) => "only the first line may hold a dump's root",
            (Some(_), _) => "the account has no address: was it dumped without preimages?",
            (None, _) => "the account has no address",
        }
        .into());
    };
    fields.check()?;
    Ok(Some((address, fields)))
}
