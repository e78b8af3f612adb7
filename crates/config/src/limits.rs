//! The `[limits]` section.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use humantime_serde::re::humantime::format_duration;
use serde::Deserialize;

/// Bounds on what clients may ask of the public port.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// Open connections, WebSockets included. One more is answered 503 and closed.
    pub connections_max: usize,
    /// One HTTP body or WebSocket message. A larger one is answered 413.
    pub request_bytes_max: usize,
    /// Calls in one batch. A longer batch is refused whole.
    pub batch_calls_max: usize,
    /// Gas for one `eth_call` or trace. A call that asks for more gets this much.
    pub call_gas_max: u64,
    /// The most that a transaction may offer in fees: its gas times its highest price. One that
    /// offers more is refused. Zero allows any fee.
    pub fee_gwei_max: u64,
    /// Logs in one reply. A range with more is refused, unless it is a single block.
    pub logs_max: usize,
    /// Blocks that one log query may have to open. The index skips the others for free.
    pub log_blocks_max: usize,
    /// How long a read at `latest` waits to catch up with the leader before it settles for the
    /// local head. With zero, only reads that must be current ask the leader.
    #[serde(with = "humantime_serde")]
    pub latest_wait: Duration,
    /// An HTTP connection that has had nothing to do for this long is closed. It must outlast the
    /// load balancer's, or a request may be sent just as the node closes. Google's is 600 s.
    /// See [`Self::idle_max`].
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
}

impl Limits {
    /// [`Self::idle_timeout`], with a year for zero or for more. Both are ways to write "never".
    pub fn idle_max(&self) -> Duration {
        let year = Duration::from_secs(365 * 86_400);
        if self.idle_timeout.is_zero() { year } else { self.idle_timeout.min(year) }
    }

    /// [`Self::fee_gwei_max`] in wei, if there is a limit.
    pub fn fee_max(&self) -> Option<u128> {
        (self.fee_gwei_max > 0).then(|| u128::from(self.fee_gwei_max) * 1_000_000_000)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections_max: 16_384,
            request_bytes_max: 5 << 20,
            batch_calls_max: 1_000,
            call_gas_max: 50_000_000,
            fee_gwei_max: 1_000_000_000,
            logs_max: 20_000,
            log_blocks_max: 10_000,
            latest_wait: Duration::from_millis(250),
            idle_timeout: Duration::from_secs(660),
        }
    }
}

impl Display for Limits {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self {
            connections_max,
            request_bytes_max,
            batch_calls_max,
            call_gas_max,
            fee_gwei_max,
            logs_max,
            log_blocks_max,
            latest_wait,
            idle_timeout,
        } = self;
        let [latest_wait, idle_timeout] = [*latest_wait, *idle_timeout].map(format_duration);
        write!(
            out,
            r#"
# What clients may ask of the public port. Past a limit they get an error that names it.
[limits]
# Open connections, WebSockets included.
connections_max = {connections_max}
# One HTTP body or WebSocket message.
request_bytes_max = {request_bytes_max}
batch_calls_max = {batch_calls_max}
# Gas for one eth_call or trace.
call_gas_max = {call_gas_max}
# The most that a transaction may offer in fees. 1000000000 is one ether; 0 allows any fee.
fee_gwei_max = {fee_gwei_max}
# Logs in one reply, and the blocks that one log query may have to open.
logs_max = {logs_max}
log_blocks_max = {log_blocks_max}
# How long a read at "latest" waits to catch up with the leader. Nonces, logs and unknown hashes always wait up to 5 s.
latest_wait = "{latest_wait}"
# How long an idle HTTP connection stays open. Keep it above your load balancer's own limit.
idle_timeout = "{idle_timeout}"
"#
        )
    }
}
