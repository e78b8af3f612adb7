//! `forewarn bench`: load a ledger, time its receipts, and check every answer.
//!
//! The ledger is reached only as an outsider would reach it: through the `forewarn` binary,
//! JSON-RPC and `/metrics`. Nothing here depends on the product's crates.
//!
//! A [`world::World`] is the state, [`cluster::Cluster`] runs a devnet on it, [`load::Load`] sends
//! payments, and [`check::check`] compares what came back with the [`model::Model`].

mod args;
mod budget;
pub mod check;
pub mod client;
pub mod cluster;
mod costs;
mod estimates;
mod faults;
pub mod genesis;
mod hardship;
mod latency;
pub mod load;
pub mod model;
mod network;
mod outage;
mod pauses;
mod plan;
mod plot;
pub mod published;
mod reads;
mod rejoin;
mod report;
mod run;
mod sampler;
mod scenario;
pub mod scratch;
mod system;
mod transfers;
mod tunnel;
mod url;
pub mod wallets;
pub mod workload;
pub mod world;

use std::io::stdout;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;

pub use crate::args::Args;
use crate::args::Printed;
pub use crate::faults::FakeClock;
use crate::scratch::Scratch;
pub use crate::url::Url;
use crate::world::World;

/// Prints a report whose last line is JSON. Fails if any answer was wrong, or any condition missed.
pub fn run(args: Args) -> Result<()> {
    let options = args.options("")?;
    if options.faults.are_given() {
        return faults::run(&options);
    }
    if let Some(address) = options.sampler {
        return sampler::serve(address);
    }
    match options.print {
        Some(Printed::Genesis) => return Ok(genesis::write_genesis(None, stdout())?),
        Some(Printed::State) => {
            system::widen_pipe(&stdout());
            return Ok(genesis::write_state(&World::new(options.recipe()), stdout())?);
        }
        None => {}
    }
    if let Some(dir) = &options.write_genesis {
        genesis::write_files(&World::new(options.recipe()), dir, options.inline_state)?;
        println!("{}", json!({"written": dir}));
        return Ok(());
    }
    // Hard links tie a run to the file system of its state.
    let home = options.states.clone().unwrap_or_else(std::env::temp_dir);
    let scratch = Scratch::new(&home)?;
    let states = options.states.as_deref().unwrap_or(scratch.path());
    let mut reports = Vec::new();
    for variant in args.variants()? {
        let world = Arc::new(World::new(variant.options.recipe()));
        let report = run::measure(&variant, world, &home, states)?;
        print!("{report}");
        reports.push(report);
    }
    if let Some(path) = &options.plot {
        let drawn = std::fs::write(path, plot::draw(&reports));
        drawn.with_context(|| format!("cannot write {}", path.display()))?;
    }
    let mut missed = 0;
    match (options.scenario, &reports[..]) {
        (None, [report]) => println!("{}", serde_json::to_string(report)?),
        (None, _) => println!("{}", json!({"runs": reports})),
        (Some(scenario), _) => {
            let conditions = scenario.judge(&reports);
            conditions.iter().for_each(|condition| println!("{condition}"));
            missed = conditions.iter().filter(|condition| !condition.held).count();
            let held = missed == 0;
            println!("{}", json!({"runs": reports, "conditions": conditions, "verdict": held}));
        }
    }
    let wrong: u64 = reports.iter().map(|report| report.checked.wrong.count).sum();
    ensure!(wrong == 0, "{wrong} answers were wrong");
    ensure!(missed == 0, "{missed} of the scenario's conditions were missed");
    Ok(())
}
