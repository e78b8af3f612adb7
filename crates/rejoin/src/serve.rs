//! The donor's side. The asker sets the pace, and reads queue behind this node's own work.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{self, Scope};

use anyhow::{Context, Result};
use bytes::Bytes;
use forewarn_disk::{Disk, Priority};
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_peers::Connection;
use forewarn_recovery::{CHUNK_BYTES, Description, Distance, Source, Standing};
use forewarn_store::Checkpoint;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Niceness, NodeId};

use crate::Site;
use crate::donor::CALL_TIMEOUT;
use crate::folder::{self, listing};
use crate::protocol::{Chunk, Flag, Offer, Reply, Request, Start};

/// The log decodes one block of each read to judge it, which may cost more than sending a chunk.
const STRETCH_READ_BYTES: usize = 4 * CHUNK_BYTES;
/// The longest has a file's name. The asker may be a replica, which is not to make a member hold much.
const REQUEST_BYTES_MAX: usize = 4096;

/// Gives copies of this node's data, to peers and to backups.
pub struct Server {
    pub(crate) site: Arc<Site>,
    pub(crate) ledger: Ledger,
    pub(crate) log: LogReader,
    pub(crate) standing: Box<dyn Fn() -> Standing + Send + Sync>,
}

/// What one call has been offered. The checkpoint's hard links keep its files from compaction.
struct Offered {
    disk: Disk,
    checkpoint: PathBuf,
    /// Each part's path and length, by name.
    parts: BTreeMap<String, (PathBuf, u64)>,
}

impl Drop for Offered {
    fn drop(&mut self) {
        for (path, _) in self.parts.values().filter(|(path, _)| path.starts_with(&self.checkpoint))
        {
            // A failure here is met again, and reported, below.
            let _ = self.disk.discard(path, || fs::remove_file(path));
        }
        if let Err(error) = folder::remove_all(&self.disk, &self.checkpoint) {
            tracing::warn!("a checkpoint stays until the next start: {error:#}");
        }
    }
}

/// Replies that a thread makes while earlier ones are sent, so that the disk and the network overlap.
/// It is one read of the log ahead, and ends once this is dropped.
struct Ahead(Result<mpsc::Receiver<Bytes>, String>);

impl Ahead {
    fn start<'scope, T: Wire>(
        scope: &'scope Scope<'scope, '_>,
        answers: Result<impl Iterator<Item = Result<T>> + Send + 'scope>,
    ) -> Self {
        let (sender, replies) = mpsc::sync_channel(STRETCH_READ_BYTES / CHUNK_BYTES);
        let started = answers.and_then(|mut answers| {
            let work = move || {
                Niceness::Upkeep.set();
                answers.try_for_each(|it| sender.send(reply(it)))
            };
            Ok(thread::Builder::new().name("donor".into()).spawn_scoped(scope, work)?)
        });
        Self(started.map(|_| replies).map_err(|error| format!("{error:#}")))
    }

    fn next(&self) -> Bytes {
        let replies = self.0.as_ref().map_err(String::as_str);
        let next = replies.and_then(|it| it.recv().map_err(|_| "that is past the end"));
        next.unwrap_or_else(|why| reply(Err::<Chunk, _>(why)))
    }
}

impl Server {
    pub fn serve(&self, from: NodeId, call: &mut Connection) -> io::Result<()> {
        let (mut offered, source) = (None, &self.site.recovery.source(&self.log));
        let mut pin = None;
        let mut hold_log =
            || _ = pin.get_or_insert_with(|| self.site.pins.add_for_peer(self.ledger.position()));
        thread::scope(|scope| {
            let (mut chunks, mut stretch) = (None, Ahead(Err("no stretch was begun".into())));
            converse(call, |request| match request {
                Request::Describe { applied } => {
                    Reply(Ok(self.describe(from, source.describe(applied)))).to_bytes()
                }
                Request::Offer => {
                    hold_log();
                    reply(self.offer(from, &mut offered))
                }
                Request::Read { name, offset } => {
                    let going_on = chunks.take().filter(|(of, at, _)| (of, *at) == (&name, offset));
                    let ahead = going_on.map_or_else(
                        || Ahead::start(scope, self.chunks(offered.as_ref(), &name, offset)),
                        |it| it.2,
                    );
                    chunks.insert((name, offset.saturating_add(CHUNK_BYTES as u64), ahead)).2.next()
                }
                Request::Entries { first, committed: true } => {
                    reply(source.entries(first, Some(self.ledger.position().index)))
                }
                Request::Stretch { first, last, committed } => {
                    if first > 0 {
                        stretch =
                            Ahead::start(scope, Ok(self.stretch(source, first, last, committed)));
                    }
                    stretch.next()
                }
                Request::BaseBefore { block } => {
                    hold_log();
                    let base = source.base_before(block, self.ledger.head_number());
                    reply(base.map(|it| Chunk(it.encode().into())))
                }
                request => answer_from(source, request),
            })
        })
    }

    fn describe(&self, asker: NodeId, log: Description) -> Description {
        let (standing, position) = ((self.standing)(), self.ledger.position());
        let state = self.ledger.cluster();
        let is_near = |id| id != asker && state.sites().are_together(id, asker);
        let distance = match () {
            _ if is_near(self.site.peers.id()) => Distance::Near,
            _ if state.nodes().ids().any(is_near) => Distance::Far,
            _ => Distance::Any,
        };
        Description { standing, position, distance, safe_block: self.site.cover().safe, ..log }
    }

    /// Never ends, but is empty past `last` or the log's end.
    fn stretch(
        &self,
        source: &Source,
        mut next: u64,
        last: u64,
        committed: bool,
    ) -> impl Iterator<Item = Result<Vec<Entry>>> {
        let mut unsent = Vec::new();
        std::iter::repeat_with(move || {
            if unsent.is_empty() && next <= last {
                let applied = committed.then(|| self.ledger.position().index);
                unsent = source.entries_within(next, applied, STRETCH_READ_BYTES)?;
                unsent.retain(|it| it.id.index <= last);
                next += unsent.len() as u64;
            }
            let mut bytes = 0;
            let fits = |it: &&Entry| {
                let has_room = bytes < CHUNK_BYTES;
                bytes += it.weight_bytes();
                has_room
            };
            Ok(unsent.drain(..unsent.iter().take_while(fits).count()).collect())
        })
    }

    fn offer(&self, to: NodeId, offered: &mut Option<Offered>) -> Result<Offer> {
        let Site { folders, disk, .. } = &*self.site;
        let checkpoint = self.site.offers().join(format!("{to}-{:08x}", rand::random::<u32>()));
        let offered =
            offered.insert(Offered { disk: disk.clone(), checkpoint, parts: BTreeMap::new() });
        let Checkpoint { position, .. } = self.ledger.store().checkpoint(&offered.checkpoint)?;
        tracing::info!(to, block = position.block, "offering a checkpoint");
        let mut list = |dir: &Path| {
            listing(dir).inspect(|listing| {
                let located = listing.parts.iter().map(|it| (it, dir.join(&it.name)));
                offered.parts.extend(located.map(|(it, path)| (it.name.clone(), (path, it.bytes))));
            })
        };
        Ok(Offer {
            genesis_record: self.ledger.genesis().to_bytes(),
            genesis: list(&folders.genesis)?,
            store: list(&offered.checkpoint)?,
        })
    }

    /// From `offset` to the part's end.
    fn chunks<'a>(
        &'a self,
        offered: Option<&Offered>,
        name: &str,
        offset: u64,
    ) -> Result<impl Iterator<Item = Result<Chunk>> + use<'a>> {
        let part = offered.and_then(|offered| offered.parts.get(name));
        let &(ref path, bytes) = part.with_context(|| format!("{name} was not offered"))?;
        let (disk, file) = (&self.site.disk, self.site.disk.open(path)?);
        Ok((offset..bytes).step_by(CHUNK_BYTES).map(move |offset| {
            let length = (bytes - offset).min(CHUNK_BYTES as u64) as usize;
            Ok(Chunk(disk.read_blocking(&file, offset, length, Priority::Background)?.into()))
        }))
    }
}

/// Serves a call for a node that has nothing open but its log.
pub fn serve_log(source: &Source, call: &mut Connection) -> io::Result<()> {
    converse(call, |request| answer_from(source, request))
}

fn answer_from(source: &Source, request: Request) -> Bytes {
    match request {
        Request::Describe { applied } => Reply(Ok(source.describe(applied))).to_bytes(),
        Request::Entries { first, committed: false } => reply(source.entries(first, None)),
        Request::Pieces => Reply(Ok(source.pieces())).to_bytes(),
        Request::Run { first } => reply(source.run(first)),
        Request::Rosters => Reply(Ok(source.rosters())).to_bytes(),
        Request::HasUnread => Reply(Ok(Flag(source.has_unread()))).to_bytes(),
        Request::SegmentStart { index } => reply(source.segment_start(index).map(Start)),
        Request::Offer
        | Request::Read { .. }
        | Request::Entries { .. }
        | Request::Stretch { .. }
        | Request::BaseBefore { .. } => reply(Err::<Chunk, _>("its own data is not whole yet")),
    }
}

fn converse(call: &mut Connection, mut answer: impl FnMut(Request) -> Bytes) -> io::Result<()> {
    call.set_timeout(CALL_TIMEOUT)?;
    loop {
        let request = match call.receive_within(REQUEST_BYTES_MAX) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
            bytes => Request::from_bytes(&bytes?).map_err(io::Error::other)?,
        };
        call.send(&[answer(request)])?;
    }
}

fn reply(answer: Result<impl Wire, impl std::fmt::Display>) -> Bytes {
    Reply(answer.map_err(|error| format!("{error:#}"))).to_bytes()
}
