//! Stand-ins for tests and fuzzing.

mod chain;
mod memory;
mod server;
mod watched;

use std::sync::Arc;

pub use chain::Chain;
pub use memory::{Memory, Mishap, Shelf, Verb};
pub use server::S3Server;
pub use watched::Watched;

use crate::backup::protocol::{Gift, Question};
use crate::head::Head;
use crate::{Checkpoint, Seal, SecretKey, checkpoint, encrypted, part, remote};

/// Gives `input` to each decoder.
pub fn decode(input: &[u8]) {
    if let Ok(seal) = minicbor::decode::<Seal>(input) {
        assert_eq!(Seal::decode(&seal.encode()).ok().as_ref(), Some(&seal));
        seal.names().for_each(|name| _ = name.to_string());
    }
    let _ = (Seal::decode(input), minicbor::decode::<Checkpoint>(input));
    let _ = minicbor::decode::<Head>(input);
    let _ = (minicbor::decode::<Question>(input), minicbor::decode::<Gift>(input));
    let _ = checkpoint::entries(&[b"FWSTATE\x02", input].concat(), |_, _| ());
    let _ = checkpoint::entries(&checkpoint::compressed(input).expect("it fits"), |_, _| ());
    let plain = Arc::<Memory>::default();
    let secret = encrypted(plain.clone(), &SecretKey([7; 32]));
    secret.replace("one", input.to_vec().into()).expect("it is in memory");
    plain.shelf().objects.insert("other".into(), input.to_vec().into());
    assert_eq!(secret.get("one", 0..1 << 30).ok().flatten().as_deref(), Some(input));
    assert!(secret.get("other", 0..1 << 30).ok().flatten().is_none_or(|it| it.is_empty()));
    let volume = crate::Archive::known(secret, "", &Default::default(), Default::default());
    let _ = remote::outcome(&remote::reply(Some(&volume), input).into());
    let _ = remote::outcome(&input.to_vec().into());
    let _ = crate::thin::source_of(input);
    for table in [input, &[b"FWPART\0\x01", input].concat()] {
        let rows = part::blocks(table).unwrap_or_default();
        assert!(rows.is_sorted_by(|one, next| one.range.end <= next.range.start));
    }
}
