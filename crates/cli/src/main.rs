//! The `forewarn` command. It parses arguments, prepares the process, and calls the libraries.

mod check;
mod devnet;
mod process;
mod progress;
mod setup;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use forewarn_config::NodeFolder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated EVM ledger for payment networks whose state is far larger than memory.
#[derive(Parser)]
#[command(name = "forewarn", version)]
enum Command {
    /// Run a whole cluster on this machine, one process for each node.
    Devnet(Box<devnet::Args>),
    /// Run one node. With an empty data folder, it rejoins its cluster by itself.
    Node(NodeDir),
    /// Execute a stopped node's chain again from genesis, with no hints, and compare every block.
    Replay(NodeDir),
    /// Scan a stopped node's whole state and log against their commitments.
    Verify(NodeDir),
    /// Load a cluster, time its receipts and check every answer. The last line is JSON.
    Bench(Box<forewarn_bench::Args>),
}

#[derive(clap::Args)]
struct NodeDir {
    /// The node's folder, which holds forewarn.toml
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
}

fn main() -> ExitCode {
    let command = Command::parse();
    process::raise_open_files_limit();
    let result = match command {
        Command::Devnet(args) => devnet::run(&args),
        Command::Node(NodeDir { dir }) => run_node(&dir),
        Command::Replay(NodeDir { dir }) => {
            check::run(forewarn_audit::replay, &dir).map(process::print)
        }
        Command::Verify(NodeDir { dir }) => {
            check::run(forewarn_audit::verify, &dir).map(process::print)
        }
        Command::Bench(args) => forewarn_bench::run(*args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            process::say(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn run_node(dir: &Path) -> Result<()> {
    process::start_logging(&NodeFolder::new(dir).load_config()?.logging);
    match forewarn_node::run(dir)? {
        forewarn_node::Exit::Signalled => Ok(()),
        // The process keeps its id, so a supervisor need not notice.
        forewarn_node::Exit::MustRestart => {
            let mut again = std::process::Command::new(std::env::current_exe()?);
            Err(again.args(["node", "--dir"]).arg(dir).exec()).context("cannot restart the node")
        }
    }
}
