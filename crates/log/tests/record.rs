//! The record of a loss, and its migration, on a simulated volume.

use std::path::Path;

use forewarn_disk::simulated::{Faults, Memory, Tearing};
use forewarn_log::{Error, Log, Loss};
use forewarn_types::tagged;

const OLD_MARKS: [&str; 2] = ["/data/copied", "/data/log/garbled"];

fn dir() -> &'static Path {
    "/data/log".as_ref()
}

fn with_log(seed: u64) -> Memory {
    let memory = Memory::new(seed);
    Log::create_on(dir(), &memory.disk(), None).unwrap();
    memory.disk().sync_dir("/").unwrap();
    memory
}

fn loss(memory: &Memory) -> Option<Loss> {
    Log::loss(dir(), &memory.disk()).unwrap()
}

#[test]
fn the_first_loss_is_kept_through_power_cuts_until_it_is_cleared() {
    let memory = with_log(0);
    assert_eq!(loss(&memory), None);
    for later in [Loss::OldLog, Loss::BadSectors] {
        Log::mark_loss(dir(), &memory.disk(), later).unwrap();
        memory.cut_power(Tearing::Unordered);
        assert_eq!(loss(&memory), Some(Loss::OldLog));
    }
    Log::clear_loss(dir(), &memory.disk()).unwrap();
    memory.cut_power(Tearing::Unordered);
    assert_eq!(loss(&memory), None);
}

#[test]
fn either_copy_gives_the_loss_and_a_record_with_neither_still_counts() {
    for harm in [Memory::flip_bit, Memory::spoil_sector] {
        for (one, other) in [(5, 4101), (4101, 5)] {
            let (memory, file) = (with_log(0), Log::record_file(dir()));
            Log::mark_loss(dir(), &memory.disk(), Loss::NoLog).unwrap();
            for (offset, left) in [(one, Loss::NoLog), (other, Loss::Unknown)] {
                harm(&memory, &file, offset);
                memory.cut_power(Tearing::Unordered);
                assert_eq!(loss(&memory), Some(left));
            }
        }
    }
}

#[test]
fn an_earlier_releases_mark_survives_a_power_cut_at_any_point_of_its_migration() {
    for (seed, mark) in (0..40).zip(OLD_MARKS.iter().cycle()) {
        for changes in 0.. {
            let memory = with_log(seed);
            memory.disk().replace(mark, b"").unwrap();
            memory.kill_after(changes);
            let has_ended = Log::migrate_marks(dir(), &memory.disk()).is_ok();
            memory.cut_power(Tearing::Unordered);
            assert_eq!(loss(&memory), Some(Loss::Unknown), "{mark}, after {changes} changes");
            Log::migrate_marks(dir(), &memory.disk()).unwrap();
            assert!(!memory.disk().volume().exists(mark.as_ref()).unwrap());
            assert_eq!(loss(&memory), Some(Loss::Unknown));
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_mark_that_there_is_no_room_to_migrate_counts_until_it_is_cleared() {
    for mark in OLD_MARKS {
        let memory = with_log(0);
        memory.disk().replace(mark, b"").unwrap();
        memory.set_faults(Faults { room_bytes: Some(0), ..Faults::default() });
        assert!(Log::migrate_marks(dir(), &memory.disk()).is_err());
        assert_eq!(loss(&memory), Some(Loss::Unknown));
        Log::clear_loss(dir(), &memory.disk()).unwrap();
        memory.cut_power(Tearing::Unordered);
        assert_eq!(loss(&memory), None);
    }
}

#[test]
fn a_later_versions_record_is_neither_replaced_nor_cleared() {
    let (disk, sealed) = (with_log(0).disk(), tagged::seal(b"FWLOGRC\x02", &7u8));
    disk.replace(Log::record_file(dir()), &[&[sealed.len() as u8, 0][..], &sealed].concat())
        .unwrap();
    assert!(matches!(Log::mark_loss(dir(), &disk, Loss::NoLog), Err(Error::TooNew(_))));
    assert!(matches!(Log::clear_loss(dir(), &disk), Err(Error::TooNew(_))));
}
