//! Cuts a slice from a path: finds which words move, and numbers those and the still ones that they use.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use super::{Cause, Load, Pick, Pin, Slice, Stage};
use crate::program::call::Input;
use crate::program::gas::{Charge, Event};
use crate::program::limits::work_max;
use crate::program::path::{
    Digesting, Ending, Guard, Log, Operation, Path, Read, Register, Written,
};
use crate::program::set::Set;

/// What a slice allows beyond the tightest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Slack {
    pub causes: BTreeSet<Cause>,
    /// Reads that workers leave out, since their keys keep moving.
    pub unread: Set,
}

/// A slice, and how a worker fills a kit for it.
#[derive(Debug)]
pub struct Cut {
    /// Among its path's.
    pub number: u32,
    pub slack: Slack,
    /// `None` if it is too large.
    pub slice: Option<Arc<Slice>>,
    /// The path's register for each of a kit's words.
    pub sources: Vec<Register>,
    /// The charges that a worker prices, each with the slice's event that it comes before.
    pub tolls: Vec<(Charge<Register>, u16)>,
    pub picked: Set,
}

/// How a word can differ from the worker's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Motion {
    #[default]
    Still,
    /// It is pinned if it goes into a key or a digest.
    Moving,
    /// It follows from a pin that kept failing, or the worker did not know it. So it is never pinned.
    Wild,
}

#[derive(Clone, Copy, Default)]
struct Word {
    /// As what uses it sees it. So a pinned word is still.
    motion: Motion,
    /// It goes into a key or a digest.
    feeds: bool,
    /// The slice works it out, in this register.
    is_computed: bool,
    register: Register,
    /// Its place among the slice's constants, the kit's words or the logged ones, once it is used.
    place: Option<Register>,
}

struct Cutter<'a> {
    path: &'a Path,
    slack: &'a Slack,
    words: Vec<Word>,
    written: Set,
    picked: Set,
    /// The path's registers that have places.
    constants: Vec<Register>,
    sources: Vec<Register>,
    logged: Vec<Register>,
    tolls: Vec<(Charge<Register>, u16)>,
}

impl Cut {
    pub fn new(path: &Path, slack: Slack, number: u32) -> Self {
        let mut cutter = Cutter::new(path, &slack);
        cutter.follow();
        let (slice, work_max) = (cutter.slice(), work_max(path.shape.data_bytes));
        let slice = slice.and_then(|slice| {
            let slice = Slice { spare_work: work_max.checked_sub(slice.work())?, ..slice };
            let is_sound = slice.check(work_max);
            debug_assert!(is_sound, "{slice:?}");
            is_sound.then(|| Arc::new(slice))
        });
        let Cutter { sources, tolls, picked, .. } = cutter;
        Self { number, slack, slice, sources, tolls, picked }
    }
}

fn key_of(read: &Read) -> impl Iterator<Item = Register> + use<> {
    [read.address].into_iter().chain(read.slot)
}

impl<'a> Cutter<'a> {
    fn new(path: &'a Path, slack: &'a Slack) -> Self {
        let mut words = vec![Word::default(); path.first_result + path.operations.len()];
        let hashed = path.digests.iter().flat_map(|step| step.input.words.iter().copied());
        for register in path.reads.iter().flat_map(key_of).chain(hashed) {
            words[usize::from(register)].feeds = true;
        }
        let mut written = Set::default();
        path.ending.writes.iter().for_each(|it| written.put(it.read.into()));
        let (picked, constants, sources, logged, tolls) = Default::default();
        Self { path, slack, words, written, picked, constants, sources, logged, tolls }
    }

    fn word(&self, register: Register) -> Word {
        self.words[usize::from(register)]
    }

    fn motion(&self, registers: impl IntoIterator<Item = Register>) -> Motion {
        registers.into_iter().map(|it| self.word(it).motion).max().unwrap_or_default()
    }

    fn event_motion(&self, event: &Event<Register>) -> Motion {
        let mut motion = Motion::Still;
        event.map(|register| motion = motion.max(self.word(register).motion));
        motion
    }

    fn define(&mut self, register: Register, motion: Motion) {
        let word = &mut self.words[usize::from(register)];
        word.is_computed = motion != Motion::Still;
        word.motion = match motion {
            Motion::Moving if self.slack.causes.contains(&Cause::Pin(register)) => Motion::Wild,
            Motion::Moving if word.feeds => Motion::Still,
            other => other,
        };
    }

    /// Gives each word its motion, in the order of a pass.
    fn follow(&mut self) {
        let path = self.path;
        // The events before the last reading of the gas.
        let (mut passed, mut metered) = (0, Motion::Still);
        for section in &path.sections {
            for at in section.operations.clone() {
                let motion = match path.operations[at] {
                    Operation::Input(Input::Timestamp | Input::Number) => Motion::Moving,
                    Operation::GasLeft { events, .. } => {
                        let since = path.ending.events[passed..events.into()].iter();
                        metered = since.map(|it| self.event_motion(it)).fold(metered, Ord::max);
                        passed = events.into();
                        metered
                    }
                    operation => self.motion(operation.operands().iter().copied()),
                };
                self.define((path.first_result + at) as Register, motion);
            }
            for step in &path.digests[section.digests.clone()] {
                self.define(step.output, self.motion(step.input.words.iter().copied()));
            }
            for &number in &path.read_order[section.reads.clone()] {
                let (at, read) = (usize::from(number), &path.reads[usize::from(number)]);
                let motion =
                    if self.slack.unread.has(at) || self.motion(key_of(read)) != Motion::Still {
                        self.picked.put(at);
                        Motion::Wild
                    } else if self.written.has(at)
                        || self.slack.causes.contains(&Cause::Changed(number))
                    {
                        Motion::Moving
                    } else {
                        Motion::Still
                    };
                read.target.registers().for_each(|register| self.define(register, motion));
            }
        }
    }

    /// The word's place in one of the lists, to which it is added if it is new.
    fn place(&mut self, register: Register) -> usize {
        let word = &mut self.words[usize::from(register)];
        let list = match word.motion {
            Motion::Still if usize::from(register) < self.path.constants.len() => {
                &mut self.constants
            }
            Motion::Still => &mut self.sources,
            Motion::Moving | Motion::Wild => &mut self.logged,
        };
        usize::from(*word.place.get_or_insert_with(|| {
            list.push(register);
            (list.len() - 1) as Register
        }))
    }

    /// The word as logs number it.
    fn shown(&mut self, register: Register) -> Register {
        let place = self.place(register);
        (match self.word(register).motion {
            Motion::Still if usize::from(register) < self.path.constants.len() => place,
            Motion::Still => self.constants.len() + place,
            Motion::Moving | Motion::Wild => self.constants.len() + self.sources.len() + place,
        }) as Register
    }

    /// The slice's register for whatever uses the word.
    fn operand(&mut self, register: Register) -> Register {
        let word = self.word(register);
        if word.motion == Motion::Still { self.shown(register) } else { word.register }
    }

    /// Numbers depend on how long the lists are. So all is built once to fill those, and then again.
    fn slice(&mut self) -> Option<Slice> {
        self.body()?;
        let inputs = self.sources.len();
        self.logs();
        let mut next = self.constants.len() + inputs;
        let mut first_result = next;
        for (at, word) in self.words.iter_mut().enumerate().filter(|(_, it)| it.is_computed) {
            word.register = Register::try_from(next).ok()?;
            next += 1;
            first_result += usize::from(at < self.path.first_result);
        }
        (next < Register::MAX.into()).then_some(())?;
        let mut slice = self.body()?;
        slice.ending.logs = self.logs();
        let constants = self.constants.iter().map(|&at| self.path.constants[usize::from(at)]);
        Some(Slice {
            constants: constants.collect(),
            kit_words: self.sources.len(),
            inputs,
            first_result,
            logged: self.logged.iter().map(|&at| self.word(at).register).collect(),
            ..slice
        })
    }

    fn logs(&mut self) -> Vec<Log> {
        let logs = self.path.ending.logs.iter().map(|log| Log {
            address: self.shown(log.address),
            topics: log.topics.iter().map(|&topic| self.shown(topic)).collect(),
            data: log.data.map(|word| self.shown(word)),
        });
        logs.collect()
    }

    fn load(&self, read: u16) -> Load {
        let target = self.path.reads[usize::from(read)].target.map(|it| self.word(it).register);
        Load { read, target, is_written: self.written.has(read.into()) }
    }

    fn pin(&mut self, source: Register) -> Option<Pin> {
        let Word { is_computed, motion, register, .. } = self.word(source);
        (is_computed && motion == Motion::Still)
            .then(|| Pin { words: [register, self.operand(source)], source })
    }

    fn body(&mut self) -> Option<Slice> {
        let path = self.path;
        let mut slice = Slice {
            firsts: path.reads.iter().map(|read| read.first).collect(),
            shares_keys: path.shares_keys,
            needs: path.needs.clone(),
            ..Slice::default()
        };
        let readings = self.ending(&mut slice.ending)?;
        let mut stage = Stage::default();
        for (number, section) in path.sections.iter().enumerate() {
            for at in section.operations.clone() {
                let register = (path.first_result + at) as Register;
                if self.word(register).is_computed {
                    slice.operations.push(match path.operations[at] {
                        Operation::GasLeft { events, fixed } => {
                            Operation::GasLeft { events: readings[usize::from(events)], fixed }
                        }
                        operation => operation.map(|it| self.operand(it)),
                    });
                    slice.pins.extend(self.pin(register));
                }
            }
            for guard in &path.guards[section.guards.clone()] {
                if self.motion(guard.operands) != Motion::Still {
                    let operands = guard.operands.map(|it| self.operand(it));
                    slice.guards.push(Guard { operands, ..*guard });
                }
            }
            for step in &path.digests[section.digests.clone()] {
                if self.word(step.output).is_computed {
                    let input = step.input.map(|it| self.operand(it));
                    slice.digests.push(Digesting {
                        input,
                        output: self.operand(step.output),
                        ..*step
                    });
                }
            }
            for &read in &path.read_order[section.reads.clone()] {
                self.read(read, &mut slice);
            }
            // A stage ends only where something waits for it.
            let waits =
                slice.digests.len() > stage.digests.end || slice.picks.len() > stage.picks.end;
            if waits || number + 1 == path.sections.len() {
                stage = Stage {
                    operations: stage.operations.end..slice.operations.len(),
                    pins: stage.pins.end..slice.pins.len(),
                    guards: stage.guards.end..slice.guards.len(),
                    digests: stage.digests.end..slice.digests.len(),
                    picks: stage.picks.end..slice.picks.len(),
                };
                slice.stages.push(stage.clone());
            }
        }
        Some(slice)
    }

    fn read(&mut self, at: u16, slice: &mut Slice) {
        let Read { address, slot, needs, target, first, picks_keys, .. } =
            self.path.reads[usize::from(at)];
        if self.picked.has(at.into()) {
            let (address, slot) = (self.operand(address), slot.map(|it| self.operand(it)));
            slice.picks.push(Pick { load: self.load(at), address, slot, needs, picks_keys });
        } else if self.word(target.word).is_computed {
            slice.live.push(self.load(at));
            slice.pins.extend(target.registers().filter_map(|it| self.pin(it)));
        } else if first == at {
            slice.watched.push(at);
        }
    }

    /// Fills in all but the logs. Returns how many of the slice's events stand for each number of the
    /// path's. Nothing is owed where the slice reads the gas, or at its end.
    fn ending(&mut self, ending: &mut Ending) -> Option<Vec<u16>> {
        let path = self.path;
        let Ending { ref events, last_gas, sender, coinbase, ref writes, success, .. } =
            path.ending;
        let mut is_read = vec![false; events.len() + 1];
        is_read[events.len()] = true;
        for (operation, word) in path.operations.iter().zip(&self.words[path.first_result..]) {
            if let Operation::GasLeft { events, .. } = *operation {
                is_read[usize::from(events)] |= word.is_computed;
            }
        }
        self.tolls.clear();
        let (mut kept, mut readings, mut owed) = (Vec::new(), vec![0], 0u32);
        for (event, is_read) in events.iter().zip(&is_read[1..]) {
            owed = owed.checked_add(event.fixed)?;
            if event.charge.is_toll() && self.event_motion(event) == Motion::Still {
                self.tolls.push((event.charge, kept.len() as u16));
                if *is_read {
                    kept.push(Event { fixed: take(&mut owed), charge: Charge::Nothing });
                }
            } else {
                kept.push(Event { fixed: take(&mut owed), ..event.map(|it| self.operand(it)) });
            }
            readings.push(kept.len() as u16);
        }
        let writes =
            writes.iter().map(|it| Written { word: self.operand(it.word), ..*it }).collect();
        *ending =
            Ending { events: kept, last_gas, sender, coinbase, writes, logs: Vec::new(), success };
        Some(readings)
    }
}
