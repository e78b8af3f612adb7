use std::fs;
use std::path::Path;
use std::process::Command;

use forewarn_config::{ConfigError, FolderLock, NodeFolder};
use tempfile::TempDir;

const FILES: [&str; 4] = ["data/log/1.log", "data/log/term", "data/store/manifest", "data/sums"];

/// A first folder, each of whose files holds `name`.
fn packed(name: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for file in
        FILES.iter().chain(&["keys/node.pem", "keys/authority.pem"]).map(|it| dir.path().join(it))
    {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, name)).unwrap();
    }
    NodeFolder::new(dir.path()).pack().unwrap();
    dir
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

fn host_of(first: &TempDir) -> (TempDir, NodeFolder) {
    let host = tempfile::tempdir().unwrap();
    copy(first.path(), host.path());
    let folder = NodeFolder::new(host.path());
    (host, folder)
}

fn run(folder: &NodeFolder) {
    folder.unpack().unwrap();
    for file in FILES.map(|it| folder.dir().join(it)) {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, "own")).unwrap();
    }
}

#[track_caller]
fn assert_holds(folder: &NodeFolder, text: &str) {
    for file in FILES {
        assert_eq!(fs::read_to_string(folder.dir().join(file)).unwrap(), text, "{file}");
    }
}

#[test]
fn a_copy_that_a_power_cut_has_emptied_does_not_keep_a_node_down() {
    let first = packed("a");
    let (_host, folder) = host_of(&first);
    run(&folder);
    let mut empty = Command::new("find");
    empty
        .arg(first.path().join("data"))
        .args(["-type", "f", "-exec", "truncate", "-s0", "{}", "+"]);
    assert!(empty.status().unwrap().success());
    copy(first.path(), folder.dir());
    folder.unpack().unwrap();
    assert_holds(&folder, "own");
    assert!(!folder.data().join("log/packed").exists());
}

#[test]
fn a_folder_that_is_copied_again_needs_no_room_to_start() {
    let first = packed("a");
    let (_host, folder) = host_of(&first);
    run(&folder);
    copy(first.path(), folder.dir());
    // A write to it fails as on a full disk.
    std::os::unix::fs::symlink("/dev/full", folder.data().join("unpacked.new")).unwrap();
    folder.unpack().unwrap();
    assert_holds(&folder, "own");
}

#[test]
fn a_start_that_ended_as_it_unpacked_is_finished_by_the_next() {
    for is_copied_again in [false, true] {
        let first = packed("a");
        let (_host, folder) = host_of(&first);
        // The log comes first, and no file can take the name of a folder.
        let obstacle = folder.data().join("store/manifest");
        fs::create_dir(&obstacle).unwrap();
        folder.unpack().unwrap_err();
        assert!(folder.dir().join(FILES[0]).exists());
        fs::remove_dir(obstacle).unwrap();
        if is_copied_again {
            copy(first.path(), folder.dir());
        }
        folder.unpack().unwrap();
        assert_holds(&folder, "a");

        run(&folder);
        copy(first.path(), folder.dir());
        folder.unpack().unwrap();
        assert_holds(&folder, "own");
    }
}

#[test]
fn a_node_that_began_with_only_its_keys_knows_its_first_folder() {
    let first = packed("a");
    let (_host, folder) = host_of(&first);
    fs::remove_dir_all(folder.data()).unwrap();
    run(&folder);
    copy(first.path(), folder.dir());
    folder.unpack().unwrap();
    assert_holds(&folder, "own");
}

#[test]
fn another_nodes_folder_is_refused_and_destroys_no_data() {
    let (first, other) = (packed("a"), packed("b"));
    for (has_run, part) in [(true, ""), (true, "data"), (false, "")] {
        let (_host, folder) = host_of(&first);
        if has_run {
            run(&folder);
        }
        copy(&other.path().join(part), &folder.dir().join(part));
        for _ in 0..2 {
            assert!(matches!(folder.unpack(), Err(ConfigError::Leftovers { .. })));
        }
        if has_run {
            assert_holds(&folder, "own");
        }
    }
}

#[test]
fn another_clusters_keys_do_not_adopt_the_data_before_their_own_has_come() {
    let (first, restored) = (packed("a"), packed("b"));
    let (_host, folder) = host_of(&first);
    run(&folder);
    for part in ["keys", ""] {
        copy(&restored.path().join(part), &folder.dir().join(part));
        assert!(matches!(folder.unpack(), Err(ConfigError::Leftovers { .. })));
        assert_holds(&folder, "own");
    }
}

#[test]
fn certificates_that_are_saved_with_other_line_ends_are_the_same_keys() {
    let first = packed("a\nb\n");
    for text in ["a\nb", "a\r\nb\r\n"] {
        let (_host, folder) = host_of(&first);
        run(&folder);
        for name in ["node.pem", "authority.pem"] {
            fs::write(folder.keys().join(name), text).unwrap();
        }
        folder.unpack().unwrap();
        copy(first.path(), folder.dir());
        folder.unpack().unwrap();
        assert_holds(&folder, "own");
    }
}

#[test]
fn no_flipped_bit_in_the_note_of_the_keys_keeps_a_node_down() {
    let first = packed("a");
    let (_host, folder) = host_of(&first);
    run(&folder);
    let path = folder.data().join("unpacked");
    let note = fs::read(&path).unwrap();
    for bit in 0..note.len() * 8 {
        let mut damaged = note.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, damaged).unwrap();
        folder.unpack().unwrap();
        assert_eq!(fs::read(&path).unwrap(), note);
    }
}

#[test]
fn a_new_host_with_the_old_ones_data_knows_its_first_folder() {
    let first = packed("a");
    let (_old, folder) = host_of(&first);
    run(&folder);
    let new = tempfile::tempdir().unwrap();
    copy(&folder.data(), &new.path().join("data"));
    copy(first.path(), new.path());
    let folder = NodeFolder::new(new.path());
    folder.unpack().unwrap();
    assert_holds(&folder, "own");
}

#[test]
fn a_folder_stays_locked_when_a_copy_replaces_its_lock() {
    let dir = tempfile::tempdir().unwrap();
    let _held = FolderLock::take(dir.path()).unwrap();
    let lock = dir.path().join("lock");
    fs::remove_file(&lock).and_then(|()| fs::write(&lock, "")).unwrap();
    assert!(matches!(FolderLock::take_to_read(dir.path()), Err(ConfigError::InUse { .. })));
}
