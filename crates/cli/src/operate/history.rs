//! `forewarn drop-write-sets` and `forewarn accept-loss`, which give up parts of history for good.

use anyhow::{Context, Result, bail, ensure};
use forewarn_admin::holders::{Census, Stake};
use forewarn_admin::{Declined, Encoded, Error, Oldest, Request};
use forewarn_cluster::Command;
use forewarn_cluster::archives::{Beginning, Bridge};
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;

use super::gap::{self, Answer};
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
    let answers = ask_for_remnants(&cluster, &asked)?;
    let periods = args.period.map(|it| gap::at_stake(&answers, it, state.archives().lost()));
    let stake = match &periods {
        None => Some(beginning),
        Some(periods) => periods.as_ref().map(|it| Stake::Periods(it, archives)),
    };
    if let Some(stake) = stake {
        let census = Census { members: members.clone(), ..cluster.census(&survey) };
        census.check(stake, &args.lost).context("nothing is given up")?;
    }
    if let Some(bridge) = gap::agree(&answers).context("nothing is given up")? {
        return give_up_a_stretch(&cluster, bridge, args.period);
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

/// Twice, since a member with a short log may see a later seal, which says nothing of the periods before it.
fn ask_for_remnants(cluster: &Cluster, members: &[NodeId]) -> Result<Vec<(NodeId, Answer)>> {
    let ask = |id, before| -> Result<_> {
        let request = Request::Remnant { before };
        let answer = match cluster.ask::<Option<Encoded>>(cluster.host(id)?, &request) {
            Ok(found) => Ok(found.map(|it| Bridge::from_bytes(&it.0.into())).transpose()?),
            Err(error) => Err(error.to_string()),
        };
        Ok((id, answer))
    };
    let ask_all = |before| members.iter().map(|&id| ask(id, before)).collect::<Result<Vec<_>>>();
    let answers = ask_all(u64::MAX)?;
    gap::end(&answers).map_or(Ok(answers), |it| ask_all(it.period))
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
