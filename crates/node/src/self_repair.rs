//! The alarm of a node that has found a wrong value of its own. Its repair begins with a restart, so the run that
//! found it leaves a note: the time, in Unix milliseconds. Losing that loses only the alarm.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use forewarn_config::NodeFolder;
use forewarn_types::alarm::Alarm;
use forewarn_types::{Moment, alarm};

use crate::note_file;

/// How long a note counts at a start, and how long the alarm outlasts the repair.
const PERIOD: Duration = Duration::from_secs(15 * 60);

pub(crate) struct SelfRepair {
    file: PathBuf,
    is_noted: bool,
    served: OnceLock<Instant>,
}

impl SelfRepair {
    pub fn load(folder: &NodeFolder) -> Self {
        let file = folder.dir().join("self-repaired");
        let noted = note_file::read(&file).ok().and_then(|it| it.lines().next()?.parse().ok());
        let age = noted.map(|at| Duration::from_millis(Moment::now().wall_ms.abs_diff(at)));
        Self { file, is_noted: age.is_some_and(|it| it < PERIOD), served: OnceLock::new() }
    }

    pub fn note(&self) {
        let note = format!("{:020}\n", Moment::now().wall_ms);
        if let Err(error) = note_file::overwrite(&self.file, &note) {
            tracing::warn!("cannot write {}: {error}", self.file.display());
        }
    }

    pub fn alarm(&self, is_serving: bool) -> Option<Alarm> {
        let served = if is_serving {
            Some(self.served.get_or_init(Instant::now))
        } else {
            self.served.get()
        };
        (self.is_noted && served.is_none_or(|at| at.elapsed() < PERIOD)).then(|| {
            alarm!(SelfRepaired, "this node found a wrong value in its cache or its store, and restarted to repair it")
        })
    }
}
