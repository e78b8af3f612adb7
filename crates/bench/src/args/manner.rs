//! The flags that make the senders of `--beside` awkward.

use clap::value_parser;

use crate::load::Quirks;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Manner {
    /// Give it a generator thread of its own, so that signing it delays no other payment.
    #[arg(long, help_heading = "Senders of --beside")]
    apart: bool,
    /// One wallet sends it all, and signs ahead. This implies --apart.
    #[arg(long, help_heading = "Senders of --beside")]
    lone: bool,
    /// Send it over WebSockets, so that calls which wait use up no connections. This implies --apart.
    #[arg(long, help_heading = "Senders of --beside")]
    streamed: bool,
    /// Its very first nonce is this far ahead. If its senders own nothing, every nonce is.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000), value_name = "NONCES", help_heading = "Senders of --beside")]
    ahead: u32,
    /// Send the first nonce of each turn this much later than the rest.
    #[arg(long, default_value_t = 0, value_name = "MS", help_heading = "Senders of --beside")]
    withhold: u16,
    /// Send each refused payment again after this long, until it is taken.
    #[arg(long, value_parser = value_parser!(u16).range(1..), value_name = "MS", help_heading = "Senders of --beside")]
    resend_after: Option<u16>,
}

impl Manner {
    pub fn quirks(&self) -> Quirks {
        Quirks {
            apart: self.apart || self.lone || self.streamed,
            streamed: self.streamed,
            lone: self.lone,
            nonces_ahead: self.ahead,
            withheld_us: 1_000 * u64::from(self.withhold),
            resend_after_us: self.resend_after.map(|ms| 1_000 * u64::from(ms)),
            tries: None,
            gas_limit: None,
        }
    }
}
