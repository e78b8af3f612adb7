//! What a ledger can do while the archive, which has its old blocks, is away.

use std::fs;

use forewarn_block::{Lattice, Tip, seal_correction};
use forewarn_disk::Disk;
use forewarn_ledger::testing::{StoppedChain, TestChain};
use forewarn_ledger::{Error, Folders, Ledger, Options};
use forewarn_log::Log;
use forewarn_types::{Entry, LogId, Payload};

/// A start loads fewer.
const LATER_BLOCKS: usize = 300;

fn commit_empty(chain: &mut TestChain, count: usize) {
    let entries = Vec::from_iter((0..count).map(|_| chain.seal(Vec::new(), Vec::new())));
    chain.commit_entries(&entries);
}

/// Begins a segment with the next block.
fn seal_segment(chain: &mut TestChain) {
    chain.log.set_segment_bytes(1);
    commit_empty(chain, 1);
    chain.log.set_segment_bytes(u64::MAX);
}

/// Moves the first segment to an archive. With the archive there, the ledger opens.
fn open_without_archive(chain: &StoppedChain) -> Result<Ledger, Error> {
    let (archive, disk) = (chain.node_dir().join("archive"), Disk::cached().unwrap());
    let log = || Log::open(&Folders::new(&chain.data_dir()).log, disk.clone()).unwrap().1;
    let open = || Ledger::open(&chain.data_dir(), disk.clone(), log(), TestChain::OPTIONS);
    fs::create_dir(&archive).unwrap();
    assert!(log().segments().len() > 1);
    let (link, file) = (log().segment_path(1), archive.join("first.log"));
    std::fs::rename(&link, &file).and_then(|()| std::os::unix::fs::symlink(file, link)).unwrap();
    let _ = fs::remove_dir_all(Folders::new(&chain.data_dir()).log.join("held"));
    drop(open().unwrap());
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    open()
}

/// Ends the first segment, and adds so much that no start loads its blocks.
fn go_on_and_stop(mut chain: TestChain) -> StoppedChain {
    seal_segment(&mut chain);
    commit_empty(&mut chain, LATER_BLOCKS);
    seal_segment(&mut chain);
    chain.ledger.store().flush().unwrap();
    chain.stop()
}

#[test]
fn a_start_recalls_a_correction_without_reading_it() {
    let mut chain = TestChain::default();
    commit_empty(&mut chain, 3);
    let (spec, lattice) = (chain.ledger.spec().clone(), chain.ledger.lattice_at(3).unwrap());
    let bytes = seal_correction(&spec, &chain.ledger.head(), Lattice::clone(&lattice));
    let id = LogId { term: 1, index: chain.ledger.position().index + 1 };
    chain.commit_entries(&[Entry { id, payload: Payload::Block { number: 4, bytes } }]);
    chain.tip = Tip::new(&spec, &chain.ledger.head(), lattice);
    let ledger = open_without_archive(&go_on_and_stop(chain)).unwrap();
    assert!(ledger.committed_block(4).is_err());
}

/// Its first start, which gives it a tie, does read the archive.
#[test]
fn a_store_that_an_early_release_began_opens_without_the_archive() {
    open_without_archive(&begun_by_an_early_release()).unwrap();
}

/// Up to 0.2.0, no posting said that corrections are posted.
fn begun_by_an_early_release() -> StoppedChain {
    let mut chain = TestChain::default();
    commit_empty(&mut chain, 1);
    let chain = go_on_and_stop(chain).start(TestChain::OPTIONS);
    let (head, chain) = (chain.ledger.head(), chain.stop());
    let folders = Folders::new(&chain.data_dir());
    forewarn_store::rewrite_as_legacy(&folders.store, &[(&head.hash[..], head.number())]).unwrap();
    fs::remove_dir_all(folders.index).unwrap();
    chain
}

/// A new leader reads back to the last block with a lattice, which may have left its memory.
#[test]
fn a_tip_that_cannot_be_read_is_worth_waiting_for() {
    let mut chain = TestChain::new([], Options { blocks_bytes: 0, ..TestChain::OPTIONS });
    commit_empty(&mut chain, 3);
    (0..3).for_each(|_| seal_segment(&mut chain));
    let dir = Folders::new(&chain.data_dir()).log;
    let files = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let first = files.filter(|it| it.extension().is_some_and(|it| it == "log")).min().unwrap();
    let away = first.with_extension("away");
    // A folder can be opened, but not read.
    fs::rename(&first, &away).and_then(|()| fs::create_dir(&first)).unwrap();
    let error = chain.ledger.tip().map(drop).unwrap_err();
    assert!(matches!(error, Error::Log(forewarn_log::Error::Io(_))), "{error:?}");
    assert!(error.may_pass());
    fs::remove_dir(&first).and_then(|()| fs::rename(&away, &first)).unwrap();
    chain.ledger.tip().unwrap();
}
