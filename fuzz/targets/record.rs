//! The input as a node's record: as it is, and with a sound checksum on each line.
#![no_main]

use forewarn_recovery::Note;

libfuzzer_sys::fuzz_target!(|input: &str| {
    let sound = String::from_iter(input.lines().map(|it| Note::line(it, "cluster")));
    if let Some(note) = Note::decode([input, &sound], "cluster") {
        assert_eq!(Note::decode([&note.encode("cluster"), ""], "cluster"), Some(note));
    }
});
