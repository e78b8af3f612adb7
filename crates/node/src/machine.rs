//! Files that stay with the machine, and not with the node's volumes, in folders that the supervisor names.

use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use forewarn_types::{NodeId, certificate_stamp};
use rustix::fs::{MemfdFlags, memfd_create};

/// Lasts until a reboot.
pub(crate) const MEMORY: &str = "RUNTIME_DIRECTORY";
pub(crate) const DISK: &str = "CACHE_DIRECTORY";

/// Names this boot of this machine. Empty if the kernel does not say.
pub(crate) fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Whether a note that names its boot was written in this one.
pub(crate) fn is_of_this_boot(note: &Path) -> bool {
    let boot = boot_id();
    !boot.is_empty() && crate::note_file::read(note).is_ok_and(|it| it.contains(boot.trim()))
}

/// Nodes and clusters may share the folder.
pub(crate) fn file(variable: &str, name: &str, authority: &str, id: NodeId) -> Option<PathBuf> {
    let dir = env::split_paths(&env::var_os(variable)?).next().filter(|it| it.is_absolute())?;
    Some(dir.join(format!("{name}-{}-{id}", certificate_stamp(authority.as_bytes()))))
}

/// A file in memory that lasts as long as the process, through restarts in place.
pub(crate) fn process_file(name: &str) -> io::Result<PathBuf> {
    let (open, target) = (Path::new("/proc/self/fd"), format!("/memfd:{name} (deleted)"));
    let is_inherited =
        |path: &PathBuf| fs::read_link(path).is_ok_and(|it| it == Path::new(&target));
    match open.read_dir()?.flatten().map(|it| it.path()).find(is_inherited) {
        Some(path) => Ok(path),
        None => Ok(open.join(memfd_create(name, MemfdFlags::empty())?.into_raw_fd().to_string())),
    }
}

#[test]
fn only_a_note_that_names_this_boot_is_of_it() {
    let dir = tempfile::tempdir().unwrap();
    let note = dir.path().join("settled");
    assert!(!is_of_this_boot(&note));
    for (boot, is_so) in [(boot_id(), true), ("another".into(), false)] {
        fs::write(&note, serde_json::json!([boot]).to_string()).unwrap();
        assert_eq!(is_of_this_boot(&note), is_so);
    }
}
