//! What `eth_simulateV1` is asked to run.

use alloy_rpc_types_eth::simulate::{SimBlock, SimulatePayload};

use super::{Arg, Fields, Read, Unread};
use crate::limits::{SIMULATED_BLOCKS_MAX, SIMULATED_CALLS_MAX};
use crate::shape::each_element;

/// `None` if it has too many blocks or calls. They are counted first, since each is far larger than its text.
pub(crate) struct Simulation(pub Option<SimulatePayload>);

impl Arg<'_> for Simulation {
    fn read(json: &str) -> Read<Self> {
        Fields::read(json, |fields| {
            let Unread(blocks) = fields.require("blockStateCalls")?;
            let (mut block_state_calls, mut calls) = (Vec::new(), 0);
            if count(blocks)? > SIMULATED_BLOCKS_MAX {
                return Ok(Self(None));
            }
            for Unread(block) in Vec::read(blocks)? {
                let Some(block) = Fields::read(block, |block| read_block(block, &mut calls))?
                else {
                    return Ok(Self(None));
                };
                block_state_calls.push(block);
            }
            if block_state_calls.is_empty() {
                return Err("empty input".into());
            }
            Ok(Self(Some(SimulatePayload {
                block_state_calls,
                trace_transfers: fields.flag("traceTransfers")?,
                validation: fields.flag("validation")?,
                return_full_transactions: fields.flag("returnFullTransactions")?,
            })))
        })
    }
}

/// Adds its calls to `total`.
fn read_block(fields: &mut Fields, total: &mut u64) -> Read<Option<SimBlock>> {
    let calls = fields.take("calls")?.map_or("[]", |Unread(calls)| calls);
    *total += count(calls)?;
    if *total > SIMULATED_CALLS_MAX {
        return Ok(None);
    }
    Ok(Some(SimBlock {
        block_overrides: fields.take("blockOverrides")?,
        state_overrides: fields.take("stateOverrides")?,
        calls: Vec::read(calls).map_err(|cause| format!("calls: {cause}"))?,
    }))
}

fn count(list: &str) -> Read<u64> {
    let mut count = 0;
    each_element(list, |_| {
        count += 1;
        Read::Ok(())
    })?;
    Ok(count)
}
