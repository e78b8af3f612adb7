//! Recovery by libsecp256k1, which is the authority.

use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey};

use crate::{Key, Proof, Signed};

/// The signer's key, or `None` if the signature is not one that any key could have made.
pub fn key((signature, hash): &Signed) -> Option<Key> {
    let id = if signature.v() { RecoveryId::One } else { RecoveryId::Zero };
    let signature = RecoverableSignature::from_compact(&signature.as_bytes()[..64], id).ok()?;
    Some(coordinates(&signature.recover(Message::from_digest(hash.0)).ok()?))
}

/// It costs a square root more than [`key`].
pub fn proof(signed @ (signature, _): &Signed) -> Option<Proof> {
    let mut proof = [0; Proof::BYTES];
    proof[..64].copy_from_slice(&key(signed)?);
    let mut compressed = [2 + u8::from(signature.v()); 33];
    compressed[1..].copy_from_slice(&signature.r().to_be_bytes::<32>());
    proof[64..].copy_from_slice(&coordinates(&PublicKey::from_slice(&compressed).ok()?)[32..]);
    Some(Proof(proof))
}

pub fn coordinates(point: &PublicKey) -> Key {
    let [_, coordinates @ ..] = point.serialize_uncompressed();
    coordinates
}
