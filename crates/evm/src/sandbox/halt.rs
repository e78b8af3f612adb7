//! geth's words for why a frame halted, which tools match on. Calls and every tracer take them from here.

use revm::bytecode::opcode::OpCode;
use revm::interpreter::{InstructionResult as End, STACK_LIMIT};

/// The instruction that began last. When a frame halts, that is its cause.
#[derive(Clone, Copy, Default)]
pub(super) struct LastStep {
    pub opcode: u8,
    pub stack_len: usize,
}

impl LastStep {
    pub fn explain(self, end: End) -> String {
        let Self { opcode, stack_len } = self;
        let (pops, pushes) = OpCode::new(opcode).map_or((0, 0), |it| it.input_output());
        let words = match end {
            End::StackUnderflow => &format!("stack underflow ({stack_len} <=> {pops})"),
            // revm calls it an overflow when `DUP` or `SWAP` has too few.
            End::StackOverflow if stack_len < pops.into() => &self.explain(End::StackUnderflow),
            End::StackOverflow => {
                let limit = STACK_LIMIT + usize::from(pops) - usize::from(pushes);
                &format!("stack limit reached {stack_len} ({limit})")
            }
            End::InvalidFEOpcode | End::OpcodeNotFound | End::NotActivated => {
                &format!("invalid opcode: {}", opcode_name(opcode))
            }
            End::OutOfGas | End::MemoryOOG | End::MemoryLimitOOG | End::PrecompileOOG => {
                "out of gas"
            }
            End::InvalidOperandOOG => "gas uint64 overflow",
            End::ReentrancySentryOOG => "out of gas: not enough gas for reentrancy sentry",
            End::InvalidJump => "invalid jump destination",
            End::OutOfOffset => "return data out of bounds",
            End::StateChangeDuringStaticCall | End::CallNotAllowedInsideStatic => {
                "write protection"
            }
            End::OutOfFunds => "insufficient balance for transfer",
            End::CallTooDeep => "max call depth exceeded",
            End::NonceOverflow => "nonce uint64 overflow",
            End::CreateCollision => "contract address collision",
            End::CreateContractStartingWithEF => "invalid code: must not begin with 0xef",
            End::CreateContractSizeLimit => "max code size exceeded",
            End::CreateInitCodeSizeLimit => "max initcode size exceeded",
            End::PrecompileError => "precompile error",
            other => &format!("{other:?}"),
        };
        words.into()
    }
}

pub(super) fn opcode_name(opcode: u8) -> std::borrow::Cow<'static, str> {
    match OpCode::new(opcode) {
        Some(known) => known.as_str().into(),
        None => format!("opcode {opcode:#x} not defined").into(),
    }
}
