//! `forewarn drop-write-sets` and `forewarn accept-loss`, which give up parts of history for good.

use anyhow::{Result, ensure};
use forewarn_admin::{Encoded, Request};
use forewarn_cluster::Command;
use forewarn_types::wire::Wire;

use super::{Cluster, ClusterDir};
use crate::process::print;

#[derive(clap::Args)]
pub struct DropArgs {
    #[command(flatten)]
    dir: ClusterDir,
    /// The last block whose write set may go. State and traces from before it can no longer be read
    #[arg(long, value_name = "BLOCK")]
    through: u64,
}

#[derive(clap::Args)]
pub struct LossArgs {
    #[command(flatten)]
    dir: ClusterDir,
    /// As the alarm archive-damaged names it
    #[arg(long, value_name = "NUMBER")]
    period: u64,
}

pub fn drop_write_sets(&DropArgs { ref dir, through }: &DropArgs) -> Result<()> {
    let cluster = Cluster::open(dir)?;
    let state = cluster.state()?;
    let tips = state.archives().iter().filter_map(|(_, holding)| holding.tip);
    let archived = tips.map(|it| it.last_block).max().unwrap_or(0);
    ensure!(archived > 0, "only an archive can drop write sets, and none holds any blocks");
    ensure!(
        (1..=archived).contains(&through),
        "the archives hold blocks 1 to {archived}; choose one of those"
    );
    give(&cluster, &Command::DropWriteSets(through))?;
    print(format_args!(
        "the archives will drop the write sets up to block {through}, as their checkpoints pass them"
    ));
    Ok(())
}

pub fn accept_loss(&LossArgs { ref dir, period }: &LossArgs) -> Result<()> {
    give(&Cluster::open(dir)?, &Command::AcceptLoss(period))?;
    print(format_args!(
        "period {period} raises no more alarms. Reads of what it has lost give errors"
    ));
    Ok(())
}

fn give(cluster: &Cluster, command: &Command) -> Result<bool> {
    cluster.ask_leader("giving the order", &Request::Order(Encoded(command.to_bytes().into())))
}
