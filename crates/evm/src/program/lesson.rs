//! From a call that no program covered to a path in the library.
//!
//! The thread that met the call only records what it reads. Tracing takes many times as long, so on a
//! node it has a thread of its own, which no payment waits for.

use std::sync::Arc;

use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, B256};
use forewarn_types::{BlockEnv, Key, Transaction, Value};

use super::call::Call;
use super::habits::Habits;
use super::id::ProgramId;
use super::library::Library;
use super::path::Path;
use super::run::{Conclusion, Desk, Run, Tape};
use super::runner::name_mismatch;
use super::shelf::Shelf;
use super::trace::{DIVERGED, trace};
use crate::machine::{Checks, Failure, Machine};
use crate::view::{StateView, Unavailable};

pub struct Lesson {
    library: Arc<Library>,
    transaction: Transaction,
    call: Call,
    env: BlockEnv,
    values: Values,
}

/// All that a call reads. The sender has the transaction's nonce, and can pay.
#[derive(Default)]
struct Values(HashMap<Key, Value>);

impl StateView for &Values {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0.get(key).cloned().ok_or(Unavailable)
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

struct Recording<'a> {
    view: &'a mut dyn StateView,
    lesson: &'a mut Lesson,
}

impl StateView for Recording<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let Lesson { values: Values(values), call, transaction, .. } = self.lesson;
        if let Some(value) = values.get(key) {
            return Ok(value.clone());
        }
        let mut value = self.view.get(key)?;
        if *key == Key::Account(call.sender) {
            let mut account = value.account();
            account.nonce = transaction.nonce();
            account.balance = account.balance.max(call.upfront);
            value =
                if account == Default::default() { Value::Absent } else { Value::Account(account) };
        }
        values.insert(*key, value.clone());
        Ok(value)
    }

    /// No path covers `BLOCKHASH`.
    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }

    fn time_left(&mut self) -> Option<std::time::Duration> {
        self.view.time_left()
    }
}

impl Lesson {
    /// If a value is lacking, the trace ends there, and is charged for.
    pub fn record(
        library: &Arc<Library>,
        machine: &mut Machine,
        view: &mut dyn StateView,
        env: &BlockEnv,
        transaction: &Transaction,
        sender: Address,
    ) -> Option<Self> {
        let mut lesson = Self {
            library: library.clone(),
            transaction: transaction.clone(),
            call: Call::new(&library.spec.under(env.rules), transaction, sender)?,
            env: *env,
            values: Values::default(),
        };
        let view = &mut Recording { view, lesson: &mut lesson };
        // A path reads the coinbase first, and revm last.
        view.get(&Key::Account(library.spec.coinbase)).ok()?;
        let ran = machine.execute(view, env, transaction, sender, Checks::All);
        // Or strangers could use up the budget for traces.
        (!matches!(ran, Err(Failure::Unlisted(..)))).then_some(lesson)
    }

    pub fn study(self) {
        let Self { library, transaction, call, env, values } = &self;
        let Some(program) = ProgramId::of(transaction, &mut &*values) else { return };
        if library.is_retired(program) {
            return library.budget.charge(program.shape, call.to, 0, false);
        }
        let shelf = library.shelf();
        let kin = if shelf.rules == env.rules { shelf.paths_of(program) } else { Vec::new() };
        // Calls of one new kind come here together, and only the first needs a trace.
        if kin.first().is_some_and(|path| self.conclude(&shelf, path).0.is_exact()) {
            return;
        }
        let habits = Habits::next(&kin, library.patience);
        let (steps, path) =
            trace(&library.spec, &mut &*values, env, transaction, program, call, habits);
        match path {
            Err(DIVERGED) => {
                let what = format!("transaction {}: {DIVERGED}", transaction.hash);
                library.mismatched(program, what);
            }
            Err(why) => tracing::debug!(to = %call.to, why, "a call has no program"),
            Ok(_) => {}
        }
        let path = path.ok().map(Arc::new).filter(|path| self.proves(path));
        let is_fruitful = library.traced(path.and_then(Arc::into_inner), env.rules);
        library.budget.charge(program.shape, call.to, steps, is_fruitful);
    }

    /// Also says whether the pass was abandoned.
    fn conclude(&self, shelf: &Shelf, path: &Path) -> (Conclusion, bool) {
        let mut run = Run::new(path, self.call.clone(), self.env, false);
        let (desk, tape, view) = (&mut Desk::default(), &mut Tape::default(), &mut &self.values);
        let turn = run.take_turn(shelf, view, &self.env, &self.transaction, desk, tape);
        (turn.into_conclusion(tape, &run), desk.is_abandoned())
    }

    /// Whether a new path gives what revm does, on the call that it came from.
    fn proves(&self, path: &Arc<Path>) -> bool {
        let Self { library, transaction, call, env, values } = self;
        let alone = Shelf::default().next(std::slice::from_ref(path));
        let executed = match self.conclude(&alone, path) {
            (_, true) => return false,
            (Conclusion::Exact(executed), _) => Some(executed),
            _ => None,
        };
        let mut machine = Machine::new(&library.spec);
        let truth = machine.execute(&mut &*values, env, transaction, call.sender, Checks::All);
        let agrees = executed.is_some() && truth.as_ref().ok() == executed.as_ref();
        // A recording that was cut short says nothing about the path.
        if !agrees && truth != Err(Failure::Unavailable) {
            let what = name_mismatch(transaction, executed.as_ref(), &truth, None);
            library.mismatched(path.program(), what);
        }
        agrees
    }
}
