//! The batched recovery that programs and the leader use, against revm's `ecrecover`, on signatures
//! whose point R has a known logarithm. Their partial sums then meet, double and cancel.

use alloy_primitives::{Address, Signature, U256, uint};
use forewarn_conformance::registers::{Choices, ORDER};
use forewarn_signatures::{Proof, Signed, check_all, prove_all, recover_all};
use revm::precompile::secp256k1::ec_recover_run;
use secp256k1::{PublicKey, SecretKey};

use crate::try_seeds;

/// The field's size, and the scalar by which the curve's endomorphism multiplies.
const PRIME: U256 = uint!(0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f_U256);
const LAMBDA: U256 = uint!(0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72_U256);

fn negated(scalar: U256) -> U256 {
    (ORDER - scalar) % ORDER
}

/// One with few digits, in the windows of a ladder.
fn sparse(dice: &mut Choices) -> U256 {
    let size = match dice.below(6) {
        0 => U256::from(dice.below(40)),
        1 => U256::from(dice.below(512)) << (8 * dice.below(32)),
        2 => U256::from(dice.below(32)) << (4 * dice.below(34)),
        3 => dice.mask(),
        4 => U256::ONE,
        _ => dice.word(),
    } % ORDER;
    if dice.one_in(2) { negated(size) } else { size }
}

fn scalar(dice: &mut Choices) -> U256 {
    let (a, b) = (sparse(dice), sparse(dice));
    match dice.below(6) {
        0 => a.mul_mod(LAMBDA, ORDER),
        1 => a.add_mod(b.mul_mod(LAMBDA, ORDER), ORDER),
        2 => a.add_mod(b, ORDER),
        3 => a.mul_mod(b.inv_mod(ORDER).unwrap_or_default(), ORDER),
        _ => a,
    }
}

fn near_an_edge(dice: &mut Choices) -> U256 {
    if !dice.one_in(3) {
        return dice.word();
    }
    dice.pick(&[ORDER, PRIME, PRIME - ORDER, U256::ZERO]) + U256::from(dice.below(9))
        - U256::from(4)
}

/// The key is `of_g` G + `of_r` R. That is aimed at infinity, at a doubling, or just beside them.
fn colliding(dice: &mut Choices) -> Option<Signed> {
    let logarithm = scalar(dice);
    let secret = SecretKey::from_secret_bytes(logarithm.to_be_bytes()).ok()?;
    let [parity, x @ ..] = PublicKey::from_secret_key(&secret).serialize();
    let (r, of_r) = (U256::from_be_bytes(x), scalar(dice));
    let same = of_r.mul_mod(logarithm, ORDER);
    let of_g = match dice.below(6) {
        0 => negated(same),
        1 => same,
        2 => negated(same).add_mod(scalar(dice), ORDER),
        3 => same.add_mod(scalar(dice), ORDER),
        _ => scalar(dice),
    };
    let hash = negated(of_g).mul_mod(r, ORDER);
    let hash = hash.checked_add(ORDER).filter(|_| dice.one_in(2)).unwrap_or(hash);
    Some((Signature::new(r, of_r.mul_mod(r, ORDER), parity == 3), hash.into()))
}

fn batch(dice: &mut Choices) -> Vec<Signed> {
    let (count, mut all) =
        (dice.pick(&[2, 3, 7, 8, 9, 10, 17, 40, 100, 256]), Vec::<Signed>::new());
    while all.len() < count {
        if !all.is_empty() && dice.one_in(10) {
            let (signature, hash) = dice.pick(&all);
            all.push((signature.with_parity(dice.one_in(2)), hash));
        } else if dice.one_in(8) {
            let [r, s, hash] = [(); 3].map(|()| near_an_edge(dice));
            all.push((Signature::new(r, s, dice.one_in(2)), hash.into()));
        } else {
            all.extend(colliding(dice));
        }
    }
    all
}

fn ecrecover((signature, hash): &Signed) -> Option<Address> {
    let words = [U256::from(27 + u8::from(signature.v())), signature.r(), signature.s()];
    let input =
        [hash.as_slice(), words.map(|word| word.to_be_bytes::<32>()).as_flattened()].concat();
    let output = ec_recover_run(&input, u64::MAX).unwrap().bytes;
    output.get(12..).map(Address::from_slice)
}

/// Takes another's proof or key, or mirrors one of its points.
fn spoil(dice: &mut Choices, proof: Option<Proof>, other: Option<Proof>) -> Option<Proof> {
    let mut proof = proof.filter(|_| !dice.one_in(3)).or(other)?;
    match other.filter(|_| dice.one_in(2)) {
        Some(other) => proof.0[..64].copy_from_slice(&other.0[..64]),
        None => {
            let y = &mut proof.0[dice.pick(&[32, 64])..][..32];
            y.copy_from_slice(&(PRIME - U256::from_be_slice(y)).to_be_bytes::<32>());
        }
    }
    Some(proof)
}

/// Returns how many signatures it tried, and how many of them had a signer.
fn try_batch(seed: u64) -> (u64, u64) {
    let dice = &mut Choices::new(seed, vec![Address::ZERO]);
    let all = batch(dice);
    let truth: Vec<_> = all.iter().map(ecrecover).collect();
    assert_eq!(recover_all(&all), truth);
    let (signers, proofs): (Vec<_>, Vec<_>) =
        prove_all(&all).into_iter().map(Option::unzip).unzip();
    assert_eq!(signers, truth);
    let mut claims: Vec<_> = all.iter().copied().zip(proofs).collect();
    let checked = check_all(&claims);
    assert_eq!((checked.spoiled, &checked.signers), (false, &truth));
    for _ in 0..=dice.below(2) {
        let (at, other) = (dice.below(claims.len()), dice.pick(&claims).1);
        claims[at].1 = spoil(dice, claims[at].1, other);
    }
    assert_eq!(check_all(&claims).signers, truth);
    (all.len() as u64, truth.iter().flatten().count() as u64)
}

#[test]
fn batches_of_colliding_signatures_give_revms_signers() {
    let (tried, valid) = try_seeds(500, try_batch);
    assert!(valid * 2 > tried, "only {valid} of {tried} were valid");
}
