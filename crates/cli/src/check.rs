//! `forewarn replay` and `forewarn verify`, on a stopped node.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use forewarn_audit::{Progress, Report};
use indicatif::HumanCount;

use crate::progress::ProgressLine;

pub type Check = fn(&Path, &Progress) -> forewarn_audit::Result<Report>;

/// Shows the check's progress, and fails on any difference.
pub fn run(check: Check, dir: &Path) -> Result<Report> {
    let progress = Progress::default();
    let report = thread::scope(|scope| {
        let (checker, mut line) = (scope.spawn(|| check(dir, &progress)), ProgressLine::new());
        while !checker.is_finished() {
            thread::sleep(Duration::from_millis(20));
            let (stage, done, total) = progress.now();
            let total = total.map(|total| format!(" of {}", HumanCount(total))).unwrap_or_default();
            line.show(&format!("{stage}: {}{total}", HumanCount(done)));
        }
        checker.join().map_err(|_| anyhow!("the check panicked"))
    })??;
    Ok(report)
}
