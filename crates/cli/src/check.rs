//! `forewarn replay` and `forewarn verify`, on a stopped node or a backup.

use std::path::Path;

use anyhow::Result;
use forewarn_audit::{Progress, Report};
use indicatif::HumanCount;

use crate::operate::backup::check_if_backup;
use crate::process::print;
use crate::progress::ProgressLine;

/// The same as [`run`] for a folder that an operator names. A backup must also be fit to restore.
pub fn command(
    check: impl FnOnce(&Path, &Progress) -> forewarn_audit::Result<Report>,
    dir: &Path,
) -> Result<()> {
    let report = run(check, dir)?;
    check_if_backup(dir).map(|()| print(report))
}

/// Shows the check's progress, and fails on any difference.
pub fn run(
    check: impl FnOnce(&Path, &Progress) -> forewarn_audit::Result<Report>,
    dir: &Path,
) -> Result<Report> {
    let progress = Progress::default();
    let describe = || {
        let (stage, done, total) = progress.now();
        let total = total.map(|total| format!(" of {}", HumanCount(total))).unwrap_or_default();
        format!("{stage}: {}{total}", HumanCount(done))
    };
    Ok(ProgressLine::during(describe, || check(dir, &progress))?)
}
