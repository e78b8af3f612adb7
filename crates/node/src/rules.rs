//! The leader's part in an order about the chain's rules: it dates the order, and sends the system
//! transaction that carries it out.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use forewarn_admin::Declined;
use forewarn_audit::Auditor;
use forewarn_cluster::{Bars, Command};
use forewarn_gateway::drive::Arrival;
use forewarn_ledger::Ledger;
use forewarn_replication::{Replication, Role};
use forewarn_types::{ALLOWLIST_ADDRESS, Account, Address, Allowed, Key, Transaction, Versions};
use serde_json::{Value, json};

use crate::router::Router;

/// Between looks for a system transaction that is due.
const TICK: Duration = Duration::from_millis(100);

/// On the leader, while no other order can come between.
pub(crate) fn prepare(ledger: &Ledger, command: &mut Command) -> Result<(), Declined> {
    let head = match command {
        Command::CallSystem(_, head) => check_applied(ledger).map(|()| head)?,
        Command::ChangeRules(change, _, head) => {
            if change.senders == Some(Allowed::Listed) && lists_no_sender(ledger)? {
                let why = "nobody could send. Run `forewarn allow send ADDRESS` first";
                return Err(Declined::ForGood(why.into()));
            }
            head
        }
        Command::CancelRules(head) => head,
        Command::Reinstate(decrees) => {
            decrees.version = decrees.version.min(Some(Versions::SUPPORTED.newest));
            decrees.thin_at_most(ledger.head_number());
            decrees.head.insert(ledger.head_rules())
        }
        _ => return Ok(()),
    };
    // The operator's command may have been held up since it looked.
    *head = ledger.head_rules();
    Ok(())
}

fn lists_no_sender(ledger: &Ledger) -> Result<bool, Declined> {
    // A genesis may have listed some.
    let is_empty = ledger.head_rules().rules.senders != Allowed::Listed
        && ledger.cluster().rulebook().bars().is_some_and(Bars::has_no_sender);
    Ok(is_empty || account(ledger, ALLOWLIST_ADDRESS)?.code_hash == Account::default().code_hash)
}

/// Answers [`Request::CodeHashes`](forewarn_admin::Request::CodeHashes).
pub(crate) fn code_hashes(ledger: &Ledger, addresses: &[Address]) -> Result<Value, Declined> {
    check_applied(ledger)?;
    addresses.iter().map(|address| Ok(json!(account(ledger, *address)?.code_hash))).collect()
}

/// Fails while the last system call that was ordered is in no block.
fn check_applied(ledger: &Ledger) -> Result<(), Declined> {
    match ledger.system_transaction() {
        Some(transaction) if !is_applied(ledger, &transaction)? => Err(Declined::ForNow(
            "the last change to the allowlist or to contracts is ordered, and waits for a block"
                .into(),
        )),
        _ => Ok(()),
    }
}

fn is_applied(ledger: &Ledger, system: &Transaction) -> Result<bool, Declined> {
    let sender = system.recover_sender().expect("its signature is valid for any hash");
    Ok(account(ledger, sender)?.nonce > 0)
}

fn account(ledger: &Ledger, address: Address) -> Result<Account, Declined> {
    let read = ledger.confirm_at(ledger.head_number(), Key::Account(address));
    read().map(|it| it.account()).map_err(|error| Declined::ForNow(error.to_string()))
}

/// Whoever leads sends the transaction until it is applied, so it needs neither the operator nor that leader.
pub(crate) fn start(
    ledger: Ledger,
    replication: Replication,
    router: Arc<Router>,
    auditor: Arc<Auditor>,
) -> io::Result<()> {
    let mut applied = None;
    let send_due = move || loop {
        thread::sleep(TICK);
        let state = ledger.cluster();
        let Some(call) = state.system_call().filter(|it| Some(it.number) != applied) else {
            continue;
        };
        if replication.status().role != Role::Leader || auditor.wrong_block().is_some() {
            continue;
        }
        let transaction = call.transaction(ledger.spec().chain_id);
        if is_applied(&ledger, &transaction) == Ok(true) {
            applied = Some(call.number);
        } else {
            let arrival = Arrival { earliest: Instant::now(), is_relayed: false, client: 0 };
            // The call is queued at once, and the state will show how it ended.
            drop(router.gateway().submit(transaction.raw, None, arrival, TICK));
        }
    };
    thread::Builder::new().name("system-calls".into()).spawn(send_due).map(drop)
}
