//! Closes the cluster, and ends its guests' keys with the operator's own command, while other faults go on.

use anyhow::{Context, Result, ensure};

use super::{Effect, Injector};
use crate::faults::guests::Guest;
use crate::faults::ports::Ports;

/// All but the last are dismissed, so that one key must go on working.
const GUESTS: usize = 5;

impl Injector {
    /// Before any fault. Returns the ports of the ordinary clients, and the guests.
    pub async fn close(&mut self) -> Result<(Ports, Vec<Guest>)> {
        let key = self.add_client("recorder", "pay,read,monitor").await?;
        let mut guests = vec![Guest { number: None, ports: self.ports.with_key(None)? }];
        for number in 0..GUESTS {
            let key = self.add_client(&format!("guest{number}"), "read").await?;
            guests.push(Guest { number: Some(number), ports: self.ports.with_key(Some(&key))? });
        }
        self.ports = self.ports.with_key(Some(&key))?;
        self.run_once(&["set-access", "--closed"]).await?;
        Ok((self.ports.with_key(Some(&key))?, guests))
    }

    async fn add_client(&mut self, name: &str, roles: &str) -> Result<String> {
        self.run_once(&["add-client", name, "--role", roles]).await?;
        let words = self.nodes[0].operators_last_words();
        words.starts_with("fwk_").then_some(words).context("`add-client` gave no key")
    }

    pub(super) async fn run_once(&mut self, words: &[&str]) -> Result<()> {
        let mut command =
            self.nodes[0].operate(&Vec::from_iter(words.iter().map(|&it| it.into())))?;
        while command.try_wait()?.is_none() {
            self.tend().await?;
        }
        ensure!(command.wait()?.success(), "`{}` failed: see operator.log", words.join(" "));
        Ok(())
    }

    /// Once none is left to dismiss, the cluster is only closed again. No other change may be under way.
    pub(super) fn begin_dismissal(&mut self) -> Result<()> {
        let guest = self.dismissed;
        if guest == GUESTS - 1 {
            return self.begin_command(vec!["set-access".into(), "--closed".into()]);
        }
        self.dismissed += 1;
        let arguments = vec!["remove-client".into(), format!("guest{guest}")];
        self.begin_order(arguments, Some(Effect::Dismissal(guest)))
    }
}

/// A removal that has been cut short after its order is finished in another way.
pub(super) fn go_on_with_removal(arguments: &mut Vec<String>, last_words: &str) {
    if arguments[0] == "remove-client" && last_words.contains("there is no client") {
        *arguments = vec!["orders".into(), "--await-archives".into()];
    }
}
