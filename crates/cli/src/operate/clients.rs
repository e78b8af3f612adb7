//! `forewarn add-client`, `change-client`, `remove-client`, `clients` and `set-access`.
//!
//! A key is made here and printed once. Only its hash leaves this process.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::hex;
use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_admin::Role;
use forewarn_cluster::{Access, AccessChange, ClientRole, Command, KeyHash, Terms, TermsChange};
use ipnet::IpNet;
use serde_json::json;

use super::{Cluster, ClusterDir, RETRY_DELAY};
use crate::process::{print, print_only_copy, say};

/// For the nodes that are serving to apply an order that has committed.
const SPREAD_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Named {
    /// The client's name, for metrics and the list of orders
    name: String,
    #[command(flatten)]
    cluster: ClusterDir,
}

#[derive(clap::Args)]
pub struct TermsArgs {
    #[command(flatten)]
    client: Named,
    /// What it may do: send payments, read the ledger, or see the metrics and the status page
    #[arg(long, value_delimiter = ',', value_name = "pay|read|monitor[,...]")]
    role: Vec<ClientRole>,
    /// Its quota of payments in the whole cluster [default for a new client: unlimited]
    #[arg(long, value_name = "N|unlimited", value_parser = parse_quota)]
    payments_per_second: Option<Quota>,
    /// The same for all its other calls
    #[arg(long, value_name = "N|unlimited", value_parser = parse_quota)]
    reads_per_second: Option<Quota>,
}

type Quota = Option<NonZeroU32>;

#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct AccessArgs {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Let anybody who reaches a node do anything, with no key
    #[arg(long, group = "change", conflicts_with = "closed")]
    open: bool,
    /// Refuse every request that has no client's key
    #[arg(long, group = "change")]
    closed: bool,
    /// The web pages that may call, as https://pay.example.com or *. With none: any if the cluster is open
    #[arg(long, group = "change", num_args = 0.., value_delimiter = ',', value_parser = parse_origin)]
    origins: Option<Vec<String>>,
    /// The load balancers, as 10.0.0.5 or 10.0.0.0/24. With none: any if the cluster is open, and otherwise loopback
    #[arg(long, group = "change", num_args = 0.., value_delimiter = ',', value_parser = parse_network)]
    balancers: Option<Vec<String>>,
}

pub fn add(args: &TermsArgs) -> Result<()> {
    ensure!(!args.role.is_empty(), "give --role, with one or more of pay, read and monitor");
    let (name, terms) = (&args.client.name, args.change().applied_to(&Terms::default()));
    let (cluster, access) = args.client.open()?;
    let key = format!("{}{}", KeyHash::KEY_PREFIX, hex::encode(rand::random::<[u8; 24]>()));
    cluster.spread(&Command::AddClient(
        name.clone(),
        KeyHash::of(key.as_bytes()),
        terms.clone(),
    ))?;
    if !access.is_closed {
        say("the cluster is open, so a request needs no key until `forewarn set-access --closed`");
    }
    say(format_args!("added the client {name} ({terms}). Its key cannot be shown again:"));
    let Err(error) = print_only_copy(key) else { return Ok(()) };
    let lost = format!("cannot write the key: {error}");
    let removed = cluster.order(&Command::RemoveClient(name.clone()));
    removed.with_context(|| {
        format!("{lost}. Run `forewarn remove-client {name}`, and add it again")
    })?;
    bail!("{lost}. So the client {name} is removed again")
}

pub fn change(args: &TermsArgs) -> Result<()> {
    let (cluster, access) = args.client.open()?;
    let (name, change) = (&args.client.name, args.change());
    let whole = Command::ChangeClient(name.clone(), change.applied_to(args.client.terms(&access)?));
    let part = Command::AmendClient(name.clone(), change);
    cluster.spread(if part.since() <= cluster.state()?.version() { &part } else { &whole })?;
    cluster.await_archives()?;
    let state = cluster.state()?;
    print(format_args!("the client {name} has: {}", args.client.terms(state.access())?));
    Ok(())
}

pub fn remove(client: &Named) -> Result<()> {
    let (cluster, access) = client.open()?;
    client.terms(&access)?;
    cluster.spread(&Command::RemoveClient(client.name.clone()))?;
    cluster.await_archives()?;
    print(format_args!("removed the client {}", client.name));
    Ok(())
}

pub fn set_access(args: &AccessArgs) -> Result<()> {
    let cluster = Cluster::open(&args.cluster)?;
    cluster.spread(&Command::SetAccess(AccessChange {
        is_closed: (args.open || args.closed).then_some(args.closed),
        origins: args.origins.clone(),
        balancers: args.balancers.clone(),
    }))?;
    cluster.await_archives()?;
    describe(cluster.state()?.access());
    Ok(())
}

pub fn list(args: &ListArgs) -> Result<()> {
    let state = Cluster::open(&args.cluster)?.state()?;
    let Access { is_closed, origins, balancers, clients } = state.access();
    let clients = clients.iter().map(|(name, (_, terms))| (name, terms));
    if args.json {
        let clients = Vec::from_iter(clients.map(|(name, terms)| {
            json!({
                "name": name, "roles": Vec::from_iter(terms.roles.iter().map(ClientRole::name)),
                "paymentsPerSecond": terms.payments_per_second, "readsPerSecond": terms.reads_per_second,
            })
        }));
        print(
            json!({"open": !is_closed, "origins": origins, "balancers": balancers, "clients": clients}),
        );
        return Ok(());
    }
    describe(state.access());
    let row = |[name, roles, payments, reads]: [&str; 4]| {
        print(format_args!("{name:<24} {roles:<16} {payments:>10} {reads:>10}"))
    };
    row(["client", "roles", "payments/s", "reads/s"]);
    for (name, terms) in clients {
        let [payments, reads] = [terms.payments_per_second, terms.reads_per_second]
            .map(|quota| quota.map_or("unlimited".into(), |it| it.to_string()));
        row([name, &ClientRole::join(&terms.roles, ","), &payments, &reads]);
    }
    Ok(())
}

fn describe(Access { is_closed, origins, balancers, .. }: &Access) {
    let list = |list: &[String], if_closed: &str| match list {
        [] => if *is_closed { if_closed } else { "any" }.to_owned(),
        _ => list.join(", "),
    };
    print(if *is_closed {
        "closed: a request needs a client's key"
    } else {
        "open: a request needs no key"
    });
    print(format_args!(
        "origins: {}\nbalancers: {}",
        list(origins, "none"),
        list(balancers, "loopback")
    ));
}

impl Named {
    fn open(&self) -> Result<(Cluster, Access)> {
        Access::check_name(&self.name).map_err(|why| anyhow!(why))?;
        let cluster = Cluster::open(&self.cluster)?;
        cluster.state().map(|state| (cluster, state.access().clone()))
    }

    fn terms<'a>(&self, access: &'a Access) -> Result<&'a Terms> {
        let unknown = || format!("there is no client {}; see `forewarn clients`", self.name);
        Ok(&access.clients.get(&self.name).with_context(unknown)?.1)
    }
}

impl TermsArgs {
    fn change(&self) -> TermsChange {
        let number = |quota: Quota| quota.map_or(0, NonZeroU32::get);
        TermsChange {
            roles: (!self.role.is_empty()).then(|| self.role.iter().copied().collect()),
            payments_per_second: self.payments_per_second.map(number),
            reads_per_second: self.reads_per_second.map(number),
        }
    }
}

impl Cluster {
    /// Gives an order, and waits until it holds at every node, or names those that lack it. Once it has committed, nothing fails:
    /// a new key must be printed.
    fn spread(&self, command: &Command) -> Result<()> {
        self.order(command)?;
        let state = self.state().unwrap_or_default();
        let index = state.records().next_back().map_or(u64::MAX, |it| it.stamp.index);
        let deadline = Instant::now() + SPREAD_PATIENCE;
        let mut found = self.roster.clone();
        loop {
            let mut unsure = self.survey_all(&mut found);
            // One that is catching up may serve before it has the order, and meanwhile goes by its old access.
            unsure.0.retain(|(_, it)| {
                !it.as_ref().is_ok_and(|it| {
                    it.last_order >= index && (it.role != Role::Recovering || it.is_away)
                })
            });
            if unsure.reports().next().is_none() || Instant::now() > deadline {
                for (host, _) in unsure.0 {
                    say(format_args!(
                        "node {} has not confirmed the change, and heeds it once it catches up",
                        host.id
                    ));
                }
                return Ok(());
            }
            thread::sleep(RETRY_DELAY);
        }
    }
}

fn parse_quota(text: &str) -> Result<Quota> {
    let quota = (text.trim() != "unlimited").then(|| text.trim().parse()).transpose();
    quota.ok().with_context(|| format!("give a whole number from 1 to {}, or unlimited", u32::MAX))
}

/// As a browser would send it.
fn parse_origin(text: &str) -> Result<String> {
    let origin = text.trim().trim_end_matches('/').to_ascii_lowercase();
    let is_plain = |part: &str| {
        (1..=255).contains(&part.len())
            && part.chars().all(|it| it.is_ascii_alphanumeric() || "-_.:[]".contains(it))
    };
    ensure!(
        origin == "*"
            || origin
                .split_once("://")
                .is_some_and(|(scheme, host)| is_plain(scheme) && is_plain(host)),
        "an origin is a scheme and a host with no path or wildcard, as in https://pay.example.com, or * alone"
    );
    let usual_port = if origin.starts_with("https:") { ":443" } else { ":80" };
    Ok(origin.strip_suffix(usual_port).unwrap_or(&origin).into())
}

fn parse_network(text: &str) -> Result<String> {
    let network = text
        .trim()
        .parse()
        .or_else(|_| text.trim().parse().map(|it: IpAddr| IpNet::from(it.to_canonical())));
    Ok(network
        .ok()
        .context("give an IP address or a network, as in 10.0.0.5 or 10.0.0.0/24")?
        .trunc()
        .to_string())
}
