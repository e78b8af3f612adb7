//! `forewarn rules` and `set-rules`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use forewarn_admin::{Declined, Encoded, Request};
use forewarn_cluster::{Command, Head, RuleChange, Rulebook};
use forewarn_types::wire::Wire;
use forewarn_types::{Allowed, Fork};
use humantime_serde::re::humantime::{format_rfc3339, parse_rfc3339};
use serde_json::json;

use super::{Cluster, ClusterDir, LEADER_PATIENCE, retry};
use crate::pay::parse_amount;
use crate::process::print;

#[derive(clap::Args)]
pub struct ShowArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct SetArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// A later Ethereum fork. This cannot be undone once it is in force
    #[arg(long, group = "change", ignore_case = true)]
    fork: Option<Fork>,
    /// The price of gas, in wei or as 2gwei. With 0, gas is free
    #[arg(long, group = "change", value_name = "AMOUNT", value_parser = parse_fee)]
    base_fee: Option<u64>,
    /// The most gas of one block, and so of one transaction
    #[arg(long, group = "change", value_name = "GAS")]
    gas_limit: Option<u64>,
    /// Who may send transactions
    #[arg(long, group = "change")]
    senders: Option<Allowed>,
    /// Who may create contracts, directly or through a factory
    #[arg(long, group = "change")]
    deployers: Option<Allowed>,
    /// The block time from which the change holds, as 2030-01-31T02:00:00Z [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<u64>,
    /// Call off every change whose time has not come
    #[arg(long, group = "change", conflicts_with_all = ["fork", "base_fee", "gas_limit", "senders", "deployers", "at"])]
    cancel: bool,
}

pub fn set(args: &SetArgs) -> Result<()> {
    let SetArgs { fork, base_fee, gas_limit: block_gas_limit, senders, deployers, at, .. } = *args;
    let change = RuleChange { fork, base_fee, block_gas_limit, senders, deployers };
    let cluster = Cluster::open(&args.cluster)?;
    cluster.order_at_head(|head| match args.cancel {
        true => Command::CancelRules(head),
        false => Command::ChangeRules(change, at, head),
    })?;
    cluster.await_archives()?;
    let state = cluster.state()?;
    if let Some(at_ms) = at {
        check_scheduled(state.rulebook(), change, at_ms, cluster.head_rules()?)?;
    }
    retry("the change is ordered, and waits for a block", LEADER_PATIENCE, || {
        let (time_ms, rules) = cluster.ask(&cluster.find_leader()?.0, &Request::Rules)?;
        let is_in_force = state.rulebook().for_block(Some(rules), time_ms) == Some(rules);
        Ok(is_in_force.then_some(()).ok_or(Declined::ForNow("none has come".into()))?)
    })?;
    describe(&cluster, false)
}

/// The schedule drops a change that would alter nothing at its time, though a later order may come before it.
fn check_scheduled(rulebook: &Rulebook, change: RuleChange, at_ms: u64, head: Head) -> Result<()> {
    let revision =
        rulebook.scheduled_after(head.time_ms).into_iter().find(|it| it.from_ms == at_ms);
    let kept = revision.map(|it| it.change).unwrap_or_default();
    // Nothing can undo a fork that is in force.
    let change = RuleChange { fork: change.fork.filter(|it| *it > head.rules.fork), ..change };
    ensure!(
        at_ms <= head.time_ms || change.or(kept) == kept,
        "nothing is scheduled, since the rules at that time are already so. To change them until \
         then, do that first, and give this order again. To put a change off, run `forewarn \
         set-rules --cancel` first"
    );
    Ok(())
}

pub fn show(args: &ShowArgs) -> Result<()> {
    describe(&Cluster::open(&args.cluster)?, args.json)
}

fn describe(cluster: &Cluster, as_json: bool) -> Result<()> {
    // First, or a change that is made meanwhile would be shown as still to come.
    let state = cluster.state()?;
    let Head { time_ms, rules } = cluster.head_rules()?;
    let scheduled = state.rulebook().scheduled_after(time_ms);
    if as_json {
        print(json!({"rules": rules, "scheduledRules": scheduled}));
        return Ok(());
    }
    print(format_args!("now: {}", RuleChange::from(rules)));
    for revision in scheduled {
        let time = format_rfc3339(UNIX_EPOCH + Duration::from_millis(revision.from_ms));
        print(format_args!("from {time}: {}", revision.change));
    }
    Ok(())
}

impl Cluster {
    fn head_rules(&self) -> Result<Head> {
        let (time_ms, rules) = self.ask_leader("reading the rules", &Request::Rules)?;
        Ok(Head { time_ms, rules })
    }

    pub(super) fn order_at_head(&self, command: impl FnOnce(Head) -> Command) -> Result<()> {
        let order = Request::Order(Encoded(command(self.head_rules()?).to_bytes().into()));
        self.ask_leader::<bool>("giving the order", &order).map(drop)
    }
}

fn parse_fee(text: &str) -> Result<u64> {
    parse_amount(text)?.try_into().ok().context("a base fee has at most 64 bits")
}

fn parse_time(text: &str) -> Result<u64> {
    let time =
        parse_rfc3339(text.trim()).ok().context("give a time in UTC, as 2030-01-31T02:00:00Z")?;
    Ok(time.duration_since(UNIX_EPOCH)?.as_millis() as u64)
}
