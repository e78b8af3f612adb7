//! Turns a finished trace into a path, without the nodes that nothing needs.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use alloy_primitives::U256;

use super::graph::{Blob, Decision, Id, Node};
use super::{DIVERGED, Traced, Tracer};
use crate::program::call::{Input, Shape};
use crate::program::limits::{OPERANDS_MAX, OPERATIONS_MAX, PATH_BYTES_MAX};
use crate::program::path::{
    CONSTANT, Cell, Log, Operand, Operation, Path, Read, Step, Test, extend_trail,
};

const TOO_LARGE: &str = "the path is too large";

static SERIALS: AtomicU64 = AtomicU64::new(0);

/// A path's operations as they are numbered.
#[derive(Default)]
struct Listing {
    /// For each node that is needed.
    names: Vec<Option<Operand>>,
    operations: Vec<Operation>,
    /// For each operation, the others that it uses.
    uses: Vec<Vec<u16>>,
    constants: Vec<U256>,
    words: Vec<Operand>,
}

impl Listing {
    fn name(&self, id: Id) -> Operand {
        self.names[id as usize].expect("operands are needed, and come first")
    }

    fn push(&mut self, operation: Operation, operands: &[Id]) -> u16 {
        let mut uses: Vec<_> = operands.iter().map(|&id| self.name(id)).collect();
        uses.retain(|&operand| operand < CONSTANT);
        uses.sort_unstable();
        uses.dedup();
        self.uses.push(uses);
        self.operations.push(operation);
        self.operations.len() as u16 - 1
    }

    fn push_words(&mut self, blob: &Blob) -> (u16, u16) {
        let start = self.words.len() as u16;
        for &id in &blob.words {
            self.words.push(self.name(id));
        }
        (start, blob.bytes as u16)
    }
}

impl Tracer<'_> {
    fn operands(&self, id: Id) -> Vec<Id> {
        match self.graph.node(id) {
            Node::Constant(_) | Node::Input(_) | Node::CodeHash(_) | Node::Nonce(_) => Vec::new(),
            Node::Apply(_, operands) | Node::Masked(_, operands) => operands.to_vec(),
            Node::Modular(_, operands) | Node::StorePrice(operands) => operands.to_vec(),
            Node::Digest(_, input) => input.words.clone(),
            &Node::Read(index) => {
                let place = &self.places[index];
                [place.address].into_iter().chain(place.slot).collect()
            }
            &Node::GasLeft { events, .. } => self.event_operands(events),
        }
    }

    fn event_operands(&self, events: usize) -> Vec<Id> {
        let mut operands = Vec::new();
        self.events[..events].iter().for_each(|event| _ = event.map(|id| operands.push(id)));
        operands
    }

    fn log_operands(&self, index: usize) -> Vec<Id> {
        let log = &self.logs[index];
        [&[log.address], &log.topics[..], &log.data.words].concat()
    }

    /// Marks the nodes that `roots` are made from.
    fn sources(&self, mut roots: Vec<Id>) -> Traced<Vec<bool>> {
        let (mut marked, mut operands) = (vec![false; self.graph.len()], 0);
        while let Some(id) = roots.pop() {
            operands += 1;
            if operands > OPERANDS_MAX {
                return Err(TOO_LARGE);
            }
            if !std::mem::replace(&mut marked[id as usize], true) {
                roots.extend(self.operands(id));
                // A gas reading's events are walked whether or not they have operands.
                if let Node::GasLeft { events, .. } = self.graph.node(id) {
                    operands += events;
                }
            }
        }
        Ok(marked)
    }

    /// The places whose words may have changed, with the sender and the coinbase.
    fn written(&self) -> Vec<(usize, Id)> {
        let resolve = |id| self.graph.resolve(id);
        (self.places.iter().enumerate())
            .filter(|&(index, place)| {
                resolve(place.current) != resolve(place.original)
                    || [self.sender, self.coinbase].contains(&index)
            })
            .map(|(index, place)| (index, resolve(place.current)))
            .collect()
    }

    /// Lists the operations that have registers.
    fn list_nodes(&self, needed: &[bool]) -> Listing {
        let mut listing = Listing { names: vec![None; needed.len()], ..Listing::default() };
        for id in (0..needed.len() as Id).filter(|&id| needed[id as usize]) {
            let name = |id| listing.name(id);
            let operation = match *self.graph.node(id) {
                Node::Constant(value) => {
                    listing.names[id as usize] = Some(CONSTANT + listing.constants.len() as u16);
                    listing.constants.push(value);
                    continue;
                }
                Node::Input(input) => Operation::Input(input),
                Node::Apply(opcode, operands) => Operation::Apply(opcode, operands.map(name)),
                Node::Masked(shift, operands) => Operation::Masked(shift, operands.map(name)),
                Node::Modular(opcode, operands) => Operation::Modular(opcode, operands.map(name)),
                Node::StorePrice(operands) => Operation::StorePrice(operands.map(name)),
                Node::Digest(digest, ref input) => {
                    let (words, bytes) = listing.push_words(input);
                    Operation::Digest { digest, words, bytes }
                }
                Node::Read(index) => Operation::Read(index as u8),
                Node::CodeHash(_) | Node::Nonce(_) => Operation::Field,
                Node::GasLeft { events, fixed } => {
                    Operation::GasLeft { events: events as u16, fixed }
                }
            };
            listing.names[id as usize] = Some(listing.push(operation, &self.operands(id)));
        }
        listing
    }

    fn list_reads(&self, listing: &Listing) -> Traced<Vec<Read>> {
        let keys = self.places.iter().flat_map(|place| self.operands(place.original));
        let picking = self.sources(keys.collect())?;
        let read = |place: &super::Place| Read {
            address: listing.name(place.address),
            slot: place.slot.map(|slot| listing.name(slot)),
            operation: listing.name(place.original),
            code_hash: None,
            nonce: None,
            first: place.first as u8,
            position: 0,
            picks_keys: picking[place.original as usize],
            restless: AtomicU8::new(0),
        };
        let mut reads: Vec<_> = self.places.iter().map(read).collect();
        for (id, &name) in listing.names.iter().enumerate() {
            match *self.graph.node(id as Id) {
                Node::CodeHash(index) => reads[index].code_hash = name,
                Node::Nonce(index) => reads[index].nonce = name,
                _ => {}
            }
        }
        Ok(reads)
    }

    /// Lists the guards, gives the reads their positions, and returns the trail.
    fn list_decisions(&self, listing: &mut Listing, reads: &mut [Read]) -> Vec<u64> {
        let mut trail = vec![0];
        for (position, decision) in (0..).zip(&self.graph.decisions) {
            let outcome = match *decision {
                Decision::Place(index) => {
                    reads[index].position = position;
                    U256::from(reads[index].first)
                }
                Decision::Guard(test, ids, expected) => {
                    let operands = ids.map(|id| listing.name(id));
                    listing.push(Operation::Guard { test, operands, expected, position }, &ids);
                    if test == Test::Fixed {
                        self.graph.value(ids[0])
                    } else {
                        U256::from(expected)
                    }
                }
            };
            trail.push(extend_trail(trail[usize::from(position)], &outcome));
        }
        trail
    }

    pub(super) fn compile(&self, shape: Shape) -> Traced<Path> {
        let success = self.success.ok_or(DIVERGED)?;
        let mut written = self.written();
        written.sort_by_key(|&(index, _)| self.places[index].key);
        let metered = self.event_operands(self.events.len());
        let mut roots = metered.clone();
        // Even a read whose value is not used decides, by its key, what is warm.
        roots.extend(self.places.iter().map(|place| place.original));
        roots.extend(written.iter().map(|&(_, word)| word));
        roots.extend((0..self.logs.len()).flat_map(|index| self.log_operands(index)));
        for decision in &self.graph.decisions {
            if let Decision::Guard(_, operands, _) = decision {
                roots.extend(operands);
            }
        }
        let needed = self.sources(roots)?;
        let nodes = needed.iter().filter(|&&needed| needed).count();
        if nodes + self.logs.len() + self.graph.decisions.len() >= OPERATIONS_MAX
            || self.events.len() > OPERATIONS_MAX
        {
            return Err(TOO_LARGE);
        }

        let mut listing = self.list_nodes(&needed);
        let gas_at_end = listing.push(Operation::GasAtEnd { fixed: self.fixed }, &metered);
        let registers = listing.operations.len();
        let mut logs = Vec::new();
        for (index, log) in self.logs.iter().enumerate() {
            listing.push(Operation::Log(index as u16), &self.log_operands(index));
            let (words, bytes) = listing.push_words(&log.data);
            let topics = log.topics.iter().map(|&topic| listing.name(topic)).collect();
            logs.push(Log { address: listing.name(log.address), topics, words, bytes });
        }
        let mut reads = self.list_reads(&listing)?;
        let trail = self.list_decisions(&mut listing, &mut reads);

        let count = listing.operations.len();
        let mut users_of = vec![Vec::new(); count];
        let (mut pending, mut clocks) = (vec![0; count.div_ceil(64)], Vec::new());
        for (at, (operation, uses)) in listing.operations.iter().zip(&listing.uses).enumerate() {
            uses.iter().for_each(|&used| users_of[usize::from(used)].push(at as u16));
            if uses.is_empty() && !matches!(operation, Operation::Field) {
                pending[at / 64] |= 1 << (at % 64);
            }
            if let Operation::Input(Input::Timestamp | Input::Number) = operation {
                clocks.push(at as u16);
            }
        }
        let mut end = 0;
        let steps = (listing.operations.iter().zip(&users_of)).map(|(&operation, users)| {
            let start = end;
            end = start + users.len() as u16;
            Step { operation, users: [start, end] }
        });
        let cell = |uses: &Vec<u16>| Cell { missing: uses.len() as u16, ..Cell::default() };
        let path = Path {
            serial: SERIALS.fetch_add(1, Relaxed),
            shape,
            steps: steps.collect(),
            registers,
            guards: registers + logs.len()..count,
            users: users_of.concat(),
            cells: listing.uses.iter().map(cell).collect(),
            pending,
            clocks,
            shares_keys: (0..).zip(&reads).any(|(at, read)| read.first != at),
            reads,
            sender: self.sender as u8,
            coinbase: self.coinbase as u8,
            writes: written.iter().map(|&(read, word)| (read as u8, listing.name(word))).collect(),
            logs,
            events: self.events.iter().map(|event| event.map(|id| listing.name(id))).collect(),
            gas_at_end,
            success,
            trail,
            codes: self.codes.clone(),
            hits: AtomicU32::new(0),
            agreed: AtomicU32::new(0),
            constants: listing.constants,
            words: listing.words,
        };
        if path.bytes() > PATH_BYTES_MAX { Err(TOO_LARGE) } else { Ok(path) }
    }
}
