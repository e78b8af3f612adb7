//! `forewarn allow`, `disallow` and `install-contracts`: the orders that change the chain's state.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use alloy_primitives::{Address, B256, keccak256};
use anyhow::{Context, Result, ensure};
use forewarn_admin::Request;
use forewarn_cluster::Command;
use forewarn_genesis::predeploys;
use forewarn_types::tagged::Raw;
use forewarn_types::{Predeploy, Right, SystemCall};

use super::{Cluster, ClusterDir};
use crate::address::parse_address;
use crate::process::print;

#[derive(clap::Args)]
pub struct ListArgs {
    #[arg(required = true, num_args = 1, action = clap::ArgAction::Set, value_delimiter = ',', value_name = "RIGHT[,...]")]
    rights: Vec<Right>,
    #[arg(required_unless_present = "file", value_name = "ADDRESS", value_parser = parse_address)]
    accounts: Vec<Address>,
    /// A file with an address on each line
    #[arg(long)]
    file: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn set_rights(args: &ListArgs, allows: bool) -> Result<()> {
    let mut accounts = BTreeSet::from_iter(args.accounts.iter().copied());
    if let Some(path) = &args.file {
        accounts.extend(read_addresses(path).with_context(|| path.display().to_string())?);
    }
    let (cluster, accounts) =
        (Cluster::open(&args.cluster)?, Vec::from_iter(accounts.into_iter().map(Raw)));
    let bits = args.rights.iter().fold(0, |bits, right| bits | *right as u8);
    let (granted, revoked, may) = if allows { (bits, 0, "has") } else { (0, bits, "lacks") };
    for accounts in accounts.chunks(SystemCall::ACCOUNTS_MAX).map(Vec::from) {
        let contracts = vec![predeploys::allowlist()];
        cluster.call_system(SystemCall { number: 0, contracts, accounts, granted, revoked })?;
    }
    if !allows {
        cluster.await_archives()?;
    }
    let who = match accounts[..] {
        [Raw(only)] => only.to_string(),
        _ => format!("each of {} accounts", accounts.len()),
    };
    print(format_args!(
        "on the allowlist, {who} now {may} the right to {}",
        Right::names(bits).join(", ")
    ));
    Ok(())
}

pub fn install_contracts(dir: &ClusterDir) -> Result<()> {
    let (cluster, usual) = (Cluster::open(dir)?, predeploys::usual());
    let contracts = usual.iter().map(|(_, contract)| contract.clone()).collect();
    let found = cluster.call_system(SystemCall { contracts, ..SystemCall::default() })?;
    for ((name, Predeploy { address, code }), found) in usual.into_iter().zip(found) {
        ensure!(
            found == keccak256(code),
            "{address} is in use and is left as it was, so it is not {name}"
        );
        print(format_args!("{name} is at {address}"));
    }
    Ok(())
}

impl Cluster {
    /// Returns once it is in a block, with the hash of the code that each of its contracts' addresses has.
    fn call_system(&self, call: SystemCall) -> Result<Vec<B256>> {
        let addresses = call.contracts.iter().map(|it| it.address).collect();
        self.order_at_head(|head| Command::CallSystem(call, head))?;
        self.ask_leader("waiting for the order's block", &Request::CodeHashes(addresses))
    }
}

fn read_addresses(path: &Path) -> Result<Vec<Address>> {
    let mut addresses = Vec::new();
    for (number, line) in
        (1..).zip(BufReader::new(forewarn_genesis::text(File::open(path)?)).lines())
    {
        match line?.split('#').next().unwrap_or_default().trim().trim_matches(['"', ',']) {
            "" => {}
            text => addresses.push(parse_address(text).with_context(|| format!("line {number}"))?),
        }
    }
    ensure!(!addresses.is_empty(), "it has no address");
    Ok(addresses)
}
