//! The EVM's arithmetic, as pure functions.

use alloy_primitives::{Address, U256};
use revm::bytecode::opcode::*;
use revm::interpreter::instructions::i256::{i256_cmp, i256_div, i256_mod};

/// The result of `opcode` with `a` on top of the stack. `GT`, `SGT` and `ISZERO` are rewritten
/// before they get here, and the rare `ADDMOD` and `MULMOD` are [`apply_modular`]'s.
#[inline(always)]
pub fn apply(opcode: u8, a: &U256, b: &U256) -> U256 {
    match opcode {
        ADD => a.wrapping_add(*b),
        SUB => a.wrapping_sub(*b),
        AND => *a & *b,
        OR => *a | *b,
        XOR => *a ^ *b,
        LT => U256::from(a < b),
        EQ => U256::from(a == b),
        SHL => shift(a).map_or(U256::ZERO, |bits| *b << bits),
        SHR => shift(a).map_or(U256::ZERO, |bits| *b >> bits),
        _ => apply_rare(opcode, a, b),
    }
}

fn apply_rare(opcode: u8, a: &U256, b: &U256) -> U256 {
    match opcode {
        MUL => a.wrapping_mul(*b),
        DIV | MOD if b.is_zero() => U256::ZERO,
        DIV => match (u128::try_from(a), u128::try_from(b)) {
            (Ok(a), Ok(b)) => U256::from(a / b),
            _ => a.wrapping_div(*b),
        },
        MOD => a.wrapping_rem(*b),
        SDIV => i256_div(*a, *b),
        SMOD => i256_mod(*a, *b),
        EXP => a.wrapping_pow(*b),
        SIGNEXTEND if *a < U256::from(31) => {
            let spare = 248 - 8 * a.to::<usize>();
            (*b << spare).arithmetic_shr(spare)
        }
        SIGNEXTEND => *b,
        SLT => U256::from(i256_cmp(a, b).is_lt()),
        BYTE if *a < U256::from(32) => U256::from(b.byte(31 - a.to::<usize>())),
        BYTE => U256::ZERO,
        SAR => b.arithmetic_shr(shift(a).unwrap_or(255)),
        CLZ => U256::from(a.leading_zeros()),
        _ => unreachable!("opcode {opcode:#04x} is not arithmetic"),
    }
}

pub fn apply_modular(opcode: u8, a: &U256, b: &U256, modulus: &U256) -> U256 {
    if opcode == ADDMOD { a.add_mod(*b, *modulus) } else { a.mul_mod(*b, *modulus) }
}

#[inline]
fn shift(bits: &U256) -> Option<usize> {
    match *bits.as_limbs() {
        [bits @ ..256, 0, 0, 0] => Some(bits as usize),
        _ => None,
    }
}

/// A word whose low `bits` are set.
pub fn ones(bits: usize) -> U256 {
    if bits >= 256 { U256::MAX } else { (U256::ONE << bits) - U256::ONE }
}

#[inline]
pub fn to_address(word: &U256) -> Address {
    Address::from_word((*word).into())
}

#[inline]
pub fn from_address(address: Address) -> U256 {
    address.into_word().into()
}
