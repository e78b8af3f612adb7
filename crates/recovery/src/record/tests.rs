use forewarn_disk::Fault;
use forewarn_disk::simulated::{Memory, Tearing};
use forewarn_types::Member;

use super::*;

const PATH: &str = "/node/remembered";
const ID: LogId = LogId { term: 3, index: 77 };

fn members() -> Members {
    Members((0..5).map(|id| Member::new(id, String::new())).collect())
}

fn read_as(cluster: &str, memory: &Memory) -> Result<NodeRecord> {
    let place = Place { path: PATH.into(), cluster: cluster.into(), ..Place::default() };
    NodeRecord::read(memory.disk(), place)
}

fn read(memory: &Memory) -> NodeRecord {
    read_as("own", memory).unwrap()
}

fn with_file(seed: u64, bytes: &[u8]) -> Memory {
    let memory = Memory::new(seed);
    memory.disk().volume().create_dir("/node".as_ref()).unwrap();
    memory.disk().sync_dir("/").and_then(|()| memory.disk().replace(PATH, bytes)).unwrap();
    memory
}

/// Both copies name [`ID`].
fn synced(memory: &Memory) -> NodeRecord {
    let record = read(memory);
    record.origin(true);
    (0..2).for_each(|now_ms| record.write(now_ms, ID, &members()).unwrap());
    record
}

fn lines(all: &[&str]) -> Vec<u8> {
    let line = |it| format!("{it} {}\n", alloy_primitives::keccak256(format!("{it}own")));
    String::from_iter(all.iter().map(line)).into()
}

#[test]
fn a_record_that_is_damaged_or_of_another_cluster_claims_nothing() {
    let sound = lines(&["00000000000000000003 00000000000000000077"]);
    assert_eq!(read(&with_file(0, &sound)).past.remembered, ID);
    assert_eq!(read_as("other", &with_file(0, &sound)).unwrap().past, Past::default());
    for at in 0..sound.len() {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        assert_eq!(read(&with_file(0, &bytes)).past, Past::default());
    }
    let memory = with_file(0, &[0xff; 4096]);
    synced(&memory);
    assert_eq!(read(&memory).past.remembered, ID);
}

#[test]
fn what_the_others_have_synced_outlasts_a_restart_unless_it_is_damaged() {
    let memory = with_file(0, b"");
    for noted in [LogId { term: 1 << 40, index: 5 }, ID] {
        let (own, heard) =
            (read(&memory), DiskReport { noted, applied: LogId { index: 90, ..noted } });
        assert!(own.hear_disk(0, 7, heard) && !own.hear_disk(0, 7, heard));
        assert!(!own.hear_disk(0, 7, DiskReport::default()));
        own.write(0, ID, &members()).unwrap();
        assert_eq!(read(&memory).past.disk_reports, [(7, heard)].into());
        assert_eq!(own.told(), DiskReport { noted: LogId::default(), applied: ID });
    }
    let text = String::from_utf8(memory.disk().volume().read(PATH.as_ref()).unwrap()).unwrap();
    let past = read(&with_file(0, text.replace("7 3 77 ", "7 3 78 ").as_bytes())).past;
    assert_eq!((past.disk_reports.len(), past.remembered), (0, ID));
}

#[test]
fn the_second_copy_stands_in_for_a_first_that_is_damaged_or_unreadable() {
    for is_unread in [false, true] {
        let memory = with_file(0, b"");
        synced(&memory);
        [Memory::flip_bit, Memory::spoil_sector][usize::from(is_unread)](&memory, PATH.as_ref(), 9);
        memory.cut_power(Tearing::Unordered);
        let record = read(&memory);
        assert_eq!((record.past.remembered, record.is_unread), (ID, is_unread));
        assert_eq!(record.origin(true), Origin::Original);
    }
}

#[test]
fn an_earlier_releases_file_loses_nothing_to_a_power_cut_at_any_point_of_its_first_writes() {
    for (seed, changes) in (0..200).zip((0..10).cycle()) {
        let memory = with_file(seed, b"");
        let born_ns = memory.disk().volume().stat(PATH.as_ref()).unwrap().unwrap().born_ns;
        let old = [
            "00000000000000000003 00000000000000000070",
            &format!("{born_ns:020} 0"),
            "7 3 60 3 65",
        ];
        let file = memory.disk().overwrite(PATH, Priority::Log).unwrap();
        file.write_all_at(&lines(&old), 0).and_then(|()| file.sync()).unwrap();
        let before = read(&memory);
        assert_eq!((before.past.remembered.index, before.past.disk_reports.len()), (70, 1));
        memory.kill_after(changes);
        (0..2).for_each(|now_ms| drop(before.write(now_ms, ID, &members())));
        memory.cut_power(Tearing::Unordered);
        let after = read(&memory);
        assert!(after.past.remembered >= before.past.remembered.max(before.told().noted));
        assert_eq!(
            (after.origin(true), after.past.disk_reports),
            (Origin::Original, before.past.disk_reports)
        );
    }
}

#[test]
fn a_copied_folder_is_an_original_only_after_a_minute() {
    let (memory, dir) = (with_file(0, b""), "/node".as_ref());
    synced(&memory);
    memory.restore(dir, &memory.snapshot(dir).as_copy());
    let record = synced(&memory);
    assert_eq!([record.origin(true), read(&memory).origin(true)], [Origin::Copy, Origin::Settling]);
    record.write(SETTLING_MS, ID, &members()).unwrap();
    assert_eq!(read(&memory).origin(true), Origin::Original);
}

#[test]
fn a_later_versions_record_ends_the_start() {
    let failure = read_as("own", &with_file(0, &lines(&["3 77", "", "", "", "3"]))).err();
    assert_eq!(failure.unwrap().fault(), Some(Fault::TooNew));
}

#[test]
fn only_members_that_a_majority_has_long_outlived_are_missed() {
    let missed = |last_heard: [u64; 4]| {
        let heard_ms = (1..).zip(last_heard.map(|it| it * NodeRecord::LONG_SILENCE_MS)).collect();
        let mut state = State { began_ms: Some(0), heard_ms, ..State::default() };
        Vec::from_iter(
            state.advance(4 * NodeRecord::LONG_SILENCE_MS, 0, ID, &members()).0.missed.into_keys(),
        )
    };
    assert_eq!(missed([4, 4, 2, 0]), [3, 4]);
    assert_eq!(missed([4, 4, 3, 0]), [4]);
    // The rest lost power together, and two went on alone.
    assert!(missed([4, 1, 1, 1]).is_empty());
}

#[test]
fn a_silent_member_is_noted_with_an_entry_from_within_its_silence() {
    let memory = with_file(0, b"");
    let record = read(&memory);
    for now_ms in (100..=8_000).step_by(100) {
        let applied = LogId { term: 1, index: now_ms };
        (1..4).for_each(|id| _ = record.hear_disk(now_ms, id, DiskReport { noted: ID, applied }));
        record.write(now_ms, applied, &members()).unwrap();
    }
    assert_eq!(read(&memory).past.missed, [(4, LogId { term: 1, index: 5_500 })].into());
}

const SYSTEM_PATH: &str = "/copy";

fn read_with_copy(memory: &Memory) -> NodeRecord {
    let (path, system_path) = (PATH.into(), Some(SYSTEM_PATH.into()));
    let place = Place { path, system_path, cluster: "own".into(), ..Place::default() };
    NodeRecord::read(memory.disk(), place).unwrap()
}

fn write_and_copy(record: &NodeRecord, now_ms: u64, applied: LogId) -> Result<()> {
    record.write(now_ms, applied, &members()).and(record.copy())
}

fn synced_with_copy(seed: u64) -> Memory {
    let memory = with_file(seed, b"");
    memory.disk().replace(SYSTEM_PATH, b"").unwrap();
    let record = read_with_copy(&memory);
    (0..2).for_each(|now_ms| write_and_copy(&record, now_ms, ID).unwrap());
    memory
}

#[test]
fn no_power_cut_brings_back_from_the_systems_disk_what_a_forced_start_gave_up() {
    let forced = LogId { term: 2, index: 9 };
    for (seed, changes) in (0..300).zip((0..30).cycle()) {
        let memory = synced_with_copy(seed);
        let record = read_with_copy(&memory);
        memory.kill_after(changes);
        (0..2).for_each(|now_ms| drop(record.write(now_ms, forced, &members())));
        memory.cut_power(Tearing::Unordered);
        if record.told().noted == forced || changes == 29 {
            assert_eq!(read_with_copy(&memory).past.remembered, forced);
        }
    }
}

#[test]
fn a_copy_on_the_systems_disk_that_is_damaged_or_unreadable_changes_nothing() {
    for spoil in [Memory::flip_bit, Memory::spoil_sector] {
        let memory = synced_with_copy(0);
        spoil(&memory, SYSTEM_PATH.as_ref(), 9);
        memory.cut_power(Tearing::Unordered);
        let record = read_with_copy(&memory);
        assert_eq!((record.past.remembered, record.is_unread), (ID, false));
        let later = LogId { index: 99, ..ID };
        (0..2).for_each(|now_ms| drop(write_and_copy(&record, now_ms, later)));
        assert_eq!(record.told().noted, later);
    }
}
