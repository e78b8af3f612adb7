//! Nodes whose reads fail or hang, by a library that they preload. It does not see the asynchronous
//! reads of a store on a disk with no model.
#![allow(dead_code, reason = "each test executable uses a part")]

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Devnet, succeeds};

pub struct ReadFaults {
    rules: PathBuf,
    /// They stay open, so that no new file gets one of their inodes.
    spoilt: Vec<File>,
}

impl ReadFaults {
    /// For the nodes that start from now on.
    pub fn new(devnet: &mut Devnet) -> Self {
        let [rules, library] =
            ["read-faults", "read-faults.so"].map(|it| devnet.scratch().join(it));
        fs::create_dir(&rules).unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/harness/read_faults.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", &format!("-DRULES={rules:?}"), source, "-ldl", "-o"]);
        succeeds(compiler.arg(&library));
        devnet.env.push(("LD_PRELOAD", library.display().to_string().leak()));
        Self { rules, spoilt: Vec::new() }
    }

    /// In every file that has `words` in its path, as on a failing volume.
    pub fn fail(&self, words: &str) {
        symlink(words, self.rules.join("fail")).unwrap();
    }

    pub fn hang(&self, words: &str) {
        symlink(words, self.rules.join("hang")).unwrap();
    }

    /// As on an empty volume that does not answer.
    pub fn hang_new_folders(&self, dir: &Path) {
        symlink(dir, self.rules.join("hang-mkdir")).unwrap();
    }

    /// Opening a file under `dir` for writing hangs, as on a frozen volume.
    pub fn freeze(&self, dir: &Path) {
        symlink(dir, self.rules.join("frozen")).unwrap();
    }

    /// No file under `dir` can be opened for writing.
    pub fn make_read_only(&self, dir: &Path) {
        symlink(dir, self.rules.join("read-only")).unwrap();
    }

    /// The same, as if it were another user's.
    pub fn forbid_writes(&self, dir: &Path) {
        symlink(dir, self.rules.join("forbidden")).unwrap();
    }

    /// The thread with this id can write to no peer.
    pub fn mute(&self, thread: &str) {
        symlink(thread, self.rules.join("mute")).unwrap();
    }

    /// A message of over 8 KiB to this port ends its connection, as on a path that loses large packets.
    /// Zero stands for every port.
    pub fn narrow(&self, port: u16) {
        symlink(port.to_string(), self.rules.join("narrow")).unwrap();
    }

    /// Each run of an executable can start only so many threads.
    pub fn limit_threads(&self, spare: usize) {
        let draft = self.rules.join("draft");
        symlink(spare.to_string(), &draft).unwrap();
        fs::rename(draft, self.rules.join("spare-threads")).unwrap();
    }

    /// The thread of this name can start no others, as at a limit on tasks.
    pub fn refuse_threads(&self, starter: &str) {
        symlink(starter, self.rules.join("threads")).unwrap();
    }

    /// Gives the file that is now at `path` bad sectors, unless a merge has just removed it.
    pub fn spoil(&mut self, path: &Path, bytes: Range<u64>) {
        let Ok(file) = File::open(path) else { return };
        let name = file.metadata().map(|it| format!("{}-{}", it.dev(), it.ino())).unwrap();
        let _ = fs::remove_file(self.rules.join(&name));
        symlink(format!("{} {}", bytes.start, bytes.end), self.rules.join(name)).unwrap();
        self.spoilt.push(file);
    }

    /// Whether `path` leads to a file that has no bad sector, and never had one.
    pub fn is_replaced(&self, path: &Path) -> bool {
        let is_new = |ino| self.spoilt.iter().all(|file| file.metadata().unwrap().ino() != ino);
        path.metadata().is_ok_and(|file| is_new(file.ino()))
    }

    pub fn end(&self) {
        self.rules.read_dir().unwrap().for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
    }
}
