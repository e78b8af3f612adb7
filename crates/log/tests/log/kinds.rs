//! Withdrawn blocks, a base, and what only a later version can read.

use std::collections::BTreeMap;

use super::*;

impl Subject {
    fn push(&mut self, payload: Payload) {
        let id = LogId { term: 1, index: self.expected.len() as u64 + 1 };
        self.expected.push(Entry { id, payload });
        self.writer.append(&self.expected[id.index as usize - 1..]).unwrap();
    }

    fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.dir.path()).unwrap().map(|it| it.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }
}

/// The entries of the blocks that were not withdrawn.
fn chain(entries: &[Entry]) -> Vec<Entry> {
    let mut chain = Vec::new();
    for entry in entries {
        match entry.payload {
            Payload::Block { .. } => chain.push(entry.clone()),
            Payload::Withdraw { kept } => chain.truncate(kept as usize),
            _ => {}
        }
    }
    chain
}

fn check_chain(log: &LogReader, entries: &[Entry]) {
    let chain = chain(entries);
    let head = chain.len() as u64;
    assert_eq!(log.end(), Position { index: entries.len() as u64, block: head });
    for (entry, (number, bytes)) in chain.iter().zip(blocks(&chain)) {
        assert_eq!(log.index_of_block(number).unwrap(), entry.id.index);
        assert_eq!(log.block(number).unwrap(), bytes);
    }
    for number in head + 1..head + 9 {
        assert!(matches!(log.block(number), Err(Error::NoBlock(_))), "block {number}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_withdrawn_block_is_never_found_by_its_number(
        steps in prop::collection::vec((0..12u8, 0..8u64), 1..60),
    ) {
        let mut subject = Subject::new();
        for (step, depth) in steps {
            let Position { index, block } = subject.reader.end();
            match step {
                0 | 1 => subject.push(Payload::Withdraw { kept: block.saturating_sub(depth) }),
                2 => {
                    let index = index.saturating_sub(depth).max(1);
                    subject.writer.truncate_after(index).unwrap();
                    subject.expected.truncate(index as usize);
                }
                3 => subject.reopen(),
                4 => subject.push(Payload::Command("anything".into())),
                _ => {
                    let bytes = vec![index as u8; 600].into();
                    subject.push(Payload::Block { number: block + 1, bytes });
                }
            }
            check_chain(&subject.reader, &subject.expected);
        }
        subject.reader.verify().unwrap();
    }
}

#[test]
fn a_withdrawal_cannot_skip_blocks() {
    let mut subject = Subject::new();
    let entry = Entry { id: LogId { term: 1, index: 2 }, payload: Payload::Withdraw { kept: 1 } };
    assert!(matches!(subject.writer.append(&[entry]), Err(Error::OutOfOrder { .. })));
}

#[test]
fn a_log_with_a_base_knows_the_whole_shape_and_calls_nothing_before_it_absent() {
    let (whole, dir) = (Subject::filled(), TempDir::new().unwrap());
    let (before, after) = whole.expected.split_at(41);
    let (mut shape, block) = (whole.reader.shape(), blocks(before).count() as u64);
    shape.truncate_after(41);
    Log::create_after(dir.path(), &whole.disk, shape.clone(), block).unwrap();
    let open = || Log::open(dir.path(), whole.disk.clone());
    assert_eq!(open().unwrap().1.shape(), shape);
    for entries in after.chunks(5) {
        let (mut writer, _) = open().unwrap();
        writer.set_segment_bytes(SEGMENT_BYTES);
        writer.append(entries).unwrap();
    }

    let (_, log) = open().unwrap();
    assert!(log.segments().len() > 1);
    assert_eq!((log.base(), log.shape()), (Position { index: 41, block }, whole.reader.shape()));
    blocks(after).for_each(|(number, bytes)| assert_eq!(log.block(number).unwrap(), bytes));
    assert!(matches!(log.block(block), Err(Error::BeforeBase(_))));
    assert!(matches!(log.entries(41, 1), Err(Error::BeforeBase(_))));
    log.verify().unwrap();
    assert_eq!(log.damage(), None);

    flip(&dir.path().join("base"), 9);
    assert_eq!(open().unwrap().1.base(), log.base());
    flip(&dir.path().join("base"), 4096 + 9);
    assert!(matches!(open().unwrap().1.entries(41, 1), Err(Error::Damaged { .. })));
}

fn assert_refused_and_untouched(subject: &Subject) {
    let (before, dir, disk) = (subject.files(), subject.dir.path(), || subject.disk.clone());
    assert!(matches!(Log::salvage(dir, disk()), Err(Error::TooNew(_))));
    assert!(matches!(Log::open(dir, disk()), Err(Error::TooNew(_))));
    assert!(matches!(Log::read_sound(dir, disk()), Err(Error::TooNew(_))));
    assert!(subject.files() == before);
}

#[test]
fn an_entry_of_a_later_kind_is_neither_cut_nor_repaired() {
    for is_behind_damage in [false, true] {
        let subject = Subject::filled();
        let path = subject.segments().pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= u8::from(is_behind_damage);
        bytes.extend(record(bytes.len(), &[3, subject.expected.len() as u8 + 1, 200, 1, 2, 3]));
        fs::write(path, bytes).unwrap();
        assert_refused_and_untouched(&subject);
    }
}

#[test]
fn a_footer_of_a_later_version_is_not_written_again() {
    let subject = Subject::filled();
    let path = subject.segments().into_iter().nth_back(1).unwrap();
    let body = b"\0\x09of another shape";
    let trailer = [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
    fs::write(&path, [&fs::read(&path).unwrap()[..], body, trailer.as_flattened()].concat())
        .unwrap();
    assert_refused_and_untouched(&subject);
}

#[test]
fn a_client_cannot_make_a_damaged_log_look_too_new() {
    let mut subject = Subject::new();
    let path = subject.segments().pop().unwrap();
    let start = fs::read(&path).unwrap().len();
    // After the header, the id, the kind, the number and the length.
    let shaped = record(start + 16 + 5, &[1, 3, 200]);
    subject.push(Payload::Block { number: 1, bytes: shaped.clone().into() });
    assert_eq!(fs::read(&path).unwrap()[start + 16 + 5..], shaped);
    flip(&path, start);
    assert!(Log::salvage(subject.dir.path(), subject.disk.clone()).is_ok());
}
