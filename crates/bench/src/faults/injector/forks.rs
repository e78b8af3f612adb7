//! Schedules forks with the operator's own command, so that they fall due among other faults.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use humantime_serde::re::humantime::format_rfc3339_millis;
use secp256k1::SecretKey;
use serde_json::{Value, json};

use super::Injector;
use crate::args::Options;
use crate::faults::COMEBACK;
use crate::faults::corner::address_of;

const FORKS: [&str; 3] = ["cancun", "prague", "osaka"];
/// About as long as the old disks that follow the command take to come back.
const NOTICE: Duration = Duration::from_secs(2);

/// Writes the genesis of a chain that has every fork ahead of it.
pub(in crate::faults) fn write_oldest_genesis(options: &Options, path: &Path) -> Result<()> {
    let key =
        SecretKey::from_secret_bytes(options.faults.funder.0).context("--funder is no key")?;
    let genesis = json!({
        "config": {"chainId": 1337, "cancunTime": 0},
        "gasLimit": "10000000000",
        "baseFeePerGas": "1000",
        "alloc": {address_of(&key).to_string(): {"balance": "1000000000000000000000000"}},
    });
    Ok(std::fs::write(path, genesis.to_string())?)
}

/// For a command that is run again, whose time may have passed.
pub(super) fn postpone(arguments: &mut [String]) {
    if let [.., flag, time] = arguments
        && flag == "--at"
    {
        *time = soon();
    }
}

fn soon() -> String {
    format_rfc3339_millis(SystemTime::now() + NOTICE).to_string()
}

impl Injector {
    /// The last is ordered again and again, which must change nothing. No other change may be under way.
    pub(super) fn begin_fork(&mut self) -> Result<()> {
        self.fork = (self.fork + 1).min(FORKS.len() - 1);
        let words = ["set-rules", "--fork", FORKS[self.fork], "--at", &soon()];
        self.begin_command(words.map(String::from).into())
    }

    /// Every node must come to the fork that was last ordered.
    pub(super) async fn await_fork(&mut self) -> Result<()> {
        if self.fork == 0 {
            return Ok(());
        }
        let (fork, deadline) = (FORKS[self.fork], Instant::now() + COMEBACK);
        let call = [("forewarn_status", json!([]))];
        let has_it = |status: &Value| {
            status["rules"]["fork"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(fork))
        };
        for at in self.ports.seated() {
            while !self.ports.results(at, &call).await.is_some_and(|(_, it)| has_it(&it[0])) {
                ensure!(Instant::now() < deadline, "node {at} did not come to the fork {fork}");
                self.tend().await?;
            }
        }
        Ok(())
    }
}
