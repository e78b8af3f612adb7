//! `eth_estimateGas`: a gas limit with which a transaction succeeds, close to the least such.
//!
//! The gas used is not that limit: refunds come only at the end, and a call passes on 63/64 of
//! what is left. Where the [`Gauge`] cannot tell the limit from one run, this tries limits, like geth.
//!
//! The transaction will join a later block than the one that it is estimated in. So whatever would be
//! different there is tried too.

use alloy_primitives::U256;
use alloy_rpc_types_eth::TransactionRequest;
use forewarn_types::{Account, BlockEnv, Key, Rules, TRANSACTION_GAS_MAX, Value};
use revm::context::result::{ExecutionResult, HaltReason};
use revm::context::{Transaction, TxEnv};
use revm::context_interface::transaction::AuthorizationTr;

use super::{CallError, Result, Sandbox, TRANSFER_GAS};
use crate::Failure;
use crate::gauge::{CALL_STIPEND, Gauge};

/// The search stops once the answer is within one part in this many of the least limit.
const PRECISION: u64 = 64;
/// A call's gas may depend on its sender's balance, and that on the gas which was bought.
const LOAN_ROUNDS_MAX: usize = 3;

/// Seconds and blocks from now. The next of each shows the work of a first call in a second, or in a block.
const SOON: (u64, u64) = (1, 1);
/// The furthest of these at which the call succeeds shows the end of a period, and work that grows with the
/// time. Interest is compounded by squaring, which costs most when every bit is set.
const LATER: [(u64, u64); 3] = [(63, (1 << 15) - 1), (15, (1 << 13) - 1), (3, (1 << 11) - 1)];

/// Gives the rules of a block of some time, in seconds.
pub type RulesAt<'a> = &'a dyn Fn(u64) -> Option<Rules>;

type Gauged = (ExecutionResult, Gauge);

#[derive(Clone, Copy)]
struct Limit {
    gas: u64,
    /// Whether any higher limit is known to do as well.
    is_floor: bool,
    reads_block: bool,
}

impl Sandbox<'_> {
    /// With `rules_at`, the sandbox's block is the next one, and the limit is for those after it too.
    pub fn estimate_gas(
        &mut self,
        mut request: TransactionRequest,
        rules_at: Option<RulesAt>,
    ) -> Result<u64> {
        request.gas = request.gas.filter(|&gas| gas >= TRANSFER_GAS);
        let block_gas = self.block.gas_limit.unwrap_or(self.spec().block_gas_limit);
        let allowance = request.gas.unwrap_or(block_gas).min(TRANSACTION_GAS_MAX);
        let mut tx = self.prepare_to_sign(request, allowance)?;
        tx.gas_limit = tx.gas_limit.min(self.affordable_gas(&tx)?);
        let now = self.limit(&tx)?;
        let Some(rules_at) = rules_at else { return Ok(now.gas) };

        let (env, authorities) = (self.env, self.authorities_ahead(&tx)?);
        let at = |(seconds, blocks): (u64, u64)| {
            let timestamp = env.timestamp.saturating_add(seconds);
            BlockEnv { number: env.number + blocks, timestamp, rules: rules_at(timestamp) }
        };
        let may_differ =
            |it: &BlockEnv| now.reads_block || it.rules != env.rules || !authorities.is_empty();
        let (soon, later) = (at(SOON), LATER.into_iter().map(at).take_while(may_differ));
        let present = self.state.replace(&authorities)?;
        let mut gas = now.gas;
        if may_differ(&soon) {
            gas = self.limit_in(soon, &tx, Limit { gas, ..now })?.unwrap_or(gas);
        }
        for env in later {
            if let Some(enough) = self.limit_in(env, &tx, Limit { gas, ..now })? {
                gas = enough;
                break;
            }
        }
        self.state.extend(present);
        let is_good_now =
            gas == now.gas || now.is_floor || succeeds(self.gauge(with_gas(&tx, gas)))?;
        Ok(if is_good_now { gas } else { now.gas })
    }

    /// The accounts whose authorizations wait for a later nonce, with that nonce.
    fn authorities_ahead(&mut self, tx: &TxEnv) -> Result<Vec<(Key, Value)>> {
        let (mut seen, mut ahead) = (Vec::new(), Vec::new());
        for authorization in &tx.authorization_list {
            let Some(authority) = authorization.authority() else { continue };
            if authority != tx.caller && !seen.contains(&authority) {
                seen.push(authority);
                let (key, nonce) = (Key::Account(authority), authorization.nonce());
                let account = self.state.read(&key)?.account();
                let later = (key, Value::Account(Account { nonce, ..account }));
                ahead.extend((nonce > account.nonce).then_some(later));
            }
        }
        Ok(ahead)
    }

    /// At least the `known` limit. `None` if `tx` fails in that block with any.
    fn limit_in(&mut self, env: BlockEnv, tx: &TxEnv, known: Limit) -> Result<Option<u64>> {
        let present = std::mem::replace(&mut self.env, env);
        self.state.foresees = true;
        // It would be built again for other rules.
        let machine = self.machine.take_if(|_| env.rules != present.rules);
        // A search takes several runs, so one first shows whether there is any need.
        let probe = (!known.is_floor).then(|| self.gauge(with_gas(tx, known.gas)));
        let gas = match probe {
            Some(Ok((result, gauge))) if result.is_success() && !gauge.has_halted => Ok(known.gas),
            _ => self.limit(tx).map(|limit| limit.gas.max(known.gas)),
        };
        (self.env, self.state.foresees) = (present, false);
        self.machine = self.machine.take().or(machine);
        match gas {
            Err(CallError::Failed(_) | CallError::Reverted(_)) => {
                self.state.meter.check().map(|()| None)
            }
            gas => gas.map(Some),
        }
    }

    fn limit(&mut self, tx: &TxEnv) -> Result<Limit> {
        let limit = least_gas(tx, PRECISION, |tx| self.gauge(tx));
        match limit {
            Err(CallError::Failed(_) | CallError::Reverted(_)) if tx.gas_price > 0 => {
                self.with_less_gas_bought(tx)?.map_or(limit, Ok)
            }
            _ => limit,
        }
    }

    /// A lower limit with which `tx` succeeds. Gas is paid for first, so a high limit may leave too little
    /// for a call that spends its sender's ether from within.
    ///
    /// Too little gas and too little ether fail alike, and as few as one limit may lie between them. So the
    /// sender is lent the gas for an exact search, whose answer is then tried with no loan.
    fn with_less_gas_bought(&mut self, tx: &TxEnv) -> Result<Option<Limit>> {
        let mut bought = TRANSFER_GAS;
        for _ in 0..LOAN_ROUNDS_MAX {
            let limit = match least_gas(tx, u64::MAX, |tx| self.run_with_loan(tx, bought)) {
                Err(CallError::Failed(_) | CallError::Reverted(_)) => break,
                limit => limit?,
            };
            bought = limit.gas.max(bought);
            if succeeds(self.gauge(with_gas(tx, bought)))? {
                return Ok(Some(Limit { gas: bought, is_floor: false, ..limit }));
            }
        }
        Ok(None)
    }

    /// Runs `tx` as if its sender had paid for no more than the gas that is `bought`.
    fn run_with_loan(&mut self, tx: TxEnv, bought: u64) -> Result<Gauged> {
        let (key, price) =
            (Key::Account(tx.caller), tx.effective_gas_price(self.base_fee().into()));
        let loan = U256::from(tx.gas_limit.saturating_sub(bought)) * U256::from(price);
        let mut lent = self.state.read(&key)?.account();
        lent.balance = lent.balance.saturating_add(loan);
        let own = self.state.replace(&[(key, Value::Account(lent))])?;
        let result = self.gauge(tx);
        self.state.extend(own);
        result
    }

    fn gauge(&mut self, tx: TxEnv) -> Result<Gauged> {
        let bend = self.bend(&tx);
        if let Some(machine) = &mut self.machine {
            self.runs += 1;
            match machine.gauge(&mut self.state, &self.env, tx.clone(), bend) {
                Ok(gauged) if gauged.0.is_success() => return Ok(gauged),
                Err(Failure::Unavailable) => {
                    return self.state.meter.check().and(Err(CallError::Unavailable));
                }
                // Only plain revm refuses a call, and it has geth's words for that.
                _ => {}
            }
        }
        let mut gauge = Gauge::new(&tx);
        Ok((self.run(tx, &mut gauge)?, gauge))
    }
}

fn with_gas(tx: &TxEnv, gas_limit: u64) -> TxEnv {
    TxEnv { gas_limit, ..tx.clone() }
}

/// A limit, up to that of `tx`, with which `run` succeeds. It is within one part in `precision` of the least, or
/// has a stipend and a 63rd more than it spends.
fn least_gas(
    tx: &TxEnv,
    precision: u64,
    mut run: impl FnMut(TxEnv) -> Result<Gauged>,
) -> Result<Limit> {
    let (mut enough, (result, gauge)) = (tx.gas_limit, run(tx.clone())?);
    if let ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. } = result {
        return Err(CallError::Failed(format!("gas required exceeds allowance ({enough})")));
    }
    let spent = result.gas().total_gas_spent().max(result.gas().floor_gas());
    if let ExecutionResult::Revert { output, .. } = result {
        return Err(CallError::Reverted(output));
    }

    // Nearly every transaction is settled by one of these two guesses.
    let (reads_block, guesses) = (gauge.reads_block, [spent, (spent + CALL_STIPEND) * 64 / 63]);
    if let Some(need) = gauge.need() {
        // Arithmetic on the time may take a few steps more in a second that is not tried.
        let guess = guesses.into_iter().skip(reads_block.into()).find(|guess| *guess >= need);
        let gas = guess.unwrap_or(need + need / precision).min(enough);
        return Ok(Limit { gas, is_floor: true, reads_block });
    }
    let (mut guesses, mut too_little) = (guesses.into_iter().skip(reads_block.into()), spent - 1);
    while enough - too_little > (enough / precision).max(1) {
        let middle = too_little.midpoint(enough).min(too_little * 2);
        let guess = guesses.next().filter(|&guess| guess < enough);
        let gas = guess.unwrap_or(middle);
        match run(with_gas(tx, gas)) {
            // A call that catches another's failure may succeed with too little gas for that one.
            Ok((result, it)) if result.is_success() && (gauge.has_halted || !it.has_halted) => {
                enough = gas;
                if guess.is_some() && precision == PRECISION {
                    break;
                }
            }
            Ok(_) | Err(CallError::Failed(_)) => too_little = gas,
            Err(error) => return Err(error),
        }
    }
    Ok(Limit { gas: enough, is_floor: false, reads_block })
}

fn succeeds(ran: Result<Gauged>) -> Result<bool> {
    match ran {
        Err(CallError::Failed(_)) => Ok(false),
        ran => Ok(ran?.0.is_success()),
    }
}
