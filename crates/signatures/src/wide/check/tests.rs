use alloy_primitives::{B256, Signature};
use proptest::prelude::*;
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, PublicKey, SecretKey};

use super::*;
use crate::wide::tests::{awkward, random};
use crate::wide::{AVX2_CHECKER, Avx2, IFMA_CHECKER, Ifma};
use crate::{Checked, check_all, library, prove_all, recover};

type Proven = (Signed, Proof);

fn borrowed(proven: &[Proven]) -> Vec<(&Signed, &Proof)> {
    proven.iter().map(|(signed, proof)| (signed, proof)).collect()
}

/// Every kind of vector that this processor has must give the verdict, with no recovery behind it.
fn assert_verdict(proven: &[Proven], right: bool) {
    let proven = borrowed(proven);
    assert!(!Ifma::is_available() || IFMA_CHECKER.confirms(&proven) == right, "IFMA");
    assert!(!Avx2::is_available() || AVX2_CHECKER.confirms(&proven) == right, "AVX2");
}

fn signed(word: impl Strategy<Value = U256> + Clone) -> impl Strategy<Value = Signed> {
    (word.clone(), word.clone(), any::<bool>(), word)
        .prop_map(|(r, s, parity, hash)| (Signature::new(r, s, parity), B256::from(hash)))
}

fn with_proofs(signed: Vec<Signed>) -> Vec<Proven> {
    signed.into_iter().filter_map(|signed| Some((signed, library::proof(&signed)?))).collect()
}

fn fresh(count: usize) -> Vec<Proven> {
    let word = || U256::from_be_bytes::<32>(rand::random());
    let draw = || (Signature::new(word(), word(), rand::random()), word().into());
    let proven = |signed| Some((signed, library::proof(&signed)?));
    std::iter::repeat_with(draw).filter_map(proven).take(count).collect()
}

fn multiple(scalar: u64) -> PublicKey {
    PublicKey::from_secret_key(
        &SecretKey::from_secret_bytes(U256::from(scalar).to_be_bytes()).unwrap(),
    )
}

fn with_key(proof: &Proof, key: &PublicKey) -> Proof {
    let mut proof = *proof;
    proof.0[..64].copy_from_slice(&library::coordinates(key));
    proof
}

fn key_of(proof: &Proof) -> PublicKey {
    PublicKey::from_slice(&[&[4], &proof.key()[..]].concat()).unwrap()
}

/// Ways to make a proof wrong, of which most leave every point on the curve.
fn forgeries(((signature, hash), proof): Proven) -> Vec<Proven> {
    let (r, s, v) = (signature.r(), signature.s(), signature.v());
    let [x, y, nonce_y] = [0, 1, 2].map(|place| proof.number(place));
    let mirrored = library::proof(&(Signature::new(r, s, !v), hash));
    let proofs = [
        [x, P - y, nonce_y],
        [x.mul_mod(BETA, P), y, nonce_y],
        [x, y, P - nonce_y],
        [x, y, nonce_y + U256::from(2)],
        [x, y + U256::ONE, nonce_y],
        [U256::ZERO, U256::ZERO, nonce_y],
        [r, nonce_y, nonce_y],
        [GENERATOR[0], GENERATOR[1], nonce_y],
        [U256::MAX; 3],
    ];
    let signatures = [(r, N - s, v), (r, U256::ZERO, v), (r, N, v), (r, s, !v)];
    (proofs.map(Proof::new).into_iter().chain(mirrored).map(|proof| ((signature, hash), proof)))
        .chain(signatures.map(|(r, s, v)| ((Signature::new(r, s, v), hash), proof)))
        .chain([((signature, hash ^ B256::with_last_byte(1)), proof)])
        .filter(|(signed, proof)| library::proof(signed) != Some(*proof))
        .collect()
}

/// The sizes reach every width of window that is ever the cheapest.
#[test]
fn right_proofs_pass_and_one_wrong_proof_fails_at_every_size() {
    let all = fresh(1500);
    for count in (1..40).chain((40..300).step_by(13)).chain([500, 1500]) {
        let mut proven = all[..count].to_vec();
        assert_verdict(&proven, true);
        let at = rand::random_range(0..count);
        for forgery in forgeries(proven[at]) {
            proven[at] = forgery;
            assert_verdict(&proven, false);
        }
    }
}

#[test]
fn repeated_and_opposite_points_pass() {
    let ((signature, hash), _) = fresh(1)[0];
    let (r, s, v) = (signature.r(), signature.s(), signature.v());
    let opposite = (Signature::new(r, s, !v), (N - reduced(&hash)).into());
    let twin = (Signature::new(r, N - s, !v), hash);
    assert_verdict(&with_proofs([(signature, hash), opposite, twin].repeat(100)), true);
}

#[test]
fn one_forgery_among_a_senders_signatures_fails() {
    let sign = |number: u8| {
        let secret = SecretKey::from_secret_bytes([1 + number % 3; 32]).unwrap();
        let hash = B256::repeat_byte(number);
        let signature =
            RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(hash.0), &secret);
        let (id, bytes) = signature.serialize_compact();
        (Signature::from_bytes_and_parity(&bytes, id.to_u8() == 1), hash)
    };
    let right = with_proofs((0..40).map(sign).collect());
    assert_verdict(&right, true);
    for at in [0, 20, 39] {
        for forgery in forgeries(right[at]) {
            assert_verdict(&[&right[..at], &[forgery], &right[at + 1..]].concat(), false);
        }
    }
}

/// Without secret coefficients, these two would pass.
#[test]
fn errors_that_cancel_each_other_fail() {
    let (signed, proof) = fresh(1)[0];
    let off_by =
        |point: PublicKey| (signed, with_key(&proof, &key_of(&proof).combine(&point).unwrap()));
    let pair = [off_by(multiple(5)), off_by(multiple(5).negate())];
    assert_verdict(&pair, false);
    if Avx2::is_available() {
        assert!(AVX2_CHECKER.0.cancel_out(&terms(&borrowed(&pair), || 7).unwrap()));
    }
}

#[test]
fn every_bit_of_a_coefficient_counts() {
    fn run<V: Vector>(checker: impl Fn() -> &'static Checker<V>) {
        for count in [1, 100, 400].into_iter().filter(|_| V::is_available()) {
            let right = fresh(count);
            let mut wrong = right.clone();
            wrong[0] = forgeries(right[0])[0];
            for coefficient in (0..64).map(|bit| 1 << bit).chain([i64::MAX, -1]) {
                let passes = |proven: &[Proven]| {
                    checker().0.cancel_out(&terms(&borrowed(proven), || coefficient).unwrap())
                };
                assert!(passes(&right) && !passes(&wrong), "{count} times {coefficient}");
            }
        }
    }
    run(|| &*IFMA_CHECKER);
    run(|| &*AVX2_CHECKER);
}

/// A coordinate plus P names the same point, but would hash to another address.
#[test]
fn a_key_that_is_not_reduced_fails() {
    let key = PublicKey::from_slice(&[&[2], &U256::ONE.to_be_bytes::<32>()[..]].concat()).unwrap();
    // R = Q + G signs the hash r with s = r.
    let nonce_point = library::coordinates(&key.combine(&multiple(1)).unwrap());
    let r = U256::from_be_slice(&nonce_point[..32]);
    let (signed, proof) =
        with_proofs(vec![(Signature::new(r, r, nonce_point[63] & 1 == 1), r.into())])[0];
    assert_eq!(proof.number(0), U256::ONE);
    assert_verdict(&[(signed, proof)], true);
    assert_verdict(
        &[(signed, Proof::new([P + U256::ONE, proof.number(1), proof.number(2)]))],
        false,
    );
}

/// Buckets that start at known points let R meet one, which zeroes a sum's coordinates.
#[test]
fn an_addition_that_fails_confirms_nothing() {
    fn run<V: Vector>() {
        let mut scalars = 0..;
        let adder = Adder::<V>::starting_at(|| multiple(3 + 1000 * scalars.next().unwrap()));
        let point = library::coordinates(&multiple(1003));
        let r = U256::from_be_slice(&point[..32]);
        let signed = (Signature::new(r, r >> 1, point[63] & 1 == 1), B256::repeat_byte(9));
        let right = with_proofs(vec![signed])[0];
        for (proven, coefficient) in [(right, 1), (right, -1), (forgeries(right)[0], -1)] {
            assert!(!adder.cancel_out(&terms(&borrowed(&[proven]), || coefficient).unwrap()));
        }
        assert!(adder.cancel_out(&terms(&borrowed(&[right]), || 2).unwrap()));
        let many = [vec![right], fresh(V::AFFINE_PROOFS_MIN)].concat();
        let passes =
            |coefficient| adder.cancel_out(&terms(&borrowed(&many), || coefficient).unwrap());
        assert_eq!([1, -1, 2].map(passes), [false, false, true]);
    }
    Ifma::is_available().then(run::<Ifma>);
    Avx2::is_available().then(run::<Avx2>);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn awkward_signatures_pass(signed in prop::collection::vec(signed(awkward()), 0..60)) {
        assert_verdict(&with_proofs(signed), true);
    }

    #[test]
    fn signers_are_the_librarys_whatever_the_proofs(
        items in prop::collection::vec((prop_oneof![signed(random()), signed(awkward())], 0..100usize), 0..80),
    ) {
        let signed: Vec<_> = items.iter().map(|(signed, _)| *signed).collect();
        let proven = prove_all(&signed);
        let mut spoiled = false;
        let mut claims = vec![];
        for ((signed, choice), proven) in items.into_iter().zip(proven) {
            prop_assert_eq!(proven, recover(&signed).zip(library::proof(&signed)));
            let proof = proven.map(|(_, proof)| proof);
            claims.push(match (choice, proof) {
                (0, _) => {
                    spoiled = true;
                    let forged = proof.map(|proof| forgeries((signed, proof)));
                    let forged = forged.map(|all| all[signed.1[0] as usize % all.len()]);
                    forged.map_or((signed, Some(Proof([1; 96]))), |(signed, proof)| (signed, Some(proof)))
                }
                (1..10, _) => (signed, None),
                _ => (signed, proof),
            });
        }
        let signers = claims.iter().map(|(signed, _)| recover(signed)).collect();
        prop_assert_eq!(check_all(&claims), Checked { signers, spoiled });
    }
}
