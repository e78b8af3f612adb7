//! Bounds a sandbox's time and memory, which gas does not: 50 million gas can fill 200 MB with
//! frames or transient slots, load 500 MB of code, or make a trace of any size.

use std::time::{Duration, Instant};

use alloy_primitives::Log;
use revm::Inspector;
use revm::bytecode::opcode::CREATE;
use revm::context::JournalTr;
use revm::interpreter::interpreter_types::{Jumps, MemoryTr, ReturnData};
use revm::interpreter::{CallInputs, CallOutcome, InstructionResult, Interpreter};
use revm::precompile::{PrecompileSpecId, Precompiles, u64_to_address};

use super::halt::{LastStep, precompile_words};
use super::{CallError, Context, Result};
use crate::modexp;
use crate::supervision::SHORT_PRECOMPILES;

/// The memory that one sandbox may use.
const MEMORY_BYTES_MAX: usize = 144 << 20;
/// What one sandbox's traces may come to.
pub(super) const TRACE_BYTES_MAX: usize = 32 << 20;
/// A trace is recorded, written as hex into a buffer that grows, and copied into its reply.
const TRACE_COPIES: usize = 4;
/// A frame's stack and bookkeeping.
const FRAME_BYTES: usize = 34 << 10;
/// A change in revm's journal and its transient slot, if any, in tables that grow by doubling.
const CHANGE_BYTES: usize = 384;
const LOG_BYTES: usize = 320;
/// No instruction adds more than a code or a log, besides memory, and a frame's is a few megabytes.
const STEPS_PER_CHECK: u32 = 64;

/// Is asked for room to hold so many bytes in all. It may wait; false ends the run.
pub type Room<'a> = &'a mut dyn FnMut(usize) -> bool;

pub(super) struct Meter<'v> {
    deadline: Instant,
    /// An earlier one, that the client chose.
    pub timeout: Option<Instant>,
    pub is_brief: bool,
    room: Room<'v>,
    granted: usize,
    /// State that stays from one run to the next.
    pub kept: usize,
    /// The most that any run has had. The allocator keeps it for the next.
    running: usize,
    pub traced: usize,
    pub last_step: LastStep,
    stopped: Option<CallError>,
}

impl<'v> Meter<'v> {
    pub fn new(deadline: Instant, room: Room<'v>) -> Self {
        Self {
            deadline,
            timeout: None,
            is_brief: false,
            room,
            granted: 0,
            kept: 0,
            running: 0,
            traced: 0,
            last_step: LastStep::default(),
            stopped: None,
        }
    }

    /// Once this has failed it always does.
    pub fn check(&mut self) -> Result<()> {
        if self.stopped.is_none() {
            self.stopped = self.measure().err();
        }
        self.stopped.clone().map_or(Ok(()), Err)
    }

    pub fn time_left(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }

    pub fn stopped(&self) -> Option<CallError> {
        self.stopped.clone()
    }

    fn measure(&mut self) -> Result<()> {
        let bytes = self.kept + self.running + TRACE_COPIES * self.traced;
        if self.traced > TRACE_BYTES_MAX {
            return Err(CallError::Failed(format!(
                "the trace exceeds {} MiB; give the opcode logger a limit in bytes, or callTracer \
                 onlyTopCall, or trace one transaction at a time",
                TRACE_BYTES_MAX >> 20
            )));
        }
        if bytes > MEMORY_BYTES_MAX {
            let limit = MEMORY_BYTES_MAX >> 20;
            return Err(CallError::Failed(format!("execution aborted: it needs over {limit} MiB")));
        }
        if bytes > self.granted {
            self.granted = (bytes + bytes / 8).next_multiple_of(256 << 10).min(MEMORY_BYTES_MAX);
            if !(self.room)(self.granted) {
                return Err(CallError::NoRoom);
            }
        }
        match Instant::now() {
            now if now >= self.deadline => Err(CallError::TimedOut),
            now if self.timeout.is_some_and(|timeout| now >= timeout) => {
                Err(CallError::Failed("execution timeout".into()))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn meter<'c, 'v>(context: &'c mut Context<'_, 'v>) -> &'c mut Meter<'v> {
    &mut context.journaled_state.database.0.meter
}

/// Reports one run's memory to the [`Meter`], and halts every frame once that has failed.
#[derive(Default)]
pub(super) struct Watch {
    steps_left: u32,
    /// For each depth, what the frames down to it hold besides their memory.
    frames: Vec<usize>,
    /// The highest so far, since revm's buffers do not shrink.
    peaks: [usize; 3],
    logged: usize,
}

impl Watch {
    #[cold]
    fn check(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        let journal = &context.journaled_state.inner;
        self.frames.truncate(journal.depth.saturating_sub(1));
        let own = FRAME_BYTES
            + interpreter.return_data.buffer().len()
            + interpreter.bytecode.original_byte_slice().len();
        let frames = self.frames.last().unwrap_or(&0) + own;
        self.frames.push(frames);
        let memory = interpreter.memory.local_memory_offset() + interpreter.memory.len();
        let now = [frames, 2 * memory, CHANGE_BYTES * journal.journal.len()];
        self.peaks = std::array::from_fn(|at| self.peaks[at].max(now[at]));
        let meter = meter(context);
        meter.running = meter.running.max(self.peaks.iter().sum::<usize>() + self.logged);
        self.steps_left = STEPS_PER_CHECK;
        if meter.check().is_err() {
            self.steps_left = 0;
            interpreter.halt(InstructionResult::OutOfGas);
        }
    }
}

impl Inspector<Context<'_, '_>> for Watch {
    #[inline]
    fn step(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        let (opcode, stack_len) = (interpreter.bytecode.opcode(), interpreter.stack.len());
        meter(context).last_step = LastStep { opcode, stack_len, precompile: None };
        // From `CREATE` up are the instructions that leave a frame.
        if self.steps_left == 0 || opcode >= CREATE {
            self.check(interpreter, context);
        } else {
            self.steps_left -= 1;
        }
    }

    /// Nothing can stop a precompile halfway, and only the old [`modexp`] can take many seconds.
    fn call(&mut self, context: &mut Context, call: &mut CallInputs) -> Option<CallOutcome> {
        let callee = &call.bytecode_address;
        let is_too_long = if meter(context).is_brief {
            let is_precompile = context.journaled_state.precompile_addresses().contains(callee);
            is_precompile && !SHORT_PRECOMPILES.map(u64_to_address).contains(callee)
        } else {
            modexp::is_old(callee, context.cfg.spec) && {
                let left = meter(context).time_left();
                modexp::outlasts(&call.input.as_bytes(context), call.gas_limit, left)
            }
        };
        if is_too_long {
            meter(context).stopped.get_or_insert(CallError::TimedOut);
            call.gas_limit = 0;
        }
        None
    }

    /// revm keeps no cause for a precompile's failure, so that runs again.
    fn call_end(&mut self, context: &mut Context, call: &CallInputs, end: &mut CallOutcome) {
        if end.result.result == InstructionResult::PrecompileError {
            let all = Precompiles::new(PrecompileSpecId::from_spec_id(context.cfg.spec));
            let ran = all.get(&call.bytecode_address).and_then(|it| {
                it.execute(&call.input.as_bytes(context), call.gas_limit, call.reservoir).ok()
            });
            let words = ran.and_then(|ran| precompile_words(ran.halt_reason()?));
            meter(context).last_step.precompile = words;
        }
    }

    fn log(&mut self, _: &mut Context, log: Log) {
        self.logged += LOG_BYTES + log.data.data.len();
    }
}
