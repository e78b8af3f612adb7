//! A wall clock of one process's own, through libfaketime. The node itself has no way to be given
//! a wrong time.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

pub struct FakeClock {
    library: PathBuf,
    /// Holds the shift. The process reads it again once a second.
    file: PathBuf,
    seconds: i64,
}

impl FakeClock {
    /// It starts true.
    pub fn new(file: PathBuf) -> Result<Self> {
        let multiarch = format!("lib/{}-linux-gnu", std::env::consts::ARCH);
        let places = [&*multiarch, "lib64", "lib", "local/lib"];
        let places = places.map(|dir| format!("/usr/{dir}/faketime/libfaketimeMT.so.1").into());
        let library = places.into_iter().find(|path: &PathBuf| path.exists());
        let mut clock =
            Self { library: library.context("libfaketime is not installed")?, file, seconds: 0 };
        clock.shift(0)?;
        Ok(clock)
    }

    pub fn is_shifted(&self) -> bool {
        self.seconds != 0
    }

    pub fn shift(&mut self, seconds: i64) -> Result<()> {
        self.seconds = seconds;
        let draft = self.file.with_extension("new");
        let written = fs::write(&draft, format!("{seconds:+}\n"));
        written.and_then(|()| fs::rename(&draft, &self.file)).context("cannot shift a clock")
    }

    /// Gives the command this clock. Its monotonic clocks stay true, as across a real step.
    pub fn govern(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("FAKETIME_TIMESTAMP_FILE", &self.file);
        command.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        command.env("FAKETIME_DISABLE_SHM", "1").env("NO_FAKE_STAT", "1");
    }
}
