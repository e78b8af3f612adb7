//! Bad sectors where the log must write, and in a footer.

use std::path::Path;

use forewarn_disk::simulated::Memory;
use forewarn_log::{Log, LogReader, LogWriter};
use forewarn_types::{Entry, LogId, Payload};

fn block(index: u64) -> Entry {
    let payload = Payload::Block { number: index, bytes: vec![index as u8; 1500].into() };
    Entry { id: LogId { term: 1, index }, payload }
}

/// Its first segment is sealed after ten blocks, and its last sector is bad.
fn spoilt_after(blocks: u64) -> (Memory, LogWriter, LogReader) {
    let (memory, dir) = (Memory::new(0), Path::new("/log"));
    Log::create_on(dir, &memory.disk(), None).unwrap();
    let (mut writer, log) = Log::open(dir, memory.disk()).unwrap();
    writer.set_segment_bytes(15_000);
    (1..=blocks).for_each(|index| writer.append(&[block(index)]).unwrap());
    let file = log.segment_path(1);
    memory.spoil_sector(&file, memory.disk().open(&file).unwrap().size().unwrap() - 1);
    (memory, writer, log)
}

#[test]
fn an_append_gets_past_a_bad_sector_at_the_end_and_restores_it() {
    for blocks in 1..=10 {
        let (_, mut writer, log) = spoilt_after(blocks);
        writer.append(&[block(blocks + 1)]).unwrap();
        log.verify().unwrap();
    }
}

#[test]
fn a_log_that_is_cut_back_into_a_bad_sector_asks_to_be_opened_again() {
    let (memory, mut writer, log) = spoilt_after(5);
    let file = log.segment_path(1);
    let length = || memory.disk().open(&file).unwrap().size().unwrap();
    let end = length();
    (6..=9).for_each(|index| writer.append(&[block(index)]).unwrap());
    memory.spoil_sector(&file, end - 1);
    assert!(!log.ends_in_a_bad_sector());
    let _ = writer.truncate_after(5);
    assert!(writer.append(&[block(6)]).is_err() && log.ends_in_a_bad_sector());
    memory.heal_sectors();
    writer.append(&[block(6)]).unwrap();
    assert!(!log.ends_in_a_bad_sector());
}

#[test]
fn a_segment_whose_footer_cannot_be_read_gives_its_records_and_calls_none_damaged() {
    let (memory, _, log) = spoilt_after(11);
    assert_eq!(log.entries(1, 1).unwrap(), [block(1)]);
    assert!(log.entries(10, 1).unwrap_err().is_failed_read());
    memory.heal_sectors();
    assert_eq!(log.entries(10, 1).unwrap(), [block(10)]);
}
