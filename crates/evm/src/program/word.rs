//! The EVM's arithmetic, as pure functions.

use alloy_primitives::{Address, U256};
use revm::bytecode::opcode::*;
use revm::interpreter::instructions::i256::{i256_cmp, i256_div, i256_mod};

/// A word as two integers, the high one first. Arithmetic on these stays in general registers, and
/// so never waits for a word that was stored in pieces to be loaded whole.
pub type Halves = (u128, u128);

#[inline(always)]
pub fn halves(word: &U256) -> Halves {
    let [a, b, c, d] = *word.as_limbs();
    (u128::from(d) << 64 | u128::from(c), u128::from(b) << 64 | u128::from(a))
}

#[inline(always)]
pub fn whole((high, low): Halves) -> U256 {
    U256::from_limbs([low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64])
}

#[inline(always)]
pub fn is_equal(a: &U256, b: &U256) -> bool {
    let (a, b) = (halves(a), halves(b));
    (a.0 ^ b.0) | (a.1 ^ b.1) == 0
}

#[inline(always)]
pub fn is_less(a: &U256, b: &U256) -> bool {
    let (a, b) = (a.as_limbs(), b.as_limbs());
    (0..4).fold(false, |borrow, at| a[at].borrowing_sub(b[at], borrow).1)
}

/// The result of `opcode` with `a` on top of the stack. `GT`, `SGT`, `NOT` and `ISZERO` are
/// rewritten before they get here, and `ADDMOD` and `MULMOD` are [`apply_modular`]'s.
#[inline(always)]
pub fn apply(opcode: u8, a: &U256, b: &U256) -> Halves {
    let (x, y) = (halves(a), halves(b));
    match opcode {
        ADD => {
            let (low, carry) = x.1.overflowing_add(y.1);
            (x.0.wrapping_add(y.0).wrapping_add(carry.into()), low)
        }
        SUB => {
            let (low, borrow) = x.1.overflowing_sub(y.1);
            (x.0.wrapping_sub(y.0).wrapping_sub(borrow.into()), low)
        }
        OR => (x.0 | y.0, x.1 | y.1),
        AND => (x.0 & y.0, x.1 & y.1),
        _ => halves(&apply_rare(opcode, a, b)),
    }
}

/// `word` shifted down by `shift` bits, or up if that is negative, and then masked.
#[inline(always)]
pub fn masked(word: &U256, shift: i16, mask: &U256) -> Halves {
    let ((high, low), mask, bits) = (halves(word), halves(mask), shift.unsigned_abs() % 128);
    let (high, low) = match shift {
        0 => (high, low),
        // Packed fields mostly begin at a limb, and these are only moves.
        _ if shift == 64 => (high >> 64, low >> 64 | high << 64),
        _ if shift == -64 => (high << 64 | low >> 64, low << 64),
        -128 => (low, 0),
        1..128 => (high >> bits, low >> bits | high << (128 - bits)),
        128 => (0, high),
        129..256 => (0, high >> bits),
        -127..0 => (high << bits | low >> (128 - bits), low << bits),
        -255..-128 => (low << bits, 0),
        _ => (0, 0),
    };
    (high & mask.0, low & mask.1)
}

#[inline(never)]
fn apply_rare(opcode: u8, a: &U256, b: &U256) -> U256 {
    match opcode {
        XOR => *a ^ *b,
        LT => U256::from(a < b),
        EQ => U256::from(a == b),
        SHL => shift(a).map_or(U256::ZERO, |bits| *b << bits),
        SHR => shift(a).map_or(U256::ZERO, |bits| *b >> bits),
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

/// Whether [`apply`] has a result for it.
pub fn is_arithmetic(opcode: u8) -> bool {
    matches!(
        opcode,
        ADD | SUB
            | OR
            | AND
            | XOR
            | LT
            | EQ
            | SHL
            | SHR
            | MUL
            | DIV
            | MOD
            | SDIV
            | SMOD
            | EXP
            | SIGNEXTEND
            | SLT
            | BYTE
            | SAR
            | CLZ
    )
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
