//! The `forewarn` command. It parses arguments, prepares the process, and calls the libraries.

mod address;
mod check;
mod client;
mod devnet;
mod export;
mod local_paths;
mod logging;
mod node;
mod operate;
mod pay;
mod process;
mod progress;
mod setup;
mod threads;

use clap::Parser;

use crate::operate::{
    backup, clients, halt, init, keys, members, orders, restart, resume, rules, sites, status,
    system_calls,
};
use crate::process::say;

#[global_allocator]
static ALLOCATOR: forewarn_heap::Allocator = forewarn_heap::Allocator;

/// A replicated EVM ledger for payment networks whose state is far larger than memory.
#[derive(Parser)]
#[command(name = "forewarn", version)]
enum Command {
    /// Run a whole cluster on this machine, one process for each node.
    Devnet(devnet::Args),
    /// Send one payment, and print its receipt.
    Pay(pay::Args),
    /// Load a cluster, time its receipts and check every answer. The last line is JSON.
    Bench(Box<forewarn_bench::Args>),
    /// Make a folder for each node of a new cluster, from a list of hosts and a genesis.
    Init(init::Args),
    /// Run one node. With an empty data folder, it rejoins its cluster by itself.
    Node(node::Args),
    /// Show each node's role and height. Fails if none leads, or a member is not serving.
    Status(status::StatusArgs),
    /// Hand leadership to another node.
    MoveLeader(status::MoveLeaderArgs),
    /// Resume commits after the audit has halted them, accepting the state that every member holds,
    /// and end the alarm about a retired program.
    ClearHalt(halt::Args),
    /// Let a stopped cluster go on, by confirming its members, and naming any that are lost.
    Resume(resume::Args),
    /// Restart nodes one at a time, with the executable and configuration now on their disks.
    Restart(restart::Args),
    /// End an upgrade, once every node runs the new executable. The old one cannot run after that.
    FinalizeUpgrade(operate::ClusterDir),
    /// Shrink the archives by two thirds, by giving up old state and traces for good.
    DropWriteSets(operate::history::DropArgs),
    /// Give up a period that no archive can repair, or old blocks that are lost everywhere.
    AcceptLoss(operate::history::LossArgs),
    /// List the latest changes to what the cluster agrees on, and who ordered each.
    Orders(orders::ListArgs),
    /// Let a client use the cluster, and print its key.
    AddClient(clients::TermsArgs),
    /// Change a client's roles or quotas. It keeps its key.
    ChangeClient(clients::TermsArgs),
    /// End a client's key, with its WebSockets and filters.
    RemoveClient(clients::Named),
    /// List the clients, and show whether the cluster is open.
    Clients(clients::ListArgs),
    /// Close or open the cluster, and name the web pages that may call it and its load balancers.
    SetAccess(clients::AccessArgs),
    /// Show the chain's fork, base fee, gas limit and restrictions, and the changes that are scheduled.
    Rules(rules::ShowArgs),
    /// Change the fork, the base fee, the gas limit, or who may send or deploy, now or at a given time.
    SetRules(rules::SetArgs),
    /// Give accounts rights on the allowlist.
    Allow(system_calls::ListArgs),
    /// Take rights on the allowlist away from accounts.
    Disallow(system_calls::ListArgs),
    /// Put the CREATE2 deployer and Multicall3 at their usual addresses.
    InstallContracts(operate::ClusterDir),
    /// Make a folder for a new node, wait for it to start, and make it a member or a replica.
    AddNode(members::AddArgs),
    /// Make a replica a member. It restarts on the way.
    PromoteNode(operate::replicas::PromoteArgs),
    /// Add a node, and then remove the one that it replaces.
    ReplaceNode(members::ReplaceArgs),
    /// Take a node out of the cluster.
    RemoveNode(members::RemoveArgs),
    /// Name the site that nodes are in: a data centre, a zone or a rack.
    SetSite(sites::SetArgs),
    /// Have the lead return to one site, whenever a member there is fit for it.
    PreferSite(sites::PreferArgs),
    /// List the certificates of the authority, the nodes and the operators, and when each expires.
    Keys(operate::ClusterDir),
    /// Give nodes new keys and certificates while they run. Their old keys stop working.
    RenewKeys(keys::nodes::Args),
    /// Make a folder with an operator's own certificate, for administering, backing up or reading.
    AddOperator(keys::operators::AddArgs),
    /// End the certificate of an operator, or of a node that is not a member.
    Revoke(keys::operators::RevokeArgs),
    /// Go over to a new certificate authority, or to your own, while the cluster runs.
    ReplaceAuthority(keys::authority::Args),
    /// Copy the chain from a running node. Later runs copy only what is new.
    Backup(backup::BackupArgs),
    /// Make the folders of a new cluster from a backup or an archive.
    Restore(backup::RestoreArgs),
    /// Print blocks with their transactions and receipts, as JSON Lines.
    Export(export::Args),
    /// Execute the chain of a stopped node, a backup or an archive again, with no hints, and compare every block.
    Replay(check::Args),
    /// Scan the whole state and log of a stopped node, a backup or an archive against their commitments.
    Verify(check::Args),
}

fn main() {
    let command = local_paths::parse::<Command>();
    process::raise_open_files_limit();
    process::refuse_unasked_huge_pages();
    let is_offline = matches!(
        command,
        Command::Init(_) | Command::Restore(_) | Command::Replay { .. } | Command::Verify(_)
    );
    // A script would pay again, and a supervisor would take a clean stop for a crash.
    let may_lose_output =
        matches!(command, Command::Pay(_) | Command::Devnet(_) | Command::Node(_));
    let result = match command {
        Command::Devnet(args) => devnet::run(&args),
        Command::Pay(args) => pay::run(&args),
        Command::Bench(args) => forewarn_bench::run(*args),
        Command::Init(args) => init::run(&args),
        Command::Node(args) => node::run(&args),
        Command::Status(args) => status::status(&args),
        Command::ClearHalt(args) => halt::clear(&args),
        Command::MoveLeader(args) => status::move_leader(&args),
        Command::Resume(args) => resume::run(&args),
        Command::Restart(args) => restart::run(&args),
        Command::DropWriteSets(args) => operate::history::drop_write_sets(&args),
        Command::AcceptLoss(args) => operate::history::accept_loss(&args),
        Command::FinalizeUpgrade(dir) => orders::finalize_upgrade(&dir),
        Command::Orders(args) => orders::list(&args),
        Command::AddClient(args) => clients::add(&args),
        Command::ChangeClient(args) => clients::change(&args),
        Command::RemoveClient(args) => clients::remove(&args),
        Command::Clients(args) => clients::list(&args),
        Command::SetAccess(args) => clients::set_access(&args),
        Command::Rules(args) => rules::show(&args),
        Command::SetRules(args) => rules::set(&args),
        Command::Allow(args) => system_calls::set_rights(&args, true),
        Command::Disallow(args) => system_calls::set_rights(&args, false),
        Command::InstallContracts(dir) => system_calls::install_contracts(&dir),
        Command::AddNode(args) => members::add(&args),
        Command::PromoteNode(args) => operate::replicas::promote(&args),
        Command::ReplaceNode(args) => members::replace(&args),
        Command::RemoveNode(args) => members::remove(&args),
        Command::SetSite(args) => sites::set(&args),
        Command::PreferSite(args) => sites::prefer(&args),
        Command::Keys(dir) => keys::list(&dir),
        Command::RenewKeys(args) => keys::nodes::renew(&args),
        Command::AddOperator(args) => keys::operators::add(&args),
        Command::Revoke(args) => keys::operators::revoke(&args),
        Command::ReplaceAuthority(args) => keys::authority::replace(&args),
        Command::Backup(args) => backup::backup(&args),
        Command::Restore(args) => backup::restore(&args),
        Command::Export(args) => export::run(&args),
        Command::Replay(args) => check::command(&args, true),
        Command::Verify(args) => check::command(&args, false),
    };
    let result = if is_offline { result.map_err(threads::name_shortage) } else { result };
    let result = result.and_then(|()| match process::check_output() {
        Err(error) if may_lose_output => {
            say(format_args!("warning: {error}"));
            Ok(())
        }
        checked => checked,
    });
    if let Err(error) = &result {
        say(format_args!("error: {error:#}"));
    }
    process::exit(result.is_err().into());
}
