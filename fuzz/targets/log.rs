//! The input as a segment's records, as its footer, and as the term file.
#![no_main]

use std::sync::LazyLock;

use forewarn_disk::Disk;

static DISK: LazyLock<Disk> = LazyLock::new(|| Disk::cached().unwrap());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    forewarn_log::fuzzing::decode(input, tempfile::tempdir().unwrap().path(), &DISK);
});
