//! `forewarn restore`. It writes nothing to the backup, whose volume may be full or read-only.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use forewarn_block::Genesis;
use forewarn_config::{Logging, NodeConfig, NodeFolder};
use forewarn_types::Members;

use super::source::Source;
use crate::check;
use crate::operate::init::NewCluster;
use crate::process::{print, say, start_logging};
use crate::setup::Origin;

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A folder that `forewarn backup` made
    #[arg(long, value_name = "BACKUP_DIR")]
    from: PathBuf,
    /// The new cluster's last block, such as the one before a wrong block [default: the backup's last]
    #[arg(long, value_name = "NUMBER")]
    to_block: Option<u64>,
    /// Accept that the new cluster lacks every payment receipted after its last block
    #[arg(long)]
    lose_later_blocks: bool,
    /// Skip the scan of the restored chain against its state root
    #[arg(long)]
    no_verify: bool,
    #[command(flatten)]
    cluster: NewCluster,
}

pub fn restore(args: &RestoreArgs) -> Result<()> {
    let (dir, data) = (args.from.display(), NodeFolder::new(&args.from).data());
    let mut source = Source::open(&args.from, args.to_block)?;
    let Source { head, last, .. } = source;
    if let Some(wrong) = source.wrong_block {
        ensure!(
            head < wrong,
            "the audit found block {wrong} wrong, and an earlier one may be. `forewarn replay --dir \
             {dir}` names the first: give --to-block with the one before it"
        );
    }
    ensure!(
        args.lose_later_blocks,
        "the backup ends at block {last}. A cluster restored from it lacks every payment receipted after block \
         {head}, and gives their block numbers to other blocks. If any node of the old cluster has its data, recover \
         from that instead. Otherwise stop the old cluster for good, and run again with --lose-later-blocks"
    );
    let mut settings = source.settings.take();
    // The old cluster's files there have the names that the new one's would.
    for archive in settings.iter_mut().flat_map(|it| it.upkeep.take_archives()) {
        say(format_args!("upkeep.archive was {archive}: give the new nodes another"));
    }
    args.cluster.create(Origin::Backup(&Restoration {
        data: &data,
        head,
        verifies: !args.no_verify,
        retirements: source.notes.take().map(|notes| notes.retirements),
        settings,
    }))?;
    print(format_args!(
        "The new cluster goes on from block {head}. Its keys are new, so no old node can join it."
    ));
    Ok(())
}

/// What a new cluster takes from a backup.
pub struct Restoration<'a> {
    data: &'a Path,
    head: u64,
    verifies: bool,
    retirements: Option<Vec<u8>>,
    pub settings: Option<NodeConfig>,
}

impl Restoration<'_> {
    /// Makes each node's `data/`.
    pub fn fill(&self, nodes: &[NodeFolder], members: &Members) -> Result<Genesis> {
        let data: Vec<_> = nodes.iter().map(NodeFolder::data).collect();
        // The copy reports its progress to the log.
        start_logging(&Logging::default());
        let noted =
            self.retirements.as_deref().map_or(Ok(None), forewarn_audit::inherit_retirements)?;
        let access = forewarn_rejoin::restore(
            self.data,
            self.head,
            &data,
            members,
            noted.as_slice(),
            || {
                if self.verifies {
                    say(check::run(forewarn_audit::verify, nodes[0].dir())?);
                }
                Ok(())
            },
        )?;
        nodes.iter().try_for_each(|node| forewarn_node::access::save(node, &access))?;
        Ok(forewarn_ledger::read_genesis(self.data)?)
    }
}
