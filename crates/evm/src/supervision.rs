//! revm's run loop, for a machine with stretches, or for a view that limits the time that a run may
//! take, or that guesses values.
//!
//! Until the view stops it or guesses, a supervised run is step for step an ordinary one.

use std::convert::Infallible;
use std::time::Duration;

use revm::bytecode::opcode::{JUMP, JUMPI, SSTORE};
use revm::context_interface::cfg::GasParams;
use revm::handler::{EvmTr, FrameResult, ItemOrResult};
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::interpreter_types::{Jumps, LoopControl};
use revm::interpreter::{
    FrameInput, GasTable, Host, InstructionContext, InstructionTable, Interpreter,
};
use revm::precompile::u64_to_address;

use crate::environment::{Context, MachineEvm as Evm};
use crate::modexp;
use crate::steering::Steering;
use crate::stretch::{Code, End, Outside, Stretches};
use crate::view::{StateView, Unavailable};

type Error = revm::context::result::EVMError<Unavailable>;

/// Between looks at the clock. The slowest opcodes take about 0.2 ms for this much.
const CHECK_GAS: u64 = 25_000;
/// About what the slowest precompiles take for a unit of gas, but for the old [`modexp`].
const PRECOMPILE_NANOS_PER_GAS: u128 = 60;
/// A precompile cannot be stopped halfway. One call of these is short whatever its input.
pub(crate) const SHORT_PRECOMPILES: [u64; 7] = [1, 2, 3, 4, 6, 7, 0x100];
/// What changing a slot that holds a value costs, once it has been read.
const OVERWRITE_GAS: u64 = 2_900;

/// Is shown a run's frames, and each instruction that is not arithmetic, a jump or a move of memory.
pub(crate) trait Observer {
    /// Before the instruction. `is_paid` is about its constant price.
    fn step(&mut self, _opcode: u8, _is_paid: bool, _: &Interpreter) {}
    /// The frame has ended, or has paid for the one that it is about to open.
    fn stepped(&mut self, _: &Interpreter) {}
    fn open(&mut self, _: &FrameInput) {}
    fn close(&mut self, _: &FrameResult) {}
}

impl Observer for () {}

/// Runs a transaction's frames. Fails with [`Unavailable`] once the view has no time left.
pub(crate) fn run<V: StateView>(
    evm: &mut Evm<V>,
    mut stretches: Option<&mut Stretches>,
    observer: &mut impl Observer,
    first: FrameInit,
) -> Result<FrameResult, Error> {
    let (mut next, mut unchecked_gas, mut steering) = (Some(first), 0, Steering::default());
    stretches.iter_mut().for_each(|it| it.begin_transaction());
    loop {
        let result = match next.take() {
            Some(init) => {
                afford_precompile(evm, &init)?;
                observer.open(&init.frame_input);
                let ended = evm.frame_init(init).map(|begun| match begun {
                    ItemOrResult::Item(_) => None,
                    ItemOrResult::Result(result) => Some(result),
                });
                // A call can fail before it reaches its precompile.
                evm.precompiles.tried = None;
                let Some(result) = ended? else { continue };
                result
            }
            None => {
                match run_frame(
                    evm,
                    stretches.as_deref_mut(),
                    observer,
                    &mut unchecked_gas,
                    &mut steering,
                )? {
                    ItemOrResult::Item(init) => {
                        next = Some(init);
                        continue;
                    }
                    ItemOrResult::Result(result) => result,
                }
            }
        };
        observer.close(&result);
        if evm.frame_stack.index().is_none() {
            return Ok(result);
        }
        if let Some(result) = evm.frame_return_result(result)? {
            return Ok(result);
        }
    }
}

fn time_left(view: &mut impl StateView) -> Result<Duration, Unavailable> {
    Some(view.time_left().unwrap_or(Duration::MAX))
        .filter(|left| !left.is_zero())
        .ok_or(Unavailable)
}

/// Fails if `init` calls a precompile that could outlast the time left. A precompile checks its
/// price before it works, so trying it with only the gas that there is time for is safe.
fn afford_precompile<V: StateView>(evm: &mut Evm<V>, init: &FrameInit) -> Result<(), Unavailable> {
    let FrameInput::Call(call) = &init.frame_input else { return Ok(()) };
    let Some(precompile) = evm.precompiles.all.precompiles.get(&call.bytecode_address) else {
        return Ok(());
    };
    let left = time_left(&mut evm.ctx.journaled_state.database.0)?;
    let gas = (left.as_nanos() / PRECOMPILE_NANOS_PER_GAS).try_into().unwrap_or(u64::MAX);
    let input = call.input.as_bytes_local(&evm.ctx.local);
    let is_old_modexp = modexp::is_old(&call.bytecode_address, evm.ctx.cfg.spec);
    let is_quick = match is_old_modexp {
        true => !modexp::outlasts(&input, call.gas_limit, left),
        false => gas >= call.gas_limit,
    };
    if is_quick || SHORT_PRECOMPILES.map(u64_to_address).contains(precompile.address()) {
        return Ok(());
    }
    let digests = evm.ctx.journaled_state.database.0.digests();
    if digests.is_some_and(|digests| digests.has(&call.bytecode_address, &input)) {
        return Ok(());
    }
    if is_old_modexp {
        return Err(Unavailable);
    }
    let tried = precompile.execute(&input, gas, call.reservoir).ok();
    if tried.as_ref().and_then(|output| output.halt_reason()).is_some_and(|why| why.is_oog()) {
        return Err(Unavailable);
    }
    evm.precompiles.tried = tried;
    Ok(())
}

/// `EvmTr::frame_run`, with a look at the clock for every [`CHECK_GAS`].
fn run_frame<V: StateView>(
    evm: &mut Evm<V>,
    stretches: Option<&mut Stretches>,
    observer: &mut impl Observer,
    unchecked_gas: &mut u64,
    steering: &mut Steering,
) -> Result<ItemOrResult<FrameInit, FrameResult>, Error> {
    let frame = evm.frame_stack.get();
    let (table, prices) = (evm.instruction.instruction_table(), evm.instruction.gas_table());
    let interpreter = &mut frame.interpreter;
    let checked_at = interpreter.gas.remaining().saturating_add(*unchecked_gas);
    let mut supervisor = Supervisor { context: &mut evm.ctx, table, prices, observer, checked_at };
    // A constructor runs once.
    let hash = interpreter.bytecode.hash().filter(|_| matches!(frame.input, FrameInput::Call(_)));
    let stretches = stretches.zip(hash).and_then(|(all, hash)| Some((all.code(hash)?, all)));
    let Err(end) = supervisor.run(interpreter, stretches, unchecked_gas, steering);
    let End::Frame(end) = end else { return Err(Unavailable.into()) };
    observer.stepped(interpreter);
    // A frame's last step may have hashed or copied megabytes.
    *unchecked_gas += CHECK_GAS / 8;
    if interpreter.bytecode.action().is_none() {
        interpreter.halt(end);
    }
    let action = interpreter.take_next_action();
    let next = frame.process_next_action::<_, Error>(&mut evm.ctx, action)?;
    if next.is_result() {
        frame.set_finished(true);
    }
    Ok(next)
}

/// What surrounds a frame, until it ends or calls another.
struct Supervisor<'a, V: StateView, O> {
    context: &'a mut Context<V>,
    table: &'a InstructionTable<EthInterpreter, Context<V>>,
    prices: &'a GasTable,
    observer: &'a mut O,
    /// The frame's gas at the last look at the clock.
    checked_at: u64,
}

impl<V: StateView, O: Observer> Supervisor<'_, V, O> {
    fn run(
        &mut self,
        interpreter: &mut Interpreter,
        mut stretches: Option<(Code, &mut Stretches)>,
        unchecked_gas: &mut u64,
        steering: &mut Steering,
    ) -> Result<Infallible, End> {
        let mut has_jumped = true;
        loop {
            if let Some((code, stretches)) = &mut stretches {
                match has_jumped {
                    true => stretches.run(*code, interpreter, self)?,
                    false => stretches.earn(),
                }
            }
            let (gas, opcode) = (interpreter.gas.remaining(), interpreter.bytecode.opcode());
            self.watch(gas)?;
            // Counted before the step, since a call's step also takes the gas that it passes on.
            *unchecked_gas = self.checked_at.saturating_sub(gas);
            has_jumped = matches!(opcode, JUMP | JUMPI);
            if opcode == JUMPI && self.has_guessed() {
                self.checked_at += steering.avoid_revert(interpreter);
            }
            self.observer.step(opcode, false, interpreter);
            interpreter.step(self.table, self.prices, self.context)?;
            self.forgive(opcode, gas, interpreter);
        }
    }

    /// A slot that is guessed to be empty costs four times as much to write, and running out of
    /// gas would hide the keys to come.
    #[inline]
    fn forgive(&self, opcode: u8, gas_before: u64, interpreter: &mut Interpreter) {
        if opcode == SSTORE && self.has_guessed() {
            let excess = (gas_before - interpreter.gas.remaining()).saturating_sub(OVERWRITE_GAS);
            interpreter.gas.erase_cost(excess);
        }
    }
}

impl<V: StateView, O: Observer> Outside for Supervisor<'_, V, O> {
    fn prices(&self) -> &GasTable {
        self.prices
    }

    fn gas_params(&self) -> &GasParams {
        Host::gas_params(self.context)
    }

    #[inline]
    fn perform(&mut self, opcode: u8, interpreter: &mut Interpreter) -> Result<(), End> {
        let gas = interpreter.gas.remaining();
        self.watch(gas)?;
        self.observer.step(opcode, true, interpreter);
        let context = InstructionContext { interpreter, host: self.context };
        self.table[usize::from(opcode)].execute(context)?;
        self.forgive(opcode, gas, interpreter);
        Ok(())
    }

    #[inline]
    fn watch(&mut self, gas: u64) -> Result<(), Unavailable> {
        if self.checked_at.saturating_sub(gas) >= CHECK_GAS {
            time_left(&mut self.context.journaled_state.database.0)?;
            self.checked_at = gas;
        }
        Ok(())
    }

    fn has_guessed(&self) -> bool {
        self.context.journaled_state.database.0.has_guessed()
    }
}
