//! Enforces the allowlist, in a block whose rules say so.
//!
//! A right is read as it stood before the transaction, and past revm's journal. So the read costs no gas
//! and warms nothing, and a transaction that is allowed has the result that it would have without a list.

use alloy_primitives::Address;
use alloy_sol_types::{Revert, SolError};
use forewarn_types::{Allowed, Refusal, Right, Rules};
use revm::context::ContextError;
use revm::interpreter::instructions::contract;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_types::{InputsTr, LoopControl};
use revm::interpreter::{InstructionContext, InstructionResult, InterpreterAction};

use crate::environment::Context;
use crate::machine::Failure;
use crate::view::{StateView, Unavailable};

/// Refuses a sender that may not send, or that `deploys` and may not.
#[inline]
pub(crate) fn check_sender(
    view: &mut (impl StateView + ?Sized),
    rules: Option<Rules>,
    sender: Address,
    deploys: bool,
) -> Result<(), Failure> {
    let Some(Rules { senders, deployers, .. }) = rules else { return Ok(()) };
    let (sends, deploys) = (senders == Allowed::Listed, deploys && deployers == Allowed::Listed);
    if !sends && !deploys {
        return Ok(());
    }
    let rights = view.get(&Right::key(sender))?;
    let deed = if sends && !Right::Send.is_in(&rights) {
        "send transactions"
    } else if deploys && !Right::Deploy.is_in(&rights) {
        "deploy contracts"
    } else {
        return Ok(());
    };
    let why = format!("sender account not authorized to {deed}: {sender} is not on the allowlist");
    Err(Failure::Unlisted(Refusal::Invalid(why), rights.word()))
}

/// `CREATE` or `CREATE2`, if the transaction's sender or the running contract may deploy. Otherwise the
/// frame reverts with a reason, since a factory that only saw a failure would hide the cause.
pub(crate) fn create<const IS_CREATE2: bool, V: StateView>(
    context: InstructionContext<'_, Context<V>, EthInterpreter>,
) -> Result<(), InstructionResult> {
    let (sender, factory) = (context.host.tx.caller, context.interpreter.input.target_address());
    let view = &mut context.host.journaled_state.database.0;
    let mut may_deploy = |account| Ok(Right::Deploy.is_in(&view.get(&Right::key(account))?));
    match may_deploy(sender).and_then(|by_sender| Ok(by_sender || may_deploy(factory)?)) {
        Ok(true) => contract::create::<IS_CREATE2, _, _>(context),
        Ok(false) => {
            // A contract can read these words, so they may never change.
            let reason = Revert::from("not authorized to deploy contracts").abi_encode().into();
            let (end, gas) = (InstructionResult::Revert, context.interpreter.gas);
            context
                .interpreter
                .bytecode
                .set_action(InterpreterAction::new_return(end, reason, gas));
            Err(end)
        }
        Err(Unavailable) => {
            context.host.error = Err(ContextError::Db(Unavailable));
            Err(InstructionResult::FatalExternalError)
        }
    }
}
