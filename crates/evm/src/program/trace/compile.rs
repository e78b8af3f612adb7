//! Turns a finished trace into a path: drops the nodes that nothing needs, and puts each of the
//! rest in the first section that has its operands.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use alloy_primitives::U256;
use alloy_primitives::map::HashMap;
use revm::bytecode::opcode::{ADD, AND, OR, SUB};

use super::graph::{Blob, Decision, Id, Node};
use super::{DIVERGED, Traced, Tracer};
use crate::program::call::Input;
use crate::program::id::ProgramId;
use crate::program::limits::{OPERANDS_MAX, OPERATIONS_MAX, PATH_BYTES_MAX};
use crate::program::path::{
    Digesting, Ending, Guard, Log, Needs, Operation, Path, Read, Register, Section, Target, Test,
    Text, Written, code_bytes, extend_trail,
};
use crate::program::set::Set;

const TOO_LARGE: &str = "the path is too large";

static SERIALS: AtomicU64 = AtomicU64::new(0);

/// Names a section: so many levels of reads have been made, and then so many rounds of digests.
type Moment = (u16, u32);
/// What is before this uses only the transaction. The block's number and time come here.
const UNSETTLED: Moment = (0, 1 << 16);

/// What is worked out for each node that is needed.
#[derive(Clone, Copy, Default)]
struct Plan {
    /// When its operands are there, and the reads that they need.
    start: Moment,
    operand_needs: Needs,
    /// The same for its result.
    ready: Moment,
    needs: Needs,
    register: Register,
}

struct Compiler<'a, 'b> {
    tracer: &'a Tracer<'b>,
    /// The nodes that are needed, in the order of their registers.
    needed: Vec<Id>,
    plans: Vec<Plan>,
    sets: Sets,
}

/// Each set of reads that a node needs, once. The first is empty.
struct Sets {
    all: Vec<Set>,
    indexes: HashMap<Set, Needs>,
}

impl Sets {
    fn get(&self, needs: Needs) -> Set {
        self.all[usize::from(needs)]
    }

    fn name(&mut self, set: Set) -> Needs {
        *self.indexes.entry(set).or_insert_with(|| {
            self.all.push(set);
            (self.all.len() - 1) as Needs
        })
    }

    fn unite(&mut self, a: Needs, b: Needs) -> Needs {
        if a == b || a.min(b) == 0 { a.max(b) } else { self.name(self.get(a) | self.get(b)) }
    }
}

impl Tracer<'_> {
    fn operands(&self, id: Id) -> Vec<Id> {
        match self.graph.node(id) {
            // The events before a reading of the gas are its operands too, but are always needed.
            Node::Constant(_) | Node::Input(_) | Node::GasLeft { .. } => Vec::new(),
            Node::Apply(_, operands) | Node::Masked(_, operands) => operands.to_vec(),
            Node::Modular(_, operands) | Node::Select(operands) => operands.to_vec(),
            Node::Digest(_, input) => input.words.clone(),
            &(Node::Read(index) | Node::CodeHash(index) | Node::Nonce(index)) => {
                let place = &self.places[index];
                [place.address].into_iter().chain(place.slot).collect()
            }
        }
    }

    fn event_operands(&self, events: Range<usize>) -> Vec<Id> {
        let mut operands = Vec::new();
        self.events[events].iter().for_each(|event| _ = event.map(|id| operands.push(id)));
        operands
    }

    /// The places whose words may have changed, with the sender and the coinbase, by key.
    fn written(&self) -> Vec<(usize, Id)> {
        let resolve = |id| self.graph.resolve(id);
        let mut written: Vec<_> = (self.places.iter().enumerate())
            .filter(|&(index, place)| {
                resolve(place.current) != resolve(place.original)
                    || [self.sender, self.coinbase].contains(&index)
            })
            .map(|(index, place)| (index, resolve(place.current)))
            .collect();
        written.sort_by_key(|&(index, _)| self.places[index].key);
        written
    }

    /// The words from which the call's result is made.
    fn results(&self) -> Vec<Id> {
        let mut roots = self.event_operands(0..self.events.len());
        // Even a read whose value is not used decides, by its key, what is warm.
        roots.extend(self.places.iter().map(|place| place.original));
        roots.extend(self.written().iter().map(|&(_, word)| word));
        for log in &self.logs {
            roots.extend([log.address].iter().chain(&log.topics).chain(&log.data.words));
        }
        roots
    }

    /// The operands of each guard.
    fn guarded(&self) -> impl Iterator<Item = [Id; 2]> {
        self.graph.decisions.iter().filter_map(|decision| match *decision {
            Decision::Guard(_, operands, _) => Some(operands),
            Decision::Place(_) => None,
        })
    }

    /// In the order in which they were made, so each comes after its operands.
    fn needed(&self) -> Traced<Vec<Id>> {
        let mut roots = self.results();
        roots.extend(self.guarded().flatten());
        let (mut is_needed, mut work) = (vec![false; self.graph.len()], 0);
        while let Some(id) = roots.pop() {
            if !std::mem::replace(&mut is_needed[id as usize], true) {
                roots.extend(self.operands(id));
            }
            work += 1;
            if work > OPERANDS_MAX {
                return Err(TOO_LARGE);
            }
        }
        let needed: Vec<_> = (0..).zip(is_needed).filter_map(|(id, is)| is.then_some(id)).collect();
        let size = needed.len() + self.logs.len() + self.events.len() + self.graph.decisions.len();
        if size > OPERATIONS_MAX { Err(TOO_LARGE) } else { Ok(needed) }
    }

    pub(super) fn compile(&self, program: ProgramId) -> Traced<Path> {
        let success = self.success.ok_or(DIVERGED)?;
        let plans = vec![Plan::default(); self.graph.len()];
        let mut sets = Sets { all: Vec::new(), indexes: HashMap::default() };
        sets.name(Set::default());
        let mut compiler = Compiler { tracer: self, needed: self.needed()?, plans, sets };
        compiler.plan();
        let mut path = compiler.path(program, success);
        path.weigh();
        // That also bounds the sets, so that their indexes have not wrapped around.
        if path.bytes + path.codes.iter().map(|(_, code)| code_bytes(code)).sum::<usize>()
            > PATH_BYTES_MAX
        {
            return Err(TOO_LARGE);
        }
        path.bytes += path.slice_bytes();
        Ok(path)
    }
}

impl Compiler<'_, '_> {
    fn plan_of(&self, id: Id) -> &Plan {
        &self.plans[id as usize]
    }

    fn register(&self, id: Id) -> Register {
        self.plan_of(id).register
    }

    fn text(&self, blob: &Blob) -> Text {
        let words = blob.words.iter().map(|&id| self.register(id)).collect();
        Text { words, bytes: blob.bytes as u16 }
    }

    /// When all of these are there as well, and what they need as well.
    fn after(&mut self, ids: &[Id], earlier: (Moment, Needs)) -> (Moment, Needs) {
        let plans = ids.iter().map(|&id| &self.plans[id as usize]);
        plans
            .fold(earlier, |(at, all), plan| (plan.ready.max(at), self.sets.unite(all, plan.needs)))
    }

    fn plan(&mut self) {
        let (tracer, graph) = (self.tracer, &self.tracer.graph);
        // The events before the last reading of the gas, and when their operands are there.
        let (mut passed, mut metered) = (0, Default::default());
        for id in self.needed.clone() {
            let (start @ (level, round), operand_needs) = match *graph.node(id) {
                Node::GasLeft { events, .. } => {
                    metered = self.after(&tracer.event_operands(passed..events), metered);
                    passed = events;
                    metered
                }
                Node::Input(Input::Timestamp | Input::Number) => (UNSETTLED, 0),
                _ => self.after(&tracer.operands(id), Default::default()),
            };
            let mut needs = operand_needs;
            let ready = match *graph.node(id) {
                Node::Read(index) | Node::CodeHash(index) | Node::Nonce(index) => {
                    let mut set = self.sets.get(needs);
                    set.put(index);
                    needs = self.sets.name(set);
                    (level + 1, 0)
                }
                Node::Digest(..) => (level, round + 1),
                _ => start,
            };
            self.plans[id as usize] = Plan { start, operand_needs, ready, needs, register: 0 };
        }
        // The sort is stable, so within a section operands still come first.
        self.needed.sort_by_key(|&id| {
            let kind = match graph.node(id) {
                Node::Constant(_) => 0,
                Node::Read(_) | Node::CodeHash(_) | Node::Nonce(_) | Node::Digest(..) => 1,
                _ => 2,
            };
            (kind, self.plans[id as usize].start)
        });
        for (register, &id) in (0..).zip(&self.needed) {
            self.plans[id as usize].register = register;
        }
    }

    /// The settled words that anything uses which is not settled.
    fn carried(&self) -> Vec<Register> {
        let Tracer { graph, .. } = self.tracer;
        let is_settled = |&id: &Id| self.plan_of(id).ready < UNSETTLED;
        let mut used = self.tracer.results();
        for id in self.needed.iter().filter(|id| !is_settled(id)) {
            used.extend(self.tracer.operands(*id));
        }
        used.extend(self.tracer.guarded().filter(|ids| !ids.iter().all(is_settled)).flatten());
        used.retain(|id| is_settled(id) && !matches!(graph.node(*id), Node::Constant(_)));
        let registers: BTreeSet<_> = used.into_iter().map(|id| self.register(id)).collect();
        registers.into_iter().collect()
    }

    fn operation(&self, id: Id) -> Option<Operation> {
        let register = |id| self.register(id);
        Some(match *self.tracer.graph.node(id) {
            Node::Input(input) => Operation::Input(input),
            Node::Apply(ADD, operands) => Operation::Add(operands.map(register)),
            Node::Apply(SUB, operands) => Operation::Subtract(operands.map(register)),
            Node::Apply(OR, operands) => Operation::Or(operands.map(register)),
            Node::Apply(AND, operands) | Node::Masked(0, operands) => {
                Operation::And(operands.map(register))
            }
            Node::Apply(opcode, operands) => Operation::Apply(opcode, operands.map(register)),
            Node::Masked(shift, operands) => Operation::Masked(shift, operands.map(register)),
            Node::Modular(opcode, operands) => Operation::Modular(opcode, operands.map(register)),
            Node::Select(operands) => Operation::Select(operands.map(register)),
            Node::GasLeft { events, fixed } => Operation::GasLeft { events: events as u16, fixed },
            _ => return None,
        })
    }

    fn reads(&self) -> Vec<Read> {
        let places = &self.tracer.places;
        let keys = places.iter().map(|place| self.plan_of(place.original).operand_needs);
        let picking = keys.fold(Set::default(), |all, needs| all | self.sets.get(needs));
        let reads = places.iter().enumerate().map(|(index, place)| Read {
            address: self.register(place.address),
            slot: place.slot.map(|slot| self.register(slot)),
            needs: self.plan_of(place.original).operand_needs,
            target: Target {
                is_slot: place.slot.is_some(),
                word: self.register(place.original),
                code_hash: None,
                nonce: None,
            },
            first: place.first as u16,
            position: 0,
            picks_keys: picking.has(index),
            is_nonce: false,
            restless: AtomicU8::new(0),
        });
        let mut reads: Vec<_> = reads.collect();
        for &id in &self.needed {
            match *self.tracer.graph.node(id) {
                Node::CodeHash(index) => reads[index].target.code_hash = Some(self.register(id)),
                Node::Nonce(index) => reads[index].target.nonce = Some(self.register(id)),
                Node::Digest(digest, _) if digest.checks_signature() => {
                    let signed = self.sets.get(self.plan_of(id).operand_needs);
                    for (index, _) in self.tracer.written() {
                        reads[index].is_nonce |= signed.has(index) && reads[index].slot.is_some();
                    }
                }
                _ => {}
            }
        }
        reads
    }

    /// Gives the reads their positions. Returns the guards, in order, and the trail.
    fn decisions(&mut self, reads: &mut [Read]) -> (Vec<(Moment, Guard)>, Vec<u64>) {
        let (graph, mut guards, mut trail) = (&self.tracer.graph, Vec::new(), vec![0]);
        for (position, decision) in (0..).zip(&graph.decisions) {
            let outcome = match *decision {
                Decision::Place(index) => {
                    reads[index].position = position;
                    U256::from(reads[index].first)
                }
                Decision::Guard(test, ids, expected) => {
                    let ((at, needs), operands) =
                        (self.after(&ids, Default::default()), ids.map(|id| self.register(id)));
                    guards.push((at, Guard { test, operands, expected, position, needs }));
                    if test == Test::Fixed { graph.value(ids[0]) } else { U256::from(expected) }
                }
            };
            trail.push(extend_trail(trail[usize::from(position)], &outcome));
        }
        guards.sort_by_key(|(at, _)| *at);
        trail.shrink_to_fit();
        (guards, trail)
    }

    fn path(mut self, ProgramId { shape, code_hash }: ProgramId, success: bool) -> Path {
        let Tracer { graph, places, .. } = self.tracer;
        let (mut constants, mut operations, mut digests) = (Vec::new(), Vec::new(), Vec::new());
        for &id in &self.needed {
            let &Plan { start, needs, register: output, .. } = self.plan_of(id);
            match *graph.node(id) {
                Node::Constant(value) => constants.push(value),
                Node::Digest(digest, ref input) => {
                    digests.push((
                        start,
                        Digesting { digest, input: self.text(input), output, needs },
                    ));
                }
                _ => operations.extend(self.operation(id).map(|operation| (start, operation))),
            }
        }
        constants.shrink_to_fit();
        let mut reads = self.reads();
        let (guards, trail) = self.decisions(&mut reads);

        // A level's reads wait for its last section, so that they are all wanted together.
        let ready = self.needed.iter().map(|&id| self.plan_of(id).ready);
        let moments: BTreeSet<_> = ready.chain([UNSETTLED]).collect();
        let last_of =
            |(level, _): Moment| *moments.range(..(level + 1, 0)).last().expect("it has one");
        let starts = places.iter().map(|place| last_of(self.plan_of(place.original).start));
        let mut read_order: Vec<_> = starts.zip(0..).collect();
        read_order.sort_unstable();
        let sections = moments.iter().map(|&at| Section {
            operations: span(&operations, at),
            guards: span(&guards, at),
            digests: span(&digests, at),
            reads: span(&read_order, at),
            work: 0,
        });

        let written = |&(read, word): &(usize, Id)| Written {
            read: read as u16,
            is_slot: places[read].slot.is_some(),
            word: self.register(word),
            needs: self.plan_of(word).needs,
        };
        let logs = self.tracer.logs.iter().map(|log| Log {
            address: self.register(log.address),
            topics: log.topics.iter().map(|&topic| self.register(topic)).collect(),
            data: self.text(&log.data),
        });
        Path {
            serial: SERIALS.fetch_add(1, Relaxed),
            shape,
            code_hash,
            sections: sections.collect(),
            settled: moments.range(..UNSETTLED).count(),
            carried: self.carried(),
            constants,
            text_words: digests.iter().map(|(_, it)| it.input.words.len()).sum::<usize>()
                + self.tracer.logs.iter().map(|it| it.data.words.len()).sum::<usize>(),
            first_result: self.needed.len() - operations.len(),
            operations: timeless(operations),
            guards: timeless(guards),
            digests: timeless(digests),
            shares_keys: (0..).zip(&reads).any(|(at, read)| read.first != at),
            reads,
            read_order: timeless(read_order),
            ending: Ending {
                sender: self.tracer.sender as u16,
                coinbase: self.tracer.coinbase as u16,
                writes: self.tracer.written().iter().map(written).collect(),
                logs: logs.collect(),
                events: self
                    .tracer
                    .events
                    .iter()
                    .map(|it| it.map(|id| self.register(id)))
                    .collect(),
                last_gas: self.tracer.fixed,
                success,
            },
            needs: self.sets.all[..].into(),
            work: 0,
            steps: self.tracer.steps,
            walked: self.tracer.walked,
            bytes: 0,
            work_at_turn: 0,
            output_bytes: 0,
            trail,
            habits: self.tracer.habits.clone(),
            joinable: self.tracer.joinable.clone(),
            news: self.tracer.news.iter().copied().collect(),
            codes: self.tracer.codes.clone(),
            hits: AtomicU32::new(0),
            agreed: AtomicU32::new(0),
            cuts: Box::default(),
        }
    }
}

/// The part of a sorted list that belongs to a moment.
fn span<T>(list: &[(Moment, T)], moment: Moment) -> Range<usize> {
    list.partition_point(|(at, _)| *at < moment)..list.partition_point(|(at, _)| *at <= moment)
}

fn timeless<T>(list: Vec<(Moment, T)>) -> Vec<T> {
    let mut items: Vec<_> = list.into_iter().map(|(_, item)| item).collect();
    items.shrink_to_fit();
    items
}
