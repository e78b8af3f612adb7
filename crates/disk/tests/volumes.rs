//! The simulated volume answers as the kernel does, and loses what a real one may.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use forewarn_disk::simulated::{Faults, Memory, Snapshot, Tearing};
use forewarn_disk::{Disk, Fault, Kind, Priority};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

fn fault<T>(result: io::Result<T>) -> Option<Fault> {
    result.err().as_ref().and_then(Fault::of)
}

fn read(memory: &Memory, path: &str) -> Option<Vec<u8>> {
    memory.disk().volume().read(path.as_ref()).ok()
}

/// What `look` finds, over many seeds, after `write` and a power cut.
fn outcomes<T: Ord>(
    tearing: Tearing,
    write: impl Fn(&Disk),
    look: impl Fn(&Memory) -> T,
) -> BTreeSet<T> {
    let run = |seed| {
        let memory = Memory::new(seed);
        write(&memory.disk());
        memory.cut_power(tearing);
        look(&memory)
    };
    (0..300).map(run).collect()
}

/// Makes random calls under `dir`, and tells what each gave.
fn transcript(disk: &Disk, dir: &Path, seed: u64) -> Vec<String> {
    let (mut rng, volume) = (SmallRng::seed_from_u64(seed), disk.volume());
    let mut call = || {
        let mut pick = |names: &[&str]| dir.join(names.choose(&mut rng).unwrap());
        let [file, other] = [(); 2].map(|()| pick(&["a", "b", "d/a", "d/e/a", "f/a"]));
        let [folder, link] = [pick(&["d", "d/e", "f"]), pick(&["l", "d/l"])];
        let (offset, kind) = (rng.random_range(0..1500), rng.random_range(0..14));
        let write = |file: forewarn_disk::WriteFile| file.write_all_at(&[kind; 700], offset);
        let said = match kind {
            0 => volume.create_dir_all(&folder),
            1 => volume.remove_dir_all(&folder),
            2 => volume.remove_dir(&folder),
            3 => disk.create(&file, Priority::Log).and_then(write),
            4 | 5 => disk.overwrite(&file, Priority::Log).and_then(write),
            6 => disk.open_for_write(&file, Priority::Log).and_then(|mut it| it.set_len(offset)),
            7 => volume.hard_link(&file, &other),
            8 => volume.rename(&file, &other),
            9 => volume.rename_new(&file, &other),
            10 => volume.rename(&dir.join("d"), &dir.join("f")),
            11 => volume.remove_file(&file),
            12 => volume.symlink(&file, &link),
            _ => disk.sync_dir(folder.join("..")),
        };
        let kinds = [volume.stat(&link), volume.stat_link(&link), volume.stat_link(&folder)];
        let kinds = kinds.map(|it| it.unwrap().map(|it| it.kind));
        let seen = (volume.list(&folder).ok(), volume.read(&other).ok(), volume.read(&link).ok());
        let target = volume.canonicalize(&link).ok();
        format!("{kind} {:?} {kinds:?} {seen:?} {target:?}", said.map_err(|it| it.kind()))
    };
    (0..300).map(|_| call()).collect()
}

#[test]
fn random_calls_give_the_same_answers_as_the_kernel_pinned_or_not() {
    for seed in 0..20 {
        let (dir, simulated) = (tempfile::tempdir().unwrap(), Memory::new(seed).disk());
        simulated.volume().create_dir_all(dir.path()).unwrap();
        let [real, simulated] = [Disk::plain(), simulated].map(|disk| {
            let disk = if seed % 2 == 0 { disk } else { disk.pinned(dir.path()).unwrap() };
            transcript(&disk, dir.path(), seed)
        });
        real.iter().zip(&simulated).for_each(|(real, it)| assert_eq!(real, it, "seed {seed}"));
    }
}

#[test]
fn a_pinned_folder_takes_the_writes_whatever_takes_its_place() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, moved) = (scratch.path().join("log"), scratch.path().join("moved"));
    for disk in [Disk::plain(), Memory::new(0).disk()] {
        let volume = disk.volume();
        volume.create_dir_all(&dir).unwrap();
        let pinned = disk.pinned(&dir).unwrap();
        pinned.replace(dir.join("term"), b"1").unwrap();
        let open = pinned.open(dir.join("term")).unwrap();
        assert!(pinned.volume().check_in_place().is_ok() && open.is_in_place().unwrap());

        volume.rename(&dir, &moved).unwrap();
        assert_eq!(fault(pinned.volume().check_in_place()), Some(Fault::Missing));
        volume.create_dir(&dir).unwrap();
        disk.replace(dir.join("term"), b"other").unwrap();
        pinned.replace(dir.join("term"), b"2").unwrap();
        assert_eq!(fault(pinned.volume().check_in_place()), Some(Fault::Foreign));
        assert!(!open.is_in_place().unwrap());
        assert_eq!(volume.read(&dir.join("term")).unwrap(), b"other");
        assert_eq!(volume.read(&moved.join("term")).unwrap(), b"2");
    }
}

#[test]
fn a_mount_hides_a_folder_from_all_but_those_who_pinned_it() {
    let (memory, dir) = (Memory::new(0), Path::new("/data"));
    memory.restore(dir, &Snapshot::default());
    memory.disk().replace("/data/term", b"volume").unwrap();
    let volume = memory.snapshot(dir);
    memory.restore(dir, &Snapshot::default());
    let early = memory.disk().pinned(dir).unwrap();
    memory.mount(dir, &volume);
    early.replace("/data/term", b"hidden").unwrap();
    assert_eq!(fault(early.volume().check_in_place()), Some(Fault::Foreign));
    memory.cut_power(Tearing::Ordered);
    assert_eq!(read(&memory, "/data/term").unwrap(), b"volume");
    memory.unmount(dir);
    assert_eq!(read(&memory, "/data/term").unwrap(), b"hidden");
}

#[test]
fn a_power_cut_tears_an_unsynced_append_by_sectors() {
    let append = |disk: &Disk| {
        disk.replace("/log", &[1; 512]).unwrap();
        disk.open_for_write("/log", Priority::Log).unwrap().write_all_at(&[2; 1024], 512).unwrap();
    };
    let sectors = |it: &Memory| Vec::from_iter(read(it, "/log").unwrap().into_iter().step_by(512));
    let ordered = BTreeSet::from([vec![1], vec![1, 2], vec![1, 2, 2]]);
    assert_eq!(outcomes(Tearing::Ordered, append, sectors), ordered);
    let holed = [vec![1, 0], vec![1, 0, 0], vec![1, 0, 2], vec![1, 2, 0]].into();
    assert_eq!(outcomes(Tearing::Unordered, append, sectors), &ordered | &holed);
}

#[test]
fn a_power_cut_may_undo_an_unsynced_truncation() {
    let cut = |disk: &Disk| {
        disk.replace("/log", &[1; 2000]).unwrap();
        disk.open_for_write("/log", Priority::Log).unwrap().set_len(700).unwrap();
    };
    let left = outcomes(Tearing::Unordered, cut, |it| read(it, "/log").unwrap());
    assert_eq!(left, [vec![1; 700], vec![1; 2000]].into());
}

#[test]
fn unsynced_names_come_back_in_any_order_but_a_rename_is_atomic() {
    let change = |disk: &Disk| {
        ["/a", "/c"].into_iter().for_each(|name| disk.replace(name, b"").unwrap());
        disk.volume().rename("/a".as_ref(), "/b".as_ref()).unwrap();
        disk.volume().remove_file("/c".as_ref()).unwrap();
    };
    let names = |it: &Memory| it.disk().volume().list("/".as_ref()).unwrap().join("".as_ref());
    assert_eq!(
        outcomes(Tearing::Ordered, change, names),
        ["a", "ac", "b", "bc"].map(Into::into).into()
    );
}

#[test]
fn a_replaced_file_is_old_or_new_wherever_the_power_goes() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let memory = Memory::new(seed);
        memory.disk().replace("/term", &[1; 900]).unwrap();
        memory.kill_after(seed as u32 % 7);
        let is_done = memory.disk().replace("/term", &[2; 1500]).is_ok();
        assert_eq!(memory.is_dead(), !is_done);
        memory.cut_power(Tearing::Unordered);
        seen.insert((is_done, read(&memory, "/term").unwrap()));
    }
    assert_eq!(seen, [(false, vec![1; 900]), (false, vec![2; 1500]), (true, vec![2; 1500])].into());
}

#[test]
fn a_failed_sync_is_not_made_good_by_the_next_unless_the_bytes_are_written_again() {
    for writes_again in [false, true] {
        let memory = Memory::new(0);
        memory.disk().replace("/log", b"").unwrap();
        let file = memory.disk().open_for_write("/log", Priority::Log).unwrap();
        file.write_all_at(&[1; 1 << 15], 0).unwrap();
        memory.set_faults(Faults { fails_syncs: true, ..Faults::default() });
        assert_eq!(fault(file.sync()), Some(Fault::Unreadable));
        memory.set_faults(Faults::default());
        if writes_again {
            file.write_all_at(&[1; 1 << 15], 0).unwrap();
        }
        file.sync().unwrap();
        assert_eq!(read(&memory, "/log").unwrap(), [1; 1 << 15]);
        file.uncache_before(1 << 15);
        assert_eq!(read(&memory, "/log").unwrap().contains(&0), !writes_again);
    }
}

#[test]
fn a_bad_sector_fails_only_its_own_reads_until_it_heals() {
    let memory = Memory::new(0);
    let disk = memory.disk();
    disk.replace("/log", &[1; 2048]).unwrap();
    memory.spoil_sector("/log".as_ref(), 600);
    let file = disk.open("/log").unwrap();
    let faults =
        [0, 1, 1023, 1024].map(|at| fault(disk.read_blocking(&file, at, 512, Priority::Log)));
    assert_eq!(faults, [None, Some(Fault::Unreadable), Some(Fault::Unreadable), None]);
    assert_eq!(disk.failing_reads(|_| true).count(), 2);
    memory.heal_sectors();
    memory.flip_bit("/log".as_ref(), 7);
    assert_eq!(disk.failing_reads(|_| true).count(), 0);
    assert_eq!((read(&memory, "/log").unwrap()[7] ^ 1).count_ones(), 1);
}

#[test]
fn a_full_volume_takes_what_fits_and_a_read_only_one_nothing() {
    let memory = Memory::new(0);
    let file = memory.disk().create("/log", Priority::Log).unwrap();
    memory.set_faults(Faults { room_bytes: Some(3), ..Faults::default() });
    assert_eq!(fault(file.write_all_at(b"12345", 0)), Some(Fault::Full));
    assert_eq!(fault(memory.disk().create("/other", Priority::Log)), Some(Fault::Full));
    file.write_all_at(b"ab", 0).unwrap();
    memory.set_faults(Faults { is_read_only: true, ..Faults::default() });
    assert_eq!(fault(file.write_all_at(b"x", 0)), Some(Fault::ReadOnly));
    assert_eq!(read(&memory, "/log").unwrap(), b"ab3");
}

#[test]
fn a_snapshot_keeps_what_was_durable_and_only_a_copy_shows_that_it_is_one() {
    let (memory, dir) = (Memory::new(0), Path::new("/data"));
    let disk = memory.disk();
    let stat = |name| disk.volume().stat(&dir.join(name)).unwrap().unwrap();
    disk.volume().create_dir(dir).unwrap();
    disk.replace("/data/a", b"old").unwrap();
    disk.volume().hard_link(&dir.join("a"), &dir.join("b")).unwrap();
    disk.sync_dir(dir).unwrap();
    disk.overwrite("/data/a", Priority::Log).unwrap().write_all_at(b"newer", 0).unwrap();
    let (born_ns, snapshot) = (stat("a").born_ns, memory.snapshot(dir));
    for (snapshot, is_same) in [(snapshot.as_copy(), false), (snapshot, true)] {
        memory.restore(dir, &snapshot);
        assert_eq!(read(&memory, "/data/a").unwrap(), b"old");
        assert_eq!((stat("a").kind, stat("a").id), (Kind::File, stat("b").id));
        assert_eq!(stat("a").born_ns == born_ns, is_same);
    }
}
