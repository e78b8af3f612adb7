//! The `forewarn` command. It parses arguments, prepares the process, and calls the libraries.

mod devnet;
mod process;
mod progress;
mod setup;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated EVM ledger for payment networks whose state is far larger than memory.
#[derive(Parser)]
#[command(name = "forewarn", version)]
enum Command {
    /// Run a whole cluster on this machine, one process for each node.
    Devnet(Box<devnet::Args>),
}

fn main() -> ExitCode {
    let command = Command::parse();
    process::raise_open_files_limit();
    let result = match command {
        Command::Devnet(args) => devnet::run(&args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            process::say(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
