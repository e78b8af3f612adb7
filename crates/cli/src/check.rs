//! `forewarn replay` and `forewarn verify`, on a stopped node, a backup or an archive.

use anyhow::{Result, bail, ensure};
use forewarn_audit::{Progress, Report};
use forewarn_config::{Location, NodeFolder};
use indicatif::HumanCount;

use crate::operate::backup::{Choice, check_if_backup, holds_nothing, location};
use crate::process::{print, say};
use crate::progress::ProgressLine;

#[derive(clap::Args)]
pub struct Args {
    /// A stopped node's folder, or a backup or an archive: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "DIR|URL", value_parser = location())]
    dir: Location,
    /// Begin at a backup's or an archive's last checkpoint before this block. A replay executes only
    /// from this block on, as to look past a wrong one that was accepted
    #[arg(long, value_name = "BLOCK", default_value_t = 1)]
    from: u64,
    #[command(flatten)]
    choice: Choice,
}

pub fn command(Args { dir, from, choice }: &Args, executes: bool) -> Result<()> {
    let folder = if let Location::Folder(dir) = dir { Some(NodeFolder::new(dir)) } else { None };
    let is_node = folder.as_ref().is_some_and(|it| it.config_file().exists());
    let (report, wrong_block) = match (if is_node { None } else { choice.open(dir)? }, folder) {
        (Some(archived), folder) => {
            // The state is made in the clear.
            let room = folder
                .filter(|_| archived.saved.is_backup() && choice.key.key_file.is_none())
                .map_or_else(std::env::temp_dir, |it| it.dir().into());
            let report = run(|progress| archived.check(*from, executes, &room, progress))?;
            (report, archived.saved.notes().wrong_block)
        }
        (None, Some(folder)) => {
            ensure!(
                is_node || folder.data().exists(),
                "{}. Nor is it a node's folder",
                holds_nothing(dir)
            );
            let report = run(|progress| match executes {
                true => forewarn_audit::replay(folder.dir(), *from, progress),
                false => forewarn_audit::verify(folder.dir(), progress),
            });
            (report?, check_if_backup(folder.dir())?)
        }
        (None, None) => bail!(holds_nothing(dir)),
    };
    if let Some(wrong) = wrong_block {
        say(format_args!("the audit found block {wrong} wrong, so a restore needs --to-block"));
    }
    print(report);
    Ok(())
}

/// Shows the check's progress, and fails on any difference.
pub fn run(check: impl FnOnce(&Progress) -> forewarn_audit::Result<Report>) -> Result<Report> {
    let progress = Progress::default();
    let describe = || {
        let (stage, done, total) = progress.now();
        let total = total.map(|total| format!(" of {}", HumanCount(total))).unwrap_or_default();
        format!("{stage}: {}{total}", HumanCount(done))
    };
    Ok(ProgressLine::during(describe, || check(&progress))?)
}
