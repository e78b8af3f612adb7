//! Recovers the signers of secp256k1 signatures.
//!
//! libsecp256k1 is the authority: [`recover`] is a call to it. Recovery is the largest cost of a
//! payment, though, so [`recover_all`] works out eight at once on processors with AVX-512 IFMA,
//! in about the time that the library takes for one. With only AVX2 it works out four.
//!
//! Checking a key is cheaper still than finding it. A follower finds keys with [`prove_all`], and
//! the leader checks a whole batch of them with [`check_all`].
//!
//! The wide path never says "invalid", and never has the last word on an unusual case. It returns a
//! key only if that key lies on the curve, which a slip in the curve's arithmetic would not survive.
//! Everything else goes to the library. Its inputs are public, so it need not run in constant time.

mod library;
#[cfg(target_arch = "x86_64")]
mod wide;

#[cfg(not(target_arch = "x86_64"))]
mod wide {
    use crate::{Proof, Signed};

    pub fn confirms(_: &[(&Signed, &Proof)]) -> bool {
        false
    }

    pub fn recover(_: &[Signed], _: &mut [Option<Proof>]) {}
}

use alloy_primitives::{Address, B256, Signature};
use forewarn_keccak::hash_all;

/// A signature, and the hash that it signs.
pub type Signed = (Signature, B256);

/// A public key's `x` and `y`, big-endian.
type Key = [u8; 64];

/// What makes a signature cheap to check. Each valid signature has exactly one.
///
/// It is three big-endian numbers of 32 bytes: the key's `x` and `y`, and the `y` of the point R
/// that the signature names. This is also its form on the wire, and any bytes are safe to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof(pub [u8; Proof::BYTES]);

impl Proof {
    pub const BYTES: usize = 96;

    fn key(&self) -> Key {
        *self.0.first_chunk().expect("the key comes first")
    }
}

/// What [`check_all`] found.
#[derive(Debug, PartialEq, Eq)]
pub struct Checked {
    pub signers: Vec<Option<Address>>,
    /// Whether any proof was wrong. No choice of signatures makes right proofs look spoiled.
    pub spoiled: bool,
}

/// The signer, or `None` if the signature is not one that any key could have made.
pub fn recover(signed: &Signed) -> Option<Address> {
    Some(Address::from_raw_public_key(&library::key(signed)?))
}

/// [`recover`] for each. It is fastest for multiples of eight.
pub fn recover_all(signed: &[Signed]) -> Vec<Option<Address>> {
    let key = |(signed, proof): (_, Option<Proof>)| {
        proof.map(|proof| proof.key()).or_else(|| library::key(signed))
    };
    addresses(&signed.iter().zip(wide_proofs(signed)).map(key).collect::<Vec<_>>())
}

/// [`recover_all`], with each signature's proof.
pub fn prove_all(signed: &[Signed]) -> Vec<Option<(Address, Proof)>> {
    let proofs: Vec<_> = (signed.iter().zip(wide_proofs(signed)))
        .map(|(signed, proof)| proof.or_else(|| library::proof(signed)))
        .collect();
    let keys: Vec<_> = proofs.iter().map(|proof| proof.as_ref().map(Proof::key)).collect();
    addresses(&keys).into_iter().zip(proofs).map(|(signer, proof)| signer.zip(proof)).collect()
}

/// [`recover`] for each, whatever the proofs are.
///
/// It checks the proofs all at once where that is cheaper than recovery. If one is wrong, the check
/// passes with a chance of at most 2^-64 (journal/batch-signatures.md), and otherwise every key is
/// recovered. So the worst that proofs can cost is one check.
pub fn check_all(claims: &[(Signed, Option<Proof>)]) -> Checked {
    let mut proven = Vec::with_capacity(claims.len());
    proven.extend(claims.iter().filter_map(|(signed, proof)| Some((signed, proof.as_ref()?))));
    let confirmed = wide::confirms(&proven);
    let open = claims.iter().filter(|(_, proof)| !confirmed || proof.is_none());
    let open: Vec<_> = open.map(|(signed, _)| *signed).collect();
    let mut found = wide_proofs(&open).into_iter();
    let mut spoiled = false;
    let key = |(signed, claim): &(Signed, Option<Proof>)| match claim {
        Some(claim) if confirmed => Some(claim.key()),
        Some(claim) => {
            let proof = found.next().flatten().or_else(|| library::proof(signed));
            spoiled |= proof != Some(*claim);
            proof.map(|proof| proof.key())
        }
        None => found.next().flatten().map(|proof| proof.key()).or_else(|| library::key(signed)),
    };
    Checked { signers: addresses(&claims.iter().map(key).collect::<Vec<_>>()), spoiled }
}

/// The proofs that the wide path is sure of.
fn wide_proofs(signed: &[Signed]) -> Vec<Option<Proof>> {
    let mut proofs = vec![None; signed.len()];
    wide::recover(signed, &mut proofs);
    proofs
}

fn addresses(keys: &[Option<Key>]) -> Vec<Option<Address>> {
    let mut hashes = hash_all(keys.iter().flatten().map(|key| &key[..])).into_iter();
    keys.iter().map(|key| key.and_then(|_| hashes.next()).map(Address::from_word)).collect()
}
