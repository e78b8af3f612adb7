//! Reads from a node's log what no client can see: when it caught up, why it restarted, and when it lost a link.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

use super::record::{Cause, Event, Recorder};

/// What each run of a node logs as it begins to answer.
const CAUGHT_UP: &str = "caught up head=";
/// The recorder's own line, before each process.
pub(super) const STARTED: &str = "--- started at";
const SHAKEN: [&str; 3] = ["no link", "leading term=", "following the log source="];
const ORDERED: &str = "request=Restart";
const LEFT_BEHIND: &str = "restarts to copy from";

#[derive(Default)]
pub(super) struct Log {
    /// How much has been read, and when.
    pub length: u64,
    read_at: u64,
    /// Of the present process.
    has_caught_up: bool,
    /// Each explains one restart.
    causes: Vec<Cause>,
}

/// What the recorder knows of a node without its log.
#[derive(Clone, Copy)]
pub(super) struct Subject {
    pub node: usize,
    pub is_damaged: bool,
    pub has_archives: bool,
}

impl Log {
    /// Records what it has gained since the last call.
    pub fn read(&mut self, path: &Path, subject: Subject, recorder: &Recorder) -> io::Result<()> {
        let Ok(mut file) = File::open(path) else { return Ok(()) };
        let after = std::mem::replace(&mut self.read_at, recorder.now());
        file.seek(SeekFrom::Start(self.length))?;
        let (mut file, mut line) = (BufReader::new(file), Vec::new());
        while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            self.length += line.len() as u64;
            let events = self.see(&String::from_utf8_lossy(&line), subject, after, recorder.now());
            events.into_iter().for_each(|event| recorder.put(event));
            line.clear();
        }
        Ok(())
    }

    fn see(&mut self, line: &str, subject: Subject, after: u64, by: u64) -> Vec<Event> {
        let (Subject { node, is_damaged, has_archives }, mut events) = (subject, Vec::new());
        if line.contains(STARTED) {
            (self.has_caught_up, self.causes) = (false, Vec::new());
        } else if line.contains(ORDERED) {
            self.causes.push(Cause::Ordered);
        } else if line.contains(LEFT_BEHIND) && has_archives {
            self.causes.push(Cause::LeftBehind);
        } else if SHAKEN.iter().any(|words| line.contains(words)) {
            events.push(Event::Shaken { after, by });
        } else if line.contains(CAUGHT_UP) {
            events.push(Event::CaughtUp { after, by, node });
            if std::mem::replace(&mut self.has_caught_up, true) {
                let cause = self.causes.pop().or(is_damaged.then_some(Cause::Damaged));
                events.push(Event::Restarted { at: by, node, cause });
            }
        }
        events
    }
}

#[test]
fn a_process_that_catches_up_again_has_restarted_and_each_cause_explains_that_once() {
    let causes = |lines: &[&str], is_damaged, has_archives| {
        let (mut log, subject) = (Log::default(), Subject { node: 0, is_damaged, has_archives });
        let events = lines.iter().flat_map(|line| log.see(line, subject, 0, 1));
        Vec::from_iter(events.filter_map(|event| match event {
            Event::Restarted { cause, .. } => Some(cause),
            _ => None,
        }))
    };
    assert_eq!(causes(&[CAUGHT_UP, STARTED, CAUGHT_UP], false, false), []);
    let twice = [CAUGHT_UP, ORDERED, CAUGHT_UP, CAUGHT_UP];
    assert_eq!(causes(&twice, false, false), [Some(Cause::Ordered), None]);
    assert_eq!(causes(&twice, true, false), [Some(Cause::Ordered), Some(Cause::Damaged)]);
    assert_eq!(causes(&[ORDERED, STARTED, CAUGHT_UP, CAUGHT_UP], false, false), [None]);
    let behind = |has_archives| causes(&[CAUGHT_UP, LEFT_BEHIND, CAUGHT_UP], false, has_archives);
    assert_eq!([behind(true), behind(false)], [[Some(Cause::LeftBehind)], [None]]);
}
