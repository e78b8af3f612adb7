//! Which executables a folder lets in.

use std::fs;

use forewarn_config::{ConfigError, FolderLock, NodeFolder};
use forewarn_types::Versions;

#[test]
fn a_folder_stays_locked_while_old_releases_are_shut_out() {
    let dir = tempfile::tempdir().unwrap();
    let old = fs::File::create(dir.path().join("lock")).unwrap();
    let held = FolderLock::take(dir.path()).unwrap().shut_out_old_releases(dir.path()).unwrap();
    assert!(old.try_lock().is_err(), "one of them may be waiting with the file open");
    assert!(matches!(FolderLock::take_to_read(dir.path()), Err(ConfigError::InUse { .. })));
    drop(held);
    drop(FolderLock::take(dir.path()).unwrap());
    assert!(dir.path().join("lock").is_dir());
}

#[test]
fn a_folder_of_a_later_version_is_refused_before_its_settings_are_read() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, later) = (NodeFolder::new(dir.path()), Versions::SUPPORTED.newest + 1);
    folder.raise_version(later).unwrap();
    folder.raise_version(later - 1).unwrap();
    assert!(matches!(folder.open(), Err(ConfigError::Version { version, .. }) if version == later));
    assert!(matches!(FolderLock::take_to_read(dir.path()), Err(ConfigError::Version { .. })));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);

    let mut damaged = fs::read(dir.path().join("version")).unwrap();
    damaged[8] += 1;
    fs::write(dir.path().join("version"), damaged).unwrap();
    folder.check_version().unwrap();
}
