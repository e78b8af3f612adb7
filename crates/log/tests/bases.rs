//! A power cut between any two calls, while a log begins anew, copies its history back, and trims it.

use std::path::Path;

use forewarn_consensus::LogShape;
use forewarn_disk::simulated::{Memory, Tearing};
use forewarn_log::{Base, Log, LogReader, LogWriter, Result};
use forewarn_types::{Entry, LogId, Payload, Position};

const DIR: &str = "/log";

fn block(index: u64) -> Entry {
    let payload = Payload::Block { number: index, bytes: vec![index as u8; 300].into() };
    Entry { id: LogId { term: 1 + index / 7, index }, payload }
}

fn at(index: u64) -> Position {
    Position { index, block: index }
}

/// The new segments are cut in other places than the old.
fn move_base(writer: &mut LogWriter, log: &LogReader) -> Result<()> {
    let mut shape = LogShape::default();
    (1..=20).for_each(|index| shape.push(&block(index)));
    writer.rebase(&Base { after: at(20), shape })?;
    for after in [15, 10, 5, 0] {
        let mut segment = log.begin_earlier(at(after))?;
        segment.append(&Vec::from_iter(segment.lacking().map(block)))?;
        segment.finish()?;
    }
    log.trim(at(15))
}

#[test]
fn no_power_cut_makes_a_moving_base_look_like_damage() {
    for (seed, tearing) in (0..20).zip([Tearing::Ordered, Tearing::Unordered].into_iter().cycle()) {
        for changes in 0.. {
            let (memory, dir) = (Memory::new(seed), Path::new(DIR));
            Log::create_on(dir, &memory.disk(), None).unwrap();
            let (mut writer, log) = Log::open(dir, memory.disk()).unwrap();
            writer.set_segment_bytes(900);
            (1..=12).for_each(|index| writer.append(&[block(index)]).unwrap());
            memory.kill_after(changes);
            let has_ended = move_base(&mut writer, &log).is_ok();
            memory.cut_power(tearing);

            let (_, log) = Log::salvage(dir, memory.disk()).unwrap();
            log.verify().unwrap();
            assert_eq!(Log::loss(dir, &memory.disk()).unwrap(), None);
            assert!(log.end() == at(20) || (log.base(), log.end()) == (at(0), at(12)));
            if has_ended {
                assert_eq!(memory.disk().volume().list(dir).unwrap().len(), 3);
                break;
            }
        }
    }
}

#[test]
fn nor_does_one_while_the_links_of_an_earlier_release_are_dropped() {
    for (seed, tearing) in (0..20).zip([Tearing::Ordered, Tearing::Unordered].into_iter().cycle()) {
        for changes in 0.. {
            let (memory, dir, far) = (Memory::new(seed), Path::new(DIR), Path::new("/far"));
            let disk = memory.disk();
            Log::create_on(dir, &disk, None).unwrap();
            let (mut writer, log) = Log::open(dir, disk.clone()).unwrap();
            writer.set_segment_bytes(900);
            (1..=20).for_each(|index| writer.append(&[block(index)]).unwrap());
            disk.volume().create_dir_all(far).unwrap();
            for link in log.segments()[..4].iter().map(|it| log.segment_path(*it)) {
                let file = far.join(format!("tag-{}", link.file_name().unwrap().display()));
                disk.volume().rename(&link, &file).unwrap();
                disk.volume().symlink(&file, &link).unwrap();
            }
            [dir, far, Path::new("/")].iter().for_each(|it| disk.sync_dir(it).unwrap());
            let (base, files) = (log.starts()[3], log.tagged_files(far, "tag").unwrap());
            memory.kill_after(changes);
            let remove =
                |()| files.iter().try_for_each(|it| log.remove_if_before(it, base).map(drop));
            let has_ended = log.trim(base).and_then(remove).is_ok();
            assert!(!has_ended || log.tagged_files(far, "tag").unwrap() == files[..1]);
            memory.cut_power(tearing);

            let (_, log) = Log::salvage(dir, memory.disk()).unwrap();
            log.verify().unwrap();
            assert_eq!((Log::loss(dir, &memory.disk()).unwrap(), log.end()), (None, at(20)));
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn nor_does_one_while_the_base_rises_into_a_segment() {
    for (seed, tearing) in (0..20).zip([Tearing::Ordered, Tearing::Unordered].into_iter().cycle()) {
        for changes in 0.. {
            let (memory, dir) = (Memory::new(seed), Path::new(DIR));
            Log::create_on(dir, &memory.disk(), None).unwrap();
            let (mut writer, log) = Log::open(dir, memory.disk()).unwrap();
            writer.set_segment_bytes(1500);
            (1..=12).for_each(|index| writer.append(&[block(index)]).unwrap());
            let end = log.starts()[2];
            let after = at(end.index - 2);
            memory.kill_after(changes);
            let has_ended = log.raise_base_into(after, end).is_ok();
            assert!(!has_ended || log.base() == after && log.verify().is_ok());
            memory.cut_power(tearing);

            let (_, log) = Log::salvage(dir, memory.disk()).unwrap();
            log.verify().unwrap();
            assert_eq!((Log::loss(dir, &memory.disk()).unwrap(), log.end()), (None, at(12)));
            assert!(log.base() == after || log.base() == at(0) && !has_ended);
            if has_ended {
                break;
            }
        }
    }
}

/// It had entries 1 to 12, and has copied all after `copied` since its base rose.
fn rebased(memory: &Memory, copied: u64) -> LogReader {
    Log::create_on(Path::new(DIR), &memory.disk(), None).unwrap();
    let (mut writer, log) = Log::open(Path::new(DIR), memory.disk()).unwrap();
    writer.set_segment_bytes(1500);
    (1..=12).for_each(|index| writer.append(&[block(index)]).unwrap());
    let mut shape = LogShape::default();
    (1..=20).for_each(|index| shape.push(&block(index)));
    writer.rebase(&Base { after: at(20), shape }).unwrap();
    let mut segment = log.begin_earlier(at(copied)).unwrap();
    segment.append(&Vec::from_iter(segment.lacking().map(block))).unwrap();
    segment.finish().unwrap();
    log
}

fn take_back(log: &LogReader) -> Result<()> {
    let mut disowned = log.disowned();
    while disowned.take_back()? {}
    Ok(())
}

#[test]
fn a_log_takes_back_the_files_that_its_base_has_reached_whenever_the_power_fails() {
    for copied in 1..=13 {
        for changes in 0.. {
            let memory = Memory::new(copied);
            let log = rebased(&memory, copied);
            memory.kill_after(changes);
            let has_ended = take_back(&log).is_ok();
            memory.cut_power(Tearing::Unordered);

            let (_, log) = Log::salvage(Path::new(DIR), memory.disk()).unwrap();
            take_back(&log).and_then(|()| log.verify()).unwrap();
            assert_eq!(log.base(), at(if copied == 13 { 13 } else { 0 }));
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_damaged_file_is_not_taken_back() {
    let memory = Memory::new(0);
    let log = rebased(&memory, 12);
    memory.flip_bit(&Path::new(DIR).join(format!("{0:016}-{0:016}.log", 1)), 100);
    take_back(&log).and_then(|()| log.verify()).unwrap();
    assert!((1..12).contains(&log.base().index));
}

#[test]
#[should_panic(expected = "known bug L33-gap")]
fn the_files_before_a_gap_that_nobody_can_fill_still_give_their_blocks() {
    let log = rebased(&Memory::new(0), 13);
    take_back(&log).unwrap();
    assert!(log.disowned().newest().unwrap().is_some(), "the files are there");
    assert!(log.block(1).is_ok(), "known bug L33-gap: they are ignored");
}
