//! Parses JSON Lines of accounts on many threads, in bounded memory.
//!
//! The threads take turns at the input. Each reads a chunk of whole lines into a buffer of its
//! own, and parses it while the next thread reads. There is no queue to bound. A line that is too
//! long for a chunk streams instead, with its slots on disk, and the other threads wait.

use std::cell::Cell;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use alloy_primitives::Address;
use parking_lot::Mutex;
use serde::de::DeserializeSeed;
use serde_json::value::RawValue;

use crate::account::{AccountFields, Parser};
use crate::slots::Slots;
use crate::{Error, json_message};

const CHUNK_BYTES: usize = 1 << 20;
/// A longer line streams.
const HELD_LINE_BYTES_MAX: usize = 16 << 20;
/// Of a line that streams, between two slots. Any other value is held whole.
const GAP_BYTES_MAX: usize = 1 << 30;
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// What a chunk holds, with the number of its first line.
enum Filled {
    Lines(u64),
    StartOfLine(u64),
}

struct Input<'a, R> {
    name: &'a str,
    reader: R,
    /// What has been read past the last chunk.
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
    scratch: &Path,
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
            match turn.fill(&mut chunk)? {
                None => return Ok(()),
                Some(Filled::Lines(first_line)) => {
                    drop(turn);
                    parse_chunk(name, first_line, &chunk, &mut visit)?;
                }
                Some(Filled::StartOfLine(line)) => {
                    let (address, fields) =
                        turn.stream(line, std::mem::take(&mut chunk), scratch)?;
                    visit(line, address, &fields)?;
                }
            }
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
    /// Fills the empty `chunk` with whole lines, or with the start of a long one.
    fn fill(&mut self, chunk: &mut Vec<u8>) -> Result<Option<Filled>, Error> {
        if self.ended {
            return Ok(None);
        }
        // Until this chunk is known to be whole, so that nobody reads on after an error.
        self.ended = true;
        chunk.append(&mut self.rest);
        // From 0, since what follows a line that streamed may have whole lines.
        let mut start = 0;
        while self.read_more(chunk)? {
            if let Some(end) = memchr::memrchr(b'\n', &chunk[start..]) {
                self.rest.extend(chunk.drain(start + end + 1..));
                self.ended = false;
                break;
            }
            if chunk.len() > HELD_LINE_BYTES_MAX {
                return Ok(Some(Filled::StartOfLine(self.next_line)));
            }
            start = chunk.len();
        }
        let first_line = self.next_line;
        self.next_line += memchr::memchr_iter(b'\n', chunk).count() as u64;
        Ok(Some(Filled::Lines(first_line)))
    }

    /// Adds a chunk's worth. Returns false if the input ended first.
    fn read_more(&mut self, chunk: &mut Vec<u8>) -> Result<bool, Error> {
        let read = self.reader.by_ref().take(CHUNK_BYTES as u64).read_to_end(chunk);
        let read = read.map_err(|cause| Error::Read { name: self.name.into(), cause })?;
        self.bytes_read.fetch_add(read as u64, Ordering::Relaxed);
        Ok(read == CHUNK_BYTES)
    }

    /// Parses the line that begins with `start`, up to its end.
    fn stream(
        &mut self,
        line: u64,
        mut start: Vec<u8>,
        scratch: &Path,
    ) -> Result<(Address, AccountFields), Error> {
        if start.starts_with(BYTE_ORDER_MARK.as_bytes()) {
            start.drain(..BYTE_ORDER_MARK.len());
        }
        let (name, is_object, slots_read) =
            (self.name, start.trim_ascii().starts_with(b"{"), Cell::new(0));
        let parser = Parser::<Box<RawValue>>::new(Slots::on_disk(scratch)?, &slots_read);
        let text = LongLine {
            input: self,
            piece: io::Cursor::new(start),
            is_last_piece: false,
            slots_read: &slots_read,
            last_slot: (0, 0),
        };
        let mut json = serde_json::Deserializer::from_reader(BufReader::new(text));
        let parsed = parser.deserialize(&mut json).and_then(|it| json.end().map(|()| it));
        let parsed = parsed.map_err(|error| match error.is_io() {
            true => io::Error::from(error).to_string(),
            false => mistake(&error, is_object),
        });
        let account = parsed.and_then(whole);
        self.ended = account.is_err();
        self.next_line += 1;
        account.map_err(|message| Error::Line { name: name.into(), line, message })
    }
}

/// Reads an input up to the end of its line, and leaves it what follows.
struct LongLine<'a, 'i, R> {
    input: &'a mut Input<'i, R>,
    piece: io::Cursor<Vec<u8>>,
    is_last_piece: bool,
    slots_read: &'a Cell<u64>,
    /// The count when it last rose, and the bytes since.
    last_slot: (u64, usize),
}

impl<R: Read> Read for LongLine<'_, '_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.piece.read(buffer)?;
        if read > 0 || self.is_last_piece {
            return Ok(read);
        }
        let (slots, (earlier, bytes)) = (self.slots_read.get(), self.last_slot);
        self.last_slot = (slots, if slots == earlier { bytes + CHUNK_BYTES } else { 0 });
        if self.last_slot.1 > GAP_BYTES_MAX {
            return Err(io::Error::other(
                "the line has over 1 GiB that is not an account's storage",
            ));
        }
        self.piece.set_position(0);
        let piece = self.piece.get_mut();
        piece.clear();
        self.is_last_piece = !self.input.read_more(piece).map_err(io::Error::other)?;
        if let Some(end) = memchr::memchr(b'\n', piece) {
            self.input.rest.extend(piece.drain(end..).skip(1));
            self.is_last_piece = true;
        }
        self.piece.read(buffer)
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
    let line = line.trim_start_matches(BYTE_ORDER_MARK).trim_ascii();
    if line.is_empty() {
        return Ok(None);
    }
    let fields =
        serde_json::from_str(line).map_err(|error| mistake(&error, line.starts_with('{')))?;
    whole(fields).map(Some)
}

fn mistake(error: &serde_json::Error, is_object: bool) -> String {
    let advice =
        if error.is_data() && is_object { "" } else { "; each line must be one whole object" };
    format!("{} (column {}){advice}", json_message(error), error.column())
}

fn whole(fields: AccountFields) -> Result<(Address, AccountFields), String> {
    let Some(address) = fields.address else {
        return Err(match (fields.root, fields.balance) {
            (Some(_), None) => "only the first line may hold a dump's root",
            (Some(_), _) => "the account has no address: was it dumped without preimages?",
            (None, _) => "the account has no address",
        }
        .into());
    };
    fields.check()?;
    Ok((address, fields))
}
