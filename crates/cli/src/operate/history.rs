//! `forewarn drop-write-sets` and `forewarn accept-loss`, which give up parts of history for good.

use anyhow::{Context, Result, bail, ensure};
use forewarn_admin::holders::{Census, Stake};
use forewarn_admin::{Declined, Encoded, Error, Oldest, Request};
use forewarn_cluster::Command;
use forewarn_cluster::archives::{Beginning, Bridge};
use forewarn_types::NodeId;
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
    /// As the alarm archive-damaged names it, with any later ones that it names too
    #[arg(long, value_name = "NUMBER", required_unless_present = "through")]
    period: Option<u64>,
    /// Instead, give up all history before the nodes' logs, unless it reaches past this block
    #[arg(long, value_name = "BLOCK", conflicts_with = "period")]
    through: Option<u64>,
    /// Do without what only these nodes hold. Every other member and replica must be running
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    lost: Vec<NodeId>,
    /// Your word that the archives which no node uses any more are gone, or lack the blocks
    #[arg(long)]
    unused_are_lost: bool,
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

pub fn accept_loss(args: &LossArgs) -> Result<()> {
    let mut cluster = Cluster::open(&args.dir)?;
    let members = Vec::from_iter(cluster.follow_leader(None)?.1.members.ids());
    let (state, survey) = (cluster.state()?, cluster.survey_all(&mut cluster.roster.clone()));
    let archives = Some(state.archives()).filter(|_| !args.unused_are_lost);
    let beginning = Stake::Beginning { unused_are_lost: args.unused_are_lost };
    let asked = Vec::from_iter(members.iter().copied().filter(|id| !args.lost.contains(id)));
    let (bridge, unsure) = find_bridge(&cluster, &asked)?;
    let last = bridge.map(|it| it.to.period - 1).or(args.period);
    let stake = args.period.and(last).map_or(beginning, |it| Stake::Period(it, archives));
    if args.period.is_none_or(|it| !state.archives().lost().contains(&it)) {
        let census = Census { members: members.clone(), ..cluster.census(&survey) };
        census.check(stake, &args.lost).context("nothing is given up")?;
    }
    if let Some(bridge) = bridge {
        return give_up_a_stretch(&cluster, bridge, args.period);
    } else if let Some(why) = unsure {
        bail!("nothing is given up, since an archive may have part of it. Try again later; {why}");
    }
    let Some(period) = args.period else {
        return begin_anew(&cluster, asked.into_iter(), args.through.unwrap_or(0));
    };
    give(&cluster, &Command::AcceptLoss(period))?;
    print(format_args!(
        "period {period} raises no more alarms. Reads of what it has lost give errors"
    ));
    Ok(())
}

/// From the most that any member finds in an archive which has gone back, to the oldest period that two can make.
/// Also why one cannot say, if none can.
fn find_bridge(cluster: &Cluster, members: &[NodeId]) -> Result<(Option<Bridge>, Option<String>)> {
    let (mut all, mut unsure, mut is_known) = (Vec::new(), None, false);
    for &id in members {
        match cluster.ask::<Option<Encoded>>(cluster.host(id)?, &Request::Remnant) {
            Ok(Some(found)) => all.push(Bridge::from_bytes(&found.0.into())?),
            Ok(None) => is_known = true,
            Err(error) => unsure = Some(format!("node {id}: {error}")),
        }
    }
    let to = choose(all.iter().map(|it| (false, it.to)).collect(), false);
    // One with a shorter log may see later seals, which the others can make again.
    let from = all.iter().map(|it| it.from).filter(|it| Some(it.period) < to.map(|it| it.period));
    let bridge = from.max_by_key(|it| it.period).zip(to).map(|(from, to)| Bridge { from, to });
    Ok((bridge, unsure.filter(|_| !is_known)))
}

fn give_up_a_stretch(cluster: &Cluster, bridge: Bridge, period: Option<u64>) -> Result<()> {
    let (first, last) = (bridge.periods().start, bridge.to.period - 1);
    ensure!(
        first <= last,
        "nothing is given up: the archive has lost its newest periods, and the nodes store them again"
    );
    let blocks = format!("blocks {} to {}", bridge.from.last_block + 1, bridge.to.after.block);
    ensure!(
        period == Some(first),
        "nothing is given up: an archive has the periods before {first}. Only periods {first} to {last} are \
         missing, with {blocks}. If no backup has them, run again with --period {first}"
    );
    give(cluster, &Command::BridgeHistory(bridge))?;
    print(format_args!(
        "periods {first} to {last} are given up, and raise no more alarms. Reads of {blocks} give errors"
    ));
    Ok(())
}

/// Every member is asked, since any one may have the blocks.
fn begin_anew(
    cluster: &Cluster,
    members: impl Iterator<Item = NodeId>,
    through: u64,
) -> Result<()> {
    let (mut all, mut excuse) = (Vec::new(), String::new());
    for id in members {
        match cluster.ask(cluster.host(id)?, &Request::Oldest) {
            Ok(Oldest { beginning, is_invented }) => {
                all.push((is_invented, Beginning::from_bytes(&beginning.0.into())?));
            }
            Err(Error::Declined(Declined::ForNow(why))) => excuse = format!("node {id}: {why}"),
            Err(error) => bail!("nothing is given up, because of node {id}: {error}"),
        }
    }
    let beginning =
        choose(all, excuse.is_empty()).with_context(|| format!("try again later; {excuse}"))?;
    let last = beginning.after.block;
    ensure!(
        last <= through,
        "blocks 1 to {last} would be given up for good. If no archive and no backup has them, run again with \
         --through {last}"
    );
    give(cluster, &Command::BeginHistory(beginning))?;
    print(format_args!("history now begins after block {last}. Reads of what is lost give errors"));
    Ok(())
}

/// The oldest period that two nodes can make, as an archive needs. Bounds are invented only if no node knows any.
fn choose(mut all: Vec<(bool, Beginning)>, have_all_said: bool) -> Option<Beginning> {
    all.sort();
    let known = all.iter().filter(|(is_invented, _)| !is_invented).take(2).last();
    let (period, after) = (all.last()?.1.period, all.iter().map(|it| it.1.after).min()?);
    known.map(|it| it.1).or(have_all_said.then_some(Beginning { period, after }))
}

fn give(cluster: &Cluster, command: &Command) -> Result<bool> {
    cluster.ask_leader("giving the order", &Request::Order(Encoded(command.to_bytes().into())))
}
