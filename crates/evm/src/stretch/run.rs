//! Runs stretches on one of revm's frames.
//!
//! Constant prices are charged afterwards: at an exit, and before revm performs an instruction.
//! Until then nothing outside the frame has changed, and a frame that runs out of gas leaves nothing.

use alloy_primitives::U256;
use revm::bytecode::opcode::{ADD, SUB};
use revm::context_interface::cfg::GasParams;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{GasTable, InstructionResult};

use super::{Code, Kind, Next, Operation, Place, Stretch, Stretches};
use crate::program::word::{self, halves, whole};
use crate::view::Unavailable;

type Interpreter = revm::interpreter::Interpreter<EthInterpreter>;

/// Why a frame stops.
pub(crate) enum End {
    Frame(InstructionResult),
    OutOfTime,
}

impl From<InstructionResult> for End {
    fn from(result: InstructionResult) -> Self {
        Self::Frame(result)
    }
}

impl From<Unavailable> for End {
    fn from(_: Unavailable) -> Self {
        Self::OutOfTime
    }
}

/// What a stretch needs besides its frame.
pub(crate) trait Outside {
    fn prices(&self) -> &GasTable;
    fn gas_params(&self) -> &GasParams;
    /// Runs an instruction whose constant price has been paid.
    fn perform(&mut self, opcode: u8, interpreter: &mut Interpreter) -> Result<(), End>;
    /// Fails if the run has had its time. The frame has this much gas left.
    fn watch(&mut self, gas: u64) -> Result<(), Unavailable>;
    fn has_guessed(&self) -> bool;
}

impl Stretches {
    /// Takes the frame on for as long as there are stretches. Its next instruction is then revm's.
    pub fn run(
        &mut self,
        code: Code,
        interpreter: &mut Interpreter,
        outside: &mut impl Outside,
    ) -> Result<(), End> {
        if self.gas_left <= 0 {
            return Ok(());
        }
        let mut at = interpreter.bytecode.pc() as u32;
        let mut found = self.find(code, at, &interpreter.bytecode, outside.prices());
        while let Some(stretch) = found.map(|index| self.stretches[index as usize]) {
            at = stretch.start;
            let heights = usize::from(stretch.height_min)..=usize::from(stretch.height_max);
            if !heights.contains(&interpreter.stack.len()) || self.gas_left <= 0 {
                break;
            }
            let exit = self.run_one(&stretch, interpreter, outside)?;
            outside.watch(interpreter.gas.remaining())?;
            found = match self.exits[exit].next {
                Next::Stretch(index) => Some(index),
                Next::At(place) => {
                    at = place;
                    let found = self.find(code, at, &interpreter.bytecode, outside.prices());
                    self.exits[exit].next = found.map_or(Next::At(at), Next::Stretch);
                    found
                }
                Next::Computed(place) => {
                    let target = U256::from_limbs(self.words[usize::from(place)]).saturating_to();
                    if !interpreter.bytecode.is_valid_legacy_jump(target) {
                        return Err(InstructionResult::InvalidJump.into());
                    }
                    at = target as u32;
                    self.find(code, at, &interpreter.bytecode, outside.prices())
                }
                Next::Revm(place) => {
                    at = place;
                    None
                }
            };
        }
        interpreter.bytecode.absolute_jump(at as usize);
        Ok(())
    }

    /// Returns the exit that it took.
    #[inline]
    fn run_one(
        &mut self,
        stretch: &Stretch,
        interpreter: &mut Interpreter,
        outside: &mut impl Outside,
    ) -> Result<usize, End> {
        let (words, height) = (&mut *self.words, interpreter.stack.len());
        let mut operations = self.operations[stretch.first_operation as usize..].iter();
        let exit = loop {
            let operation = operations.next().expect("a stretch ends with an exit");
            let Operation { kind, opcode, a, b, out } = *operation;
            let get = |place: Place| U256::from_limbs(words[usize::from(place)]);
            let exit = || stretch.first_exit as usize + usize::from(out);
            // A guess trips most checks, which would hide every key behind them.
            let may_leave = || !(self.exits[exit()].is_doomed && outside.has_guessed());
            let result = match kind {
                Kind::Take => interpreter.stack.data()[height - 1 - usize::from(a)],
                Kind::Add => whole(word::apply(ADD, &get(a), &get(b))),
                Kind::Sub => whole(word::apply(SUB, &get(a), &get(b))),
                Kind::Mul => get(a).wrapping_mul(get(b)),
                Kind::And => get(a) & get(b),
                Kind::Or => get(a) | get(b),
                Kind::Less => U256::from(word::is_less(&get(a), &get(b))),
                Kind::Equal => U256::from(word::is_equal(&get(a), &get(b))),
                Kind::ShiftUp => whole(word::masked(&get(b), -bits(get(a)), &U256::MAX)),
                Kind::ShiftDown => whole(word::masked(&get(b), bits(get(a)), &U256::MAX)),
                Kind::Apply => whole(word::apply(opcode, &get(a), &get(b))),
                Kind::Load => {
                    let at = reach_memory(interpreter, get(a), outside)?;
                    let memory = interpreter.memory.slice_len(at, 32);
                    from_bytes(memory.first_chunk().expect("it is that long"))
                }
                Kind::Store => {
                    let at = reach_memory(interpreter, get(a), outside)?;
                    let mut memory = interpreter.memory.slice_mut(at, 32);
                    let (pieces, limbs) = (memory.as_chunks_mut().0, get(b).into_limbs());
                    pieces.copy_from_slice(&[3, 2, 1, 0].map(|at| limbs[at].to_be_bytes()));
                    continue;
                }
                Kind::Input => input(interpreter, get(a)),
                Kind::Give => {
                    interpreter.stack.data_mut().push(get(a));
                    continue;
                }
                Kind::Perform => {
                    charge(interpreter, a)?;
                    self.gas_left -= i64::from(a);
                    outside.perform(opcode, interpreter)?;
                    continue;
                }
                Kind::Receive => interpreter.stack.pop()?,
                Kind::ExitIfEqual if word::is_equal(&get(a), &get(b)) && may_leave() => {
                    break exit();
                }
                Kind::ExitUnlessEqual if !word::is_equal(&get(a), &get(b)) && may_leave() => {
                    break exit();
                }
                Kind::ExitIfLess if word::is_less(&get(a), &get(b)) && may_leave() => break exit(),
                Kind::ExitUnlessLess if !word::is_less(&get(a), &get(b)) && may_leave() => {
                    break exit();
                }
                Kind::Exit => break exit(),
                Kind::ExitIfEqual | Kind::ExitUnlessEqual => continue,
                Kind::ExitIfLess | Kind::ExitUnlessLess => continue,
            };
            words[usize::from(out)] = result.into_limbs();
        };
        let super::Exit { gas, growth, ref puts, .. } = self.exits[exit];
        charge(interpreter, gas)?;
        self.gas_left -= i64::from(gas);
        let stack = interpreter.stack.data_mut();
        stack.truncate(height.wrapping_add_signed(growth.into()));
        for &(distance, place) in &self.puts[puts.start as usize..puts.end as usize] {
            let word = U256::from_limbs(words[usize::from(place)]);
            match stack.get_mut(height.wrapping_add_signed(distance.into())) {
                Some(slot) => *slot = word,
                None => stack.push(word),
            }
        }
        Ok(exit)
    }
}

#[inline(always)]
fn charge(interpreter: &mut Interpreter, gas: u16) -> Result<(), InstructionResult> {
    let is_paid = interpreter.gas.record_regular_cost(gas.into());
    if is_paid { Ok(()) } else { Err(InstructionResult::OutOfGas) }
}

/// The word, or else a number past any memory or input.
#[inline(always)]
fn small(word: U256) -> usize {
    let (high, low) = halves(&word);
    if high | low >> 32 == 0 { low as usize } else { u32::MAX as usize }
}

#[inline(always)]
fn bits(word: U256) -> i16 {
    small(word).min(256) as i16
}

#[inline(always)]
fn from_bytes(bytes: &[u8; 32]) -> U256 {
    let pieces = bytes.as_chunks().0;
    U256::from_limbs([3, 2, 1, 0].map(|at| u64::from_be_bytes(pieces[at])))
}

/// Pays for memory up to the end of the word at `offset`.
#[inline(always)]
fn reach_memory(
    interpreter: &mut Interpreter,
    offset: U256,
    outside: &impl Outside,
) -> Result<usize, InstructionResult> {
    let at = small(offset);
    if at + 32 > 32 * interpreter.gas.memory().words_num {
        let at = offset.try_into().map_err(|_| InstructionResult::InvalidOperandOOG)?;
        interpreter.resize_memory(outside.gas_params(), at, 32)?;
        return Ok(at);
    }
    Ok(at)
}

#[inline(always)]
fn input(interpreter: &Interpreter, offset: U256) -> U256 {
    let input = interpreter.input.input.as_bytes_memory(&interpreter.memory);
    let rest = input.get(small(offset)..).unwrap_or_default();
    rest.first_chunk().map(from_bytes).unwrap_or_else(|| {
        let mut padded = [0; 32];
        padded[..rest.len()].copy_from_slice(rest);
        from_bytes(&padded)
    })
}
