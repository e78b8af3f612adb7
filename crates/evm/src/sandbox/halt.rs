//! geth's words for why a frame halted, which tools match on. Calls and every tracer take them from here.

use revm::bytecode::opcode::OpCode;
use revm::interpreter::{InstructionResult as End, STACK_LIMIT};
use revm::precompile::PrecompileHalt;

/// The instruction that began last. When a frame halts, that is its cause.
#[derive(Clone, Copy, Default)]
pub(super) struct LastStep {
    pub opcode: u8,
    pub stack_len: usize,
    /// Why a precompile has failed since.
    pub precompile: Option<&'static str>,
}

impl LastStep {
    pub fn explain(self, end: End) -> String {
        let Self { opcode, stack_len, precompile } = self;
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
            End::PrecompileError => precompile.unwrap_or("precompile error"),
            other => &format!("{other:?}"),
        };
        words.into()
    }
}

/// revm does not tell a BN254 point outside its subgroup from one off its curve, and geth adds its
/// library's words to those for a KZG proof.
pub(super) fn precompile_words(halt: &PrecompileHalt) -> Option<&'static str> {
    use PrecompileHalt::*;
    Some(match halt {
        ModexpExpOverflow | ModexpBaseOverflow | ModexpModOverflow | ModexpEip7823LimitSize => {
            "one or more of base/exponent/modulus length exceeded 1024 bytes"
        }
        Bn254FieldPointNotAMember | NonCanonicalFp => "invalid fp.Element encoding",
        Bn254AffineGFailedToCreate => "point is not on curve",
        Bn254PairLength => "bad elliptic curve pairing size",
        Blake2WrongFinalIndicatorFlag => "invalid final flag",
        BlobMismatchedVersion => "mismatched versioned hash",
        BlobVerifyKzgProofFailed
        | KzgInvalidG1Point
        | KzgG1PointNotOnCurve
        | KzgG1PointNotInSubgroup => "error verifying kzg proof",
        Bls12381G1NotOnCurve | Bls12381G2NotOnCurve => "invalid point: not on curve",
        Bls12381G1NotInSubgroup => "g1 point is not on correct subgroup",
        Bls12381G2NotInSubgroup => "g2 point is not on correct subgroup",
        Bls12381FpPaddingInvalid => "invalid field element top bytes",
        Blake2WrongLength
        | BlobInvalidInputLength
        | KzgInvalidInputLength
        | Bls12381ScalarInputLength
        | Bls12381G1AddInputLength
        | Bls12381G1MsmInputLength
        | Bls12381G2AddInputLength
        | Bls12381G2MsmInputLength
        | Bls12381PairingInputLength
        | Bls12381MapFpToG1InputLength
        | Bls12381MapFp2ToG2InputLength
        | Bls12381FpPaddingLength
        | Bls12381G1PaddingLength
        | Bls12381G2PaddingLength => "invalid input length",
        OutOfGas | Secp256k1RecoverFailed | Other(_) => return None,
    })
}

pub(super) fn opcode_name(opcode: u8) -> std::borrow::Cow<'static, str> {
    match OpCode::new(opcode) {
        Some(known) => known.as_str().into(),
        None => format!("opcode {opcode:#x} not defined").into(),
    }
}
