//! What peers send and the log stores. The first byte picks the decoder.
#![no_main]

use bytes::Bytes;
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Entry, Key, Refusal, Value, tagged};

/// Whatever is accepted has an encoding that decodes to itself.
fn check<T: Wire>(bytes: &Bytes) {
    if let Ok(value) = T::from_bytes(bytes) {
        let encoded = value.to_bytes();
        assert_eq!(T::from_bytes(&encoded).map(|again| again.to_bytes()), Ok(encoded));
    }
}

/// No orders make the cluster's state panic, or leave one that cannot be saved. Nor does the
/// file of retired programs, which becomes one.
fn apply_orders(bytes: &Bytes) {
    let old = [b"FWRETIRE\x01", &bytes[..]].concat();
    let _ =
        forewarn_audit::inherit_retirements(&[&old[..], blake3::hash(&old).as_bytes()].concat());
    let mut state = forewarn_cluster::ClusterState::default();
    for (index, order) in (1..).zip(Vec::from_bytes(bytes).unwrap_or_default()) {
        let _ = state.apply(index, &order);
        state.disabled_paths().end_of_sweep();
    }
    assert_eq!(Wire::from_bytes(&state.to_bytes()), Ok(state));
}

const DECODERS: [fn(&Bytes); 18] = [
    check::<Key>,
    check::<Value>,
    check::<forewarn_protocol::Forward>,
    check::<Entry>,
    check::<Refusal>,
    check::<forewarn_audit::Message>,
    check::<forewarn_block::Genesis>,
    check::<forewarn_cluster::ClusterState>,
    check::<forewarn_cluster::Order>,
    apply_orders,
    check::<forewarn_consensus::Message>,
    check::<forewarn_replication::Frame>,
    check::<forewarn_replica::Message>,
    check::<forewarn_protocol::Message>,
    check::<forewarn_protocol::Hint>,
    |bytes| drop(tagged::read::<forewarn_consensus::LogShape>(&mut Reader::new(bytes))),
    forewarn_rejoin::decode_each,
    check::<forewarn_state::Claim>,
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&choice, rest)) = input.split_first() {
        DECODERS[usize::from(choice) % DECODERS.len()](&Bytes::copy_from_slice(rest));
    }
});
