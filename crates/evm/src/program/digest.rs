//! The costly functions from bytes to one word, singly or for a whole batch of runs.

use std::ops::Range;

use alloy_primitives::{B256, Signature, U256, keccak256};
use forewarn_signatures::{Signed, recover_all};
use revm::precompile::{hash, secp256k1, secp256r1};

use super::path::Digesting;
use super::word::from_address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Digest {
    Keccak,
    Sha256,
    /// The `ecrecover` precompile, with zero for its empty answer. An address of zero would take a
    /// preimage of 160 bits of Keccak.
    Recover,
    /// The `P256VERIFY` precompile, with zero for its empty answer.
    Verify,
}

impl Digest {
    pub fn checks_signature(self) -> bool {
        matches!(self, Self::Recover | Self::Verify)
    }

    /// Roughly, in operations.
    pub fn work(self, bytes: usize) -> usize {
        match self {
            Self::Keccak | Self::Sha256 => 40 + bytes / 3,
            Self::Recover => 3_000,
            Self::Verify => 10_000,
        }
    }

    pub fn of(self, input: &[u8]) -> U256 {
        let precompile = match self {
            Self::Keccak => return keccak256(input).into(),
            Self::Sha256 => hash::sha256_run,
            Self::Recover => secp256k1::ec_recover_run,
            Self::Verify => secp256r1::p256_verify_osaka,
        };
        U256::from_be_slice(&precompile(input, u64::MAX).expect("it has all the gas").bytes)
    }
}

/// Digests that are put off until they can be computed side by side.
#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    jobs: Vec<Job>,
}

struct Job {
    digest: Digest,
    input: Range<usize>,
    place: (usize, usize),
    output: B256,
}

impl Batch {
    /// `place` comes back with the result, and says where it belongs.
    pub fn push(&mut self, step: &Digesting, words: &[U256], place: (usize, usize)) {
        let start = self.bytes.len();
        step.input.append_to(&mut self.bytes, |at| &words[at]);
        let input = start..self.bytes.len();
        self.jobs.push(Job { digest: step.digest, input, place, output: B256::ZERO });
    }

    /// Computes them all, and leaves the batch empty.
    pub fn finish(&mut self, mut done: impl FnMut((usize, usize), U256)) {
        let Self { bytes, jobs } = self;
        let hashes = jobs.iter_mut().filter(|job| job.digest == Digest::Keccak);
        forewarn_keccak::hash_each(hashes.map(|job| (&bytes[job.input.clone()], &mut job.output)));
        let (mut signed, mut signers) = (Vec::new(), Vec::new());
        for job in jobs.iter_mut().filter(|job| job.digest != Digest::Keccak) {
            let input = &bytes[job.input.clone()];
            match Some(input).filter(|_| job.digest == Digest::Recover).and_then(parse_signed) {
                Some(signature) => {
                    signed.push(signature);
                    signers.push(&mut job.output);
                }
                None => job.output = job.digest.of(input).into(),
            }
        }
        if !signed.is_empty() {
            for (output, signer) in signers.into_iter().zip(recover_all(&signed)) {
                *output = signer.map_or(U256::ZERO, from_address).into();
            }
        }
        jobs.iter().for_each(|job| done(job.place, job.output.into()));
        jobs.clear();
        bytes.clear();
    }
}

/// The input of `ecrecover`, if it has the form of a transaction's signature. The rest is revm's.
pub fn parse_signed(input: &[u8]) -> Option<Signed> {
    let ([hash, v, r, s], []) = input.as_chunks::<32>() else { return None };
    let [v, r, s] = [v, r, s].map(|word| U256::from_be_bytes(*word));
    let odd = [27, 28].iter().position(|&known| v == U256::from(known))? == 1;
    let signature = Signature::new(r, s, odd);
    signature.normalize_s().is_none().then_some((signature, hash.into()))
}
