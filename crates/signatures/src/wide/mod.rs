//! Several recoveries at once, one in each lane of a vector.

mod avx2;
mod check;
mod crowd;
mod curve;
mod field;
mod ifma;
mod rows;
mod scalars;
mod sum;
mod vector;

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::array::from_fn;
use std::sync::LazyLock;

use alloy_primitives::U256;
use secp256k1::{PublicKey, SecretKey};

use self::avx2::Avx2;
use self::check::Checker;
use self::curve::{Affine, Jacobian, Table, y_squared};
use self::field::Field;
use self::ifma::Ifma;
use self::scalars::{Digits, NIBBLES, odd_digit};
use self::vector::{LANES_MAX, Vector};
use crate::{Proof, Signed};

/// A point's `x` and `y`, in one cache line.
#[repr(align(64))]
struct Coordinates([U256; 2]);

/// For each byte of a scalar, the generator times that byte's weight times 1, 3, .. 255. With
/// these, the generator's part needs no doubling. 256 KiB, from libsecp256k1.
static GENERATOR: LazyLock<Vec<[Coordinates; 128]>> = LazyLock::new(|| {
    let times_generator = |scalar: U256| {
        PublicKey::from_secret_key(
            &SecretKey::from_secret_bytes(scalar.to_be_bytes()).expect("in range"),
        )
    };
    let row = |byte: usize| {
        let weight = U256::ONE << (8 * byte);
        let (mut point, step) = (times_generator(weight), times_generator(weight << 1));
        from_fn(|_| {
            let bytes = point.serialize_uncompressed();
            point = point.combine(&step).expect("no small multiple is the identity");
            Coordinates([&bytes[1..33], &bytes[33..]].map(U256::from_be_slice))
        })
    };
    (0..32).map(row).collect()
});

static IFMA_CHECKER: LazyLock<Checker<Ifma>> = LazyLock::new(Checker::new);
static AVX2_CHECKER: LazyLock<Checker<Avx2>> = LazyLock::new(Checker::new);

/// Whether every proof is right, if there are enough for a check to cost less than recovery.
pub fn confirms(proven: &[(&Signed, &Proof)]) -> bool {
    if Ifma::is_available() {
        proven.len() >= Ifma::PROOFS_MIN && IFMA_CHECKER.confirms(proven)
    } else {
        Avx2::is_available() && proven.len() >= Avx2::PROOFS_MIN && AVX2_CHECKER.confirms(proven)
    }
}

/// Sets the proofs that it is sure of, and leaves the rest open.
pub fn recover(signed: &[Signed], proofs: &mut [Option<Proof>]) {
    if Ifma::is_available() {
        recover_in::<Ifma>(signed, proofs);
    } else if Avx2::is_available() {
        recover_in::<Avx2>(signed, proofs);
    }
}

fn recover_in<V: Vector>(signed: &[Signed], proofs: &mut [Option<Proof>]) {
    for (signed, proofs) in signed.chunks(V::LANES).zip(proofs.chunks_mut(V::LANES)) {
        if signed.len() >= V::SIGNATURES_MIN {
            proofs.copy_from_slice(&recover_lanes::<V>(signed)[..signed.len()]);
        }
    }
}

/// Takes at most a signature for each lane.
fn recover_lanes<V: Vector>(signed: &[Signed]) -> [Option<Proof>; LANES_MAX] {
    let digits = scalars::digits(signed);
    let (lifted, on_curve, coordinates) = V::enabled(
        #[inline(always)]
        || {
            let nonce_point = lift::<V>(signed);
            let key = multiply(nonce_point, &digits.map(Option::unwrap_or_default)).affine();
            let coordinates = [key.x.values(), key.y.values(), nonce_point.y.values()];
            (nonce_point.are_on_curve(), key.are_on_curve(), coordinates)
        },
    );
    from_fn(|lane| {
        (digits[lane].is_some() && lifted[lane] && on_curve[lane])
            .then(|| Proof::new(coordinates.map(|values| values[lane])))
    })
}

/// The point R that each signature's `r` and parity name. It is off the curve if there is none.
#[inline(always)]
fn lift<V: Vector>(signed: &[Signed]) -> Affine<V> {
    let x = Field::gather(|lane| signed.get(lane).map_or(U256::ZERO, |signed| signed.0.r()));
    let y = y_squared(x).root();
    let wrong_parity = y
        .values()
        .iter()
        .zip(signed)
        .enumerate()
        .map(|(lane, (y, (signature, _)))| u8::from(y.bit(0) != signature.v()) << lane)
        .sum();
    Affine { x, y: y.negate_in(wrong_parity) }
}

#[inline(always)]
fn multiply<V: Vector>(point: Affine<V>, digits: &[Digits; LANES_MAX]) -> Jacobian<V> {
    let table = Table::new(point);
    let nibbles = |half: usize, nibble: usize| {
        let digits = digits[..V::LANES].iter();
        digits.map(move |digits| digits.halves[half][nibble / 2] >> (nibble % 2 * 4) & 15)
    };
    let mut sum = Jacobian::new(table.pick(nibbles(0, NIBBLES - 1), false));
    sum.add(&table.pick(nibbles(1, NIBBLES - 1), true));
    let generator_pick = |byte: usize, lane: usize| odd_digit::<8>(digits[lane].generator[byte]);
    for nibble in (0..NIBBLES - 1).rev() {
        // The generator's table has left this core's cache since the last batch.
        for lane in 0..V::LANES {
            let point = &GENERATOR[nibble][generator_pick(nibble, lane).0];
            // SAFETY: every x86-64 processor has the instruction.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(point).cast()) };
        }
        for _ in 0..4 {
            sum.double();
        }
        for half in 0..2 {
            sum.add(&table.pick(nibbles(half, nibble), half == 1));
        }
    }
    table.restore(&mut sum);

    for (byte, row) in GENERATOR.iter().enumerate() {
        let x = Field::gather(|lane| row[generator_pick(byte, lane).0].0[0]);
        let y = Field::gather(|lane| row[generator_pick(byte, lane).0].0[1]);
        let negative = (0..V::LANES).map(|lane| u8::from(generator_pick(byte, lane).1) << lane);
        sum.add(&Affine { x, y: y.negate_in(negative.sum()) });
    }
    sum
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{B256, Signature};
    use proptest::prelude::*;

    use super::field::P;
    use super::scalars::N;
    use super::*;
    use crate::library;

    /// The `x` of the generator, so that R and G can be made to collide.
    fn generator_x() -> U256 {
        let one = SecretKey::from_secret_bytes(U256::ONE.to_be_bytes()).unwrap();
        U256::from_be_slice(&PublicKey::from_secret_key(&one).serialize()[1..])
    }

    pub fn random() -> impl Strategy<Value = U256> + Clone {
        any::<[u8; 32]>().prop_map(U256::from_be_bytes)
    }

    pub fn awkward() -> impl Strategy<Value = U256> + Clone {
        let landmarks = vec![
            U256::ZERO,
            N,
            N >> 1,
            P,
            U256::ONE << 128,
            U256::ONE << 255,
            generator_x(),
            N - generator_x(),
        ];
        let near = (prop::sample::select(landmarks), 0..5u64)
            .prop_map(|(landmark, offset)| landmark + U256::from(offset) - U256::from(2));
        prop_oneof![3 => near, 1 => Just(generator_x()), 1 => random()]
    }

    fn batch(word: impl Strategy<Value = U256> + Clone) -> impl Strategy<Value = Vec<Signed>> {
        let one = (word.clone(), word.clone(), any::<bool>(), word)
            .prop_map(|(r, s, parity, hash)| (Signature::new(r, s, parity), B256::from(hash)));
        prop::collection::vec(one, 0..=20)
    }

    /// Each signer that `V` finds is the library's. If `finds_all`, it may leave open only a last few
    /// that are not worth a vector. Returns what it found.
    fn check<V: Vector>(signed: &[Signed], finds_all: bool) -> Option<Vec<Option<Proof>>> {
        let mut signers = vec![None; signed.len()];
        V::is_available().then(|| recover_in::<V>(signed, &mut signers))?;
        let left_over = signed.len() % V::LANES;
        let due = signed.len() - if left_over <= 2 { left_over } else { 0 };
        for (at, (signed, signer)) in signed.iter().zip(&signers).enumerate() {
            assert!(
                *signer == library::proof(signed) || signer.is_none() && !(finds_all && at < due)
            );
        }
        Some(signers)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        /// Half of random signatures have a signer, and the wide path must find them all by itself.
        #[test]
        fn ordinary_signatures_get_the_librarys_answer(signed in batch(random())) {
            let widest = check::<Ifma>(&signed, true).or(check::<Avx2>(&signed, true));
            let mut signers = vec![None; signed.len()];
            recover(&signed, &mut signers);
            prop_assert_eq!(signers, widest.unwrap_or(vec![None; signed.len()]));
        }

        #[test]
        fn awkward_ones_do_once_the_library_has_had_the_last_word(signed in batch(awkward())) {
            check::<Ifma>(&signed, false);
            check::<Avx2>(&signed, false);
            prop_assert_eq!(crate::recover_all(&signed), signed.iter().map(crate::recover).collect::<Vec<_>>());
        }
    }
}
