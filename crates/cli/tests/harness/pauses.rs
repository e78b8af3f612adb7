//! Evidence from outside the nodes that the whole machine, or its disk, has stood still.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_millis(100);

/// When a thread last synced a byte, and when it last took too long over that.
pub struct Pauses(Arc<Mutex<(Instant, Option<Instant>)>>);

impl Pauses {
    pub fn watch(dir: &Path) -> Self {
        let (file, this) =
            (tempfile::tempfile_in(dir).unwrap(), Arc::new(Mutex::new((Instant::now(), None))));
        let shared = Arc::downgrade(&this);
        thread::spawn(move || {
            while let Some(times) = shared.upgrade() {
                thread::sleep(PERIOD);
                file.write_all_at(b"x", 0).and_then(|()| file.sync_all()).unwrap();
                let (last, paused) = &mut *times.lock().unwrap();
                if std::mem::replace(last, Instant::now()).elapsed() >= PAUSE {
                    *paused = Some(*last);
                }
            }
        });
        Self(this)
    }

    pub fn has_just_seen_one(&self) -> bool {
        let (last, paused) = *self.0.lock().unwrap();
        last.elapsed() >= PAUSE || paused.is_some_and(|it| it.elapsed() < 2 * PAUSE)
    }
}
