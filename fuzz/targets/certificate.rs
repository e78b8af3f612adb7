//! The input as the certificate that a stranger shows.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(subject) = forewarn_peers::Subject::of(input) {
        assert!(subject.names().iter().all(|it| it.ends_with(".forewarn")));
        assert!(subject.validity.is_ending(u64::MAX));
    }
});
