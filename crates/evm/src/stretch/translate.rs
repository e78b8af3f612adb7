//! Makes a stretch, by running the code on a stack of names.

use std::mem::take;

use alloy_primitives::U256;
use alloy_primitives::map::HashMap;
use revm::bytecode::Bytecode;
use revm::bytecode::opcode::*;
use revm::interpreter::{GasTable, STACK_LIMIT};

use super::{Code, Exit, Kind, Next, Operation, Place, Put, Stretch, Stretches, VALUES_MAX};
use crate::planted;
use crate::program::word;
use crate::steering::is_doomed;

/// A stretch ends at the next `JUMPDEST` once it has come this far, and anywhere at twice as far.
const INSTRUCTIONS: usize = 400;
/// Branches that it passes, of which both ways may be in use. What lies behind them may never run.
const FORKS_MAX: usize = 6;
/// The most values that one instruction names: `SWAP16` takes 17 from the stack.
const VALUES_EACH_MAX: usize = 20;
/// The most that revm's instructions take from the stack, of those that a stretch may have.
const GIVEN_MAX: usize = 6;
/// Steps of looking for a revert that take as long as translating an instruction, and how many end a
/// stretch as [`INSTRUCTIONS`] do.
const LOOKS_EACH: u64 = 8;
const LOOKS: u64 = 6000;

/// An index into [`Draft::values`].
type Name = Place;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Value {
    Constant(U256),
    /// A function of these two values alone.
    Pure(Kind, u8, Name, Name),
    Other,
}

/// Until [`Draft::finish`], its operations and exits have names for places.
struct Draft<'a> {
    all: &'a mut Stretches,
    code: Code,
    bytecode: &'a Bytecode,
    values: Vec<Value>,
    names: HashMap<Value, Name>,
    /// The words that were on the stack at the start, from the top down, as far as it has reached.
    taken: Vec<Name>,
    /// What now stands in their place.
    stack: Vec<Name>,
    growth_max: usize,
    gas: u16,
    operations: Vec<Operation>,
    exits: Vec<(Exit, Vec<Put>)>,
    /// The last `JUMPDEST` before each fork. A jump back to one is a loop.
    forks: Vec<usize>,
    looks: u64,
}

/// Adds the stretch that begins at `start`. Returns the work that this took, in instructions.
#[cold]
pub(super) fn translate(
    all: &mut Stretches,
    code: Code,
    start: u32,
    bytecode: &Bytecode,
    prices: &GasTable,
) -> usize {
    let (values, names, taken, stack, growth_max, gas, operations, exits, forks, looks) =
        Default::default();
    let mut draft = Draft {
        all,
        code,
        bytecode,
        values,
        names,
        taken,
        stack,
        growth_max,
        gas,
        operations,
        exits,
        forks,
        looks,
    };
    let (mut at, mut head, mut count) = (start as usize, start as usize, 0);
    let next = loop {
        let opcode = bytecode.original_byte_slice().get(at).copied().unwrap_or(STOP);
        let length = (count / INSTRUCTIONS).max((draft.looks / LOOKS) as usize);
        let is_long = length > 0 || draft.forks.len() >= FORKS_MAX;
        if opcode == JUMPDEST && (is_long || draft.forks.contains(&at))
            || length > 1
            || draft.values.len() + VALUES_EACH_MAX > VALUES_MAX
        {
            break Next::At(at as u32);
        } else if opcode == JUMPDEST {
            head = at;
        }
        count += 1;
        match draft.instruction(opcode, at, head, prices[usize::from(opcode)]) {
            Ok(next) => at = next,
            Err(next) => break next,
        }
        draft.growth_max =
            draft.growth_max.max(draft.stack.len().saturating_sub(draft.taken.len()));
    };
    draft.exit(Kind::Exit, [0; 2], next, false);
    let work = count + draft.exits.iter().map(|(_, puts)| puts.len()).sum::<usize>() / 4;
    let looks = (draft.looks / LOOKS_EACH) as usize;
    draft.finish(start);
    work + looks + 1
}

impl Draft<'_> {
    /// Returns the place of the next instruction, or else where the stretch ends.
    fn instruction(
        &mut self,
        opcode: u8,
        at: usize,
        head: usize,
        price: u16,
    ) -> Result<usize, Next> {
        let unpaid = self.gas;
        self.gas += price;
        let mut is_known = true;
        match opcode {
            JUMPDEST => {}
            POP => _ = self.pop(),
            PC => self.push_constant(U256::from(at)),
            PUSH0..=PUSH32 => {
                let end = at + 1 + usize::from(opcode - PUSH0);
                if let Some(bytes) = self.bytecode.original_byte_slice().get(at + 1..end) {
                    self.push_constant(U256::from_be_slice(bytes));
                    return Ok(end);
                }
                is_known = false;
            }
            DUP1..=DUP16 => {
                let index = self.reach(usize::from(opcode - DUP1) + 1);
                self.stack.push(self.stack[index]);
            }
            SWAP1..=SWAP16 => {
                let (index, top) = (self.reach(usize::from(opcode - SWAP1) + 2), self.stack.len());
                self.stack.swap(index, top - 1);
            }
            JUMP | JUMPI => {
                let top = self.reach(1);
                match self.known(self.stack[top]).map(|target| target.saturating_to()) {
                    Some(target) if self.is_jumpdest(target) => {
                        self.pop();
                        return Ok(if opcode == JUMP {
                            target
                        } else {
                            self.fork(at, target, head)
                        });
                    }
                    None if opcode == JUMP => return Err(Next::Computed(self.pop())),
                    _ => is_known = false,
                }
            }
            ISZERO | NOT => {
                let (opcode, other) =
                    if opcode == NOT { (XOR, U256::MAX) } else { (EQ, U256::ZERO) };
                let (a, b) = (self.pop(), self.name(Value::Constant(other)));
                self.push_pure(opcode, a, b);
            }
            ADD..=SMOD | SIGNEXTEND | LT..=EQ | AND..=XOR | BYTE..=SAR => {
                let (a, b) = (self.pop(), self.pop());
                match opcode {
                    GT => self.push_pure(LT, b, a),
                    SGT => self.push_pure(SLT, b, a),
                    _ => self.push_pure(opcode, a, b),
                }
            }
            MLOAD | CALLDATALOAD => {
                let (kind, a) =
                    (if opcode == MLOAD { Kind::Load } else { Kind::Input }, self.pop());
                let out = self.result(kind, a);
                self.stack.push(out);
            }
            MSTORE => {
                let (a, b) = (self.pop(), self.pop());
                self.emit(Kind::Store, 0, [a, b], 0);
            }
            // None of these looks at its place in the code, or ends the frame but by a halt.
            ADDMOD..=EXP
            | CLZ
            | KECCAK256
            | ADDRESS..=CALLVALUE
            | CALLDATASIZE..=BLOBBASEFEE
            | MSTORE8..=SSTORE
            | MSIZE
            | GAS
            | TLOAD..=MCOPY
            | LOG0..=LOG4 => self.perform(opcode),
            _ => is_known = false,
        }
        if !is_known {
            self.gas = unpaid;
            return Err(Next::Revm(at as u32));
        }
        Ok(at + 1)
    }

    fn is_jumpdest(&self, at: usize) -> bool {
        planted::has("stretch-jumps-anywhere") && at < self.bytecode.len()
            || self.bytecode.legacy_jump_table().is_some_and(|table| table.is_valid(at))
    }

    /// The `JUMPI` at `at`, whose condition is on top. Returns the way that the stretch goes.
    fn fork(&mut self, at: usize, target: usize, head: usize) -> usize {
        let condition = self.pop();
        if let Some(condition) = self.known(condition) {
            return if condition.is_zero() { at + 1 } else { target };
        }
        let is_target_doomed = self.is_doomed(target);
        let follows_jump = !is_target_doomed && self.is_doomed(at + 1);
        if !is_target_doomed && !follows_jump {
            self.forks.push(head);
        }
        let (way, other) = if follows_jump { (target, at + 1) } else { (at + 1, target) };
        let (kind, operands) = self.test(condition, !follows_jump);
        self.exit(kind, operands, Next::At(other as u32), is_target_doomed || follows_jump);
        way
    }

    /// An exit that is taken if `condition` is not zero, or else if it is.
    fn test(&mut self, condition: Name, if_set: bool) -> (Kind, [Name; 2]) {
        let zero = self.name(Value::Constant(U256::ZERO));
        let equal = |holds| if holds { Kind::ExitIfEqual } else { Kind::ExitUnlessEqual };
        match self.values[usize::from(condition)] {
            Value::Pure(Kind::Equal, _, a, b) if b == zero => self.test(a, !if_set),
            Value::Pure(Kind::Equal, _, a, b) => (equal(if_set), [a, b]),
            Value::Pure(Kind::Sub, _, a, b) => (equal(!if_set), [a, b]),
            Value::Pure(Kind::Less, _, a, b) if if_set => (Kind::ExitIfLess, [a, b]),
            Value::Pure(Kind::Less, _, a, b) if planted::has("stretch-turns-a-test") => {
                (Kind::ExitIfLess, [b, a])
            }
            Value::Pure(Kind::Less, _, a, b) => (Kind::ExitUnlessLess, [a, b]),
            _ => (equal(!if_set), [condition, zero]),
        }
    }

    /// This only picks the way that the stretch follows, and no result depends on it.
    fn is_doomed(&mut self, at: usize) -> bool {
        *self.all.doomed.entry((self.code, at as u32)).or_insert_with(|| {
            let mut looks = 0;
            let is_doomed = is_doomed(self.bytecode.original_byte_slice(), at, &mut looks);
            self.looks += looks;
            is_doomed
        })
    }

    fn perform(&mut self, opcode: u8) {
        let info = OpCode::new(opcode).expect("it is one of a list").info();
        let first = self.reach(info.inputs().into());
        for name in self.stack.split_off(first) {
            self.emit(Kind::Give, 0, [name, 0], 0);
        }
        let is_late = opcode == GAS && planted::has("stretch-charges-late");
        let gas = if is_late { 0 } else { take(&mut self.gas) };
        self.emit(Kind::Perform, opcode, [gas, 0], 0);
        if info.outputs() > 0 {
            let out = self.result(Kind::Receive, 0);
            self.stack.push(out);
        }
    }

    fn exit(&mut self, kind: Kind, operands: [Name; 2], next: Next, is_doomed: bool) {
        let taken = self.taken.len() as i16;
        let is_changed = |(height, name): &Put| {
            *height >= 0 || self.taken[usize::from(height.unsigned_abs()) - 1] != *name
        };
        let puts = (-taken..).zip(self.stack.iter().copied()).filter(is_changed).collect();
        let growth = self.stack.len() as i16 - taken;
        self.emit(kind, 0, operands, self.exits.len() as Place);
        self.exits.push((Exit { next, gas: self.gas, growth, puts: 0..0, is_doomed }, puts));
    }

    /// The index of the word at `depth` from the top, once the stack is that deep.
    fn reach(&mut self, depth: usize) -> usize {
        while self.stack.len() < depth {
            let name = self.result(Kind::Take, self.taken.len() as Place);
            self.taken.push(name);
            self.stack.insert(0, name);
        }
        self.stack.len() - depth
    }

    fn pop(&mut self) -> Name {
        let top = self.reach(1);
        self.stack.remove(top)
    }

    fn known(&self, name: Name) -> Option<U256> {
        match self.values[usize::from(name)] {
            Value::Constant(word) => Some(word),
            _ => None,
        }
    }

    fn push_constant(&mut self, word: U256) {
        let name = self.name(Value::Constant(word));
        self.stack.push(name);
    }

    /// `a` was on top.
    fn push_pure(&mut self, opcode: u8, a: Name, b: Name) {
        let kind = match (opcode, self.known(a), self.known(b)) {
            (_, Some(a), Some(b)) => {
                return self.push_constant(word::whole(word::apply(opcode, &a, &b)));
            }
            (ADD | SUB, _, Some(U256::ZERO)) => return self.stack.push(a),
            (ADD, Some(U256::ZERO), _) => return self.stack.push(b),
            (SUB, Some(U256::ZERO), _) if planted::has("stretch-folds-wrongly") => {
                return self.stack.push(b);
            }
            (ADD, ..) => Kind::Add,
            (SUB, ..) => Kind::Sub,
            (MUL, ..) => Kind::Mul,
            (AND, ..) => Kind::And,
            (OR, ..) => Kind::Or,
            (LT, ..) => Kind::Less,
            (EQ, ..) => Kind::Equal,
            (SHL, ..) => Kind::ShiftUp,
            (SHR, ..) => Kind::ShiftDown,
            _ => Kind::Apply,
        };
        let name = self.name(Value::Pure(kind, opcode, a, b));
        self.stack.push(name);
    }

    /// Equal constants have one name, and so do equal functions of equal names.
    fn name(&mut self, value: Value) -> Name {
        let next = self.values.len() as Name;
        let name = *self.names.entry(value).or_insert(next);
        if name == next {
            self.values.push(value);
            if let Value::Pure(kind, opcode, a, b) = value {
                self.emit(kind, opcode, [a, b], name);
            }
        }
        name
    }

    fn result(&mut self, kind: Kind, a: Name) -> Name {
        let name = self.values.len() as Name;
        self.values.push(Value::Other);
        self.emit(kind, 0, [a, 0], name);
        name
    }

    fn emit(&mut self, kind: Kind, opcode: u8, [a, b]: [Name; 2], out: Name) {
        self.operations.push(Operation { kind, opcode, a, b, out });
    }

    /// Leaves out what nothing uses, and gives each name that is left a place.
    fn finish(self, start: u32) {
        let Self { all, values, mut operations, mut exits, .. } = self;
        let (mut places, mut count) = (vec![None; values.len()], 0);
        let mut place = |name: &mut Name, places: &mut [Option<Place>]| {
            let index = usize::from(*name);
            *name = *places[index].get_or_insert_with(|| match values[index] {
                Value::Constant(word) => all.constant(word),
                _ => (count, count += 1).0,
            });
        };
        // From the last to the first, so that a name has a place if anything uses it.
        operations.reverse();
        operations.retain_mut(|Operation { kind, a, b, out, .. }| {
            let (operands, has_result, has_effect) = match kind {
                Kind::Take => (0, true, false),
                Kind::Input => (1, true, false),
                Kind::Load => (1, true, !planted::has("stretch-skips-a-load")),
                Kind::Store => (2, false, true),
                Kind::Give => (1, false, true),
                Kind::Perform => (0, false, true),
                Kind::Receive => (0, true, true),
                Kind::Exit => (0, false, true),
                _ if kind.is_exit() => (2, false, true),
                _ => (2, true, false),
            };
            if !has_effect && places[usize::from(*out)].is_none() {
                return false;
            }
            if kind.is_exit() {
                let (exit, puts) = &mut exits[usize::from(*out)];
                puts.iter_mut().for_each(|(_, name)| place(name, &mut places));
                if let Next::Computed(name) = &mut exit.next {
                    place(name, &mut places);
                }
            }
            let names = [a, b].into_iter().take(operands).chain(has_result.then_some(out));
            names.for_each(|name| place(name, &mut places));
            true
        });
        let room = self.growth_max.max(GIVEN_MAX);
        all.stretches.push(Stretch {
            start,
            first_operation: all.operations.len() as u32,
            first_exit: all.exits.len() as u32,
            height_min: self.taken.len() as u16,
            height_max: match planted::has("stretch-overflows") {
                true => STACK_LIMIT - GIVEN_MAX,
                false => STACK_LIMIT - room,
            } as u16,
        });
        all.operations.extend(operations.into_iter().rev());
        for (exit, puts) in exits {
            let first = all.puts.len() as u32;
            all.puts.extend(puts);
            all.exits.push(Exit { puts: first..all.puts.len() as u32, ..exit });
        }
    }
}

impl Kind {
    fn is_exit(self) -> bool {
        use Kind::*;
        matches!(self, ExitIfEqual | ExitUnlessEqual | ExitIfLess | ExitUnlessLess | Exit)
    }
}
