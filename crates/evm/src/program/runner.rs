//! One thread's use of the library, and the comparisons that keep revm the authority.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::{Address, B256};
use forewarn_types::{BlockEnv, Key, Transaction, Value};

use super::call::{Call, Shape};
use super::digest::Batch;
use super::lesson::Lesson;
use super::library::{Library, Programs};
use super::path::{CODE_DECIDED, Path, secret_hash};
use super::run::{Bench, Conclusion, Desk, Run, Stage, Tape, Turn, advance_together};
use super::shelf::Shelf;
use crate::differences::{check_outcome, check_writes, name_key};
use crate::machine::{Checks, Executed, Failure, Machine};
use crate::view::{StateView, Unavailable};

/// Runs that advance together: enough to fill the lanes, and few enough to stay in the cache. So many
/// can also wait for values, and then go on from where they stopped.
pub const TOGETHER: usize = 16;
/// One use in so many is counted.
const COUNTED: u64 = 32;
/// The executor compares a path's first results with revm's, and then one in so many. A long path's
/// probation ends sooner, after so many steps in all: there are many, and every payment waits.
const PROBATION: RangeInclusive<usize> = 2..=8;
const PROBATION_STEPS: usize = 240_000;
const COMPARED: u64 = 512;
/// Callees whose code a runner remembers, where one shape of call goes to several codes.
const CALLEES: usize = 1024;

static RUNNERS: AtomicU64 = AtomicU64::new(0);

/// Not `Send`: build it on the thread that uses it.
pub struct Runner {
    library: Arc<Library>,
    shelf: Arc<Shelf>,
    benches: [Bench; TOGETHER],
    batch: Batch,
    desk: Box<Desk>,
    /// For results that are not left on the caller's.
    tape: Tape,
    /// The next that a pass may wait under. Each runner has a range of its own.
    tickets: u64,
    machine: Machine,
    /// A hash of a shape and a callee, and the code trail that its last run had.
    callees: Box<[(u64, u64)]>,
    /// The state of the draws that pick samples, which users cannot foresee.
    draws: u64,
}

impl Runner {
    pub fn new(programs: &Programs) -> Self {
        Self {
            library: programs.0.clone(),
            shelf: Arc::default(),
            benches: Default::default(),
            batch: Batch::default(),
            desk: Box::default(),
            tape: Tape::default(),
            tickets: RUNNERS.fetch_add(1, Relaxed) << 40,
            machine: Machine::new(&programs.0.spec),
            callees: vec![(0, 0); CALLEES].into(),
            draws: secret_hash(
                (!cfg!(feature = "repeatable")).then(|| std::thread::current().id()),
            ) | 1,
        }
    }

    /// A run that has yet to be advanced, or `None` if there is no program for this kind of call.
    /// `env` may be a guess.
    #[inline(never)]
    pub fn start(
        &mut self,
        transaction: &Transaction,
        sender: Address,
        env: &BlockEnv,
    ) -> Option<Run> {
        self.library.refresh(&mut self.shelf);
        let (shape, to) = Shape::of_covered(transaction)?;
        let family = self.shelf.family(shape).filter(|_| self.shelf.rules == env.rules)?;
        let call = Call::new(&self.library.spec.under(env.rules), transaction, sender)?;
        let remembered = family.mixed.then(|| secret_hash((shape, to))).and_then(|callee| {
            let (known, trail) = self.callees[callee as usize % CALLEES];
            (known == callee).then(|| self.shelf.likeliest(shape, CODE_DECIDED, trail))?
        });
        let wary = family.mixed && remembered.is_none();
        Some(Run::new(remembered.unwrap_or(&family.paths[0]), call, *env, wary))
    }

    /// Takes each run that is reading as far as its supplied values allow, with the digests of the
    /// whole batch side by side.
    #[inline(never)]
    pub fn advance(&mut self, runs: &mut [(&mut Run, &Transaction)]) {
        self.library.refresh(&mut self.shelf);
        let mut reading: Vec<_> =
            runs.iter_mut().filter(|(run, _)| run.stage() == Stage::Reading).collect();
        for runs in reading.chunks_mut(TOGETHER) {
            let packs = self.library.is_serving(runs[0].0.block());
            let Self { shelf, benches, batch, tickets, .. } = self;
            advance_together(runs, shelf, benches, batch, *tickets, packs);
            self.tickets += TOGETHER as u64;
            let ready = runs.iter().filter(|(run, _)| run.stage() == Stage::Ready);
            ready.for_each(|(run, _)| self.note_ready(run));
        }
    }

    fn note_ready(&mut self, run: &Run) {
        let counted = self.draw().is_multiple_of(COUNTED);
        let Some(path) = self.shelf.path(run.path()) else { return };
        // Payees without code are too many to remember, and their paths read nothing else.
        if run.is_wary() && !path.codes.is_empty() {
            let callee = secret_hash((path.shape, run.callee()));
            self.callees[callee as usize % CALLEES] = (callee, path.code_trail());
        }
        if counted {
            self.library.hit(path);
            let steps = path.steps + path.walked;
            self.library.budget.reward(path.shape, run.callee(), steps, COUNTED);
            self.library.tidy();
        }
    }

    /// [`Self::take_turn`], with the result made up at once.
    pub fn conclude(
        &mut self,
        run: &mut Run,
        view: &mut impl StateView,
        env: &BlockEnv,
        transaction: &Transaction,
    ) -> Conclusion {
        let mut tape = std::mem::take(&mut self.tape);
        tape.clear();
        let turn = self.take_turn(run, view, env, transaction, &mut tape);
        let conclusion = turn.into_conclusion(&tape, run);
        self.tape = tape;
        conclusion
    }

    /// At the transaction's turn, on a run at any stage. It may be called again for the same run.
    /// A transaction that is invalid, by its nonce or otherwise, is never exact. A run that stays on
    /// its slice leaves its result on the tape, and allocates nothing unless its keys have moved.
    #[inline(never)]
    pub fn take_turn(
        &mut self,
        run: &mut Run,
        view: &mut impl StateView,
        env: &BlockEnv,
        transaction: &Transaction,
        tape: &mut Tape,
    ) -> Turn {
        self.library.will_serve(env.number);
        self.library.refresh(&mut self.shelf);
        if run.rules() != env.rules || self.shelf.rules != env.rules {
            return Turn::Concluded(Conclusion::Left);
        }
        let draw = self.draw();
        self.desk.reports = draw.is_multiple_of(COUNTED);
        let turn = run.take_turn(&self.shelf, view, env, transaction, &mut self.desk, tape);
        if !turn.is_exact() {
            return turn;
        }
        let path = self.shelf.path(run.path()).expect("it has just run on this shelf");
        if self.desk.reports {
            self.library.hit(path);
        }
        let on_probation = is_on_probation(path);
        let is_new_cut = run.cut().is_some_and(|cut| path.cuts.takes_probation(cut));
        let is_drawn = is_new_cut || draw.is_multiple_of(COMPARED);
        #[cfg(feature = "planted-bugs")]
        let (turn, is_drawn) = if super::planted::hits(transaction, !on_probation) {
            let spoilt = super::planted::spoil(turn.into_conclusion(tape, run), transaction);
            (Turn::Concluded(spoilt.0), spoilt.1)
        } else {
            (turn, is_drawn)
        };
        if !on_probation && !is_drawn {
            return turn;
        }
        let conclusion = turn.into_conclusion(tape, run);
        let Conclusion::Exact(executed) = &conclusion else { unreachable!("its turn was exact") };
        let view = &mut Compared { view, path, run, strayed: None };
        let truth = self.machine.execute(view, env, transaction, run.sender(), Checks::All);
        if truth == Err(Failure::Unavailable) && view.strayed.is_none() {
            return Turn::Concluded(conclusion);
        }
        if truth.as_ref() != Ok(executed) || view.strayed.is_some() {
            let what = name_mismatch(transaction, Some(executed), &truth, view.strayed);
            self.library.mismatched(path.program(), what);
            return Turn::Concluded(truth.map_or(Conclusion::Left, Conclusion::Exact));
        }
        if on_probation {
            path.agreed.fetch_add(1, Relaxed);
        }
        Turn::Concluded(conclusion)
    }

    /// The machine for a transaction to which no program gave a result: `quick`, or plain revm if a
    /// program of its shape is retired. A quick machine has the same arithmetic and batched digests as
    /// programs, so it may have the same bug, and the audit cannot tell which of the two made a block.
    pub fn trusted<'a>(
        &'a mut self,
        quick: &'a mut Machine,
        env: &BlockEnv,
        transaction: &Transaction,
    ) -> &'a mut Machine {
        if self.may_cut_short(env, transaction) { quick } else { &mut self.machine }
    }

    /// Whether the executor may take this transaction's result from a short cut. Its block is then
    /// among those that a retirement puts in doubt.
    pub fn may_cut_short(&mut self, env: &BlockEnv, transaction: &Transaction) -> bool {
        self.library.will_serve(env.number);
        self.library.refresh(&mut self.shelf);
        !self.shelf.is_retired(Shape::of(transaction))
    }

    /// How many branches are joined in the path that a run is on.
    pub fn joins(&self, run: &Run) -> usize {
        self.shelf.path(run.path()).map_or(0, Path::joins)
    }

    /// Whether [`Self::learn`] would look at this transaction, which no program covered.
    pub fn wants(&mut self, transaction: &Transaction) -> bool {
        Shape::of_covered(transaction).is_some_and(|(shape, to)| self.library.wants(shape, to))
    }

    /// Has a path derived from a transaction that no program covered, if the library wants to. `view`
    /// must hold all that it reads, and should limit the time that plain revm may take. The sender's
    /// nonce and balance are ignored.
    pub fn learn(
        &mut self,
        view: &mut dyn StateView,
        env: &BlockEnv,
        transaction: &Transaction,
        sender: Address,
    ) {
        if !self.wants(transaction) {
            return;
        }
        let Self { library, machine, .. } = self;
        let lesson = Lesson::record(library, machine, view, env, transaction, sender);
        lesson.into_iter().for_each(|lesson| library.study(lesson));
    }

    /// Xorshift*.
    fn draw(&mut self) -> u64 {
        self.draws ^= self.draws >> 12;
        self.draws ^= self.draws << 25;
        self.draws ^= self.draws >> 27;
        self.draws.wrapping_mul(0x2545_f491_4f6c_dd1d) >> 32
    }
}

#[inline]
fn is_on_probation(path: &Path) -> bool {
    let agreed = path.agreed.load(Relaxed) as usize;
    agreed < *PROBATION.start()
        || agreed < *PROBATION.end() && agreed * path.steps < PROBATION_STEPS
}

#[cold]
pub fn name_mismatch(
    transaction: &Transaction,
    claimed: Option<&Executed>,
    truth: &Result<Executed, Failure>,
    strayed: Option<Key>,
) -> String {
    let sorted = |executed: &Executed| {
        let mut writes = executed.writes.clone();
        writes.sort_by_key(|write| write.key);
        writes
    };
    let differences = match (claimed, truth) {
        (None, _) => vec!["the program gives no result".into()],
        (_, Err(failure)) => vec![format!("it cannot be executed: {failure}")],
        (Some(claimed), Ok(truth)) => {
            let writes = check_writes("the program", &sorted(claimed), &sorted(truth));
            let outcome = check_outcome("the program", &claimed.outcome, &truth.outcome);
            writes.err().into_iter().chain(outcome.err()).collect()
        }
    };
    let strayed = strayed.map(|key| format!("{}: only execution reads it", name_key(&key)));
    let all = differences.into_iter().chain(strayed).reduce(|all, next| format!("{all}; {next}"));
    let what = all.unwrap_or_else(|| "the program's writes are out of order".into());
    format!("transaction {}: {what}", transaction.hash)
}

/// The executor's view, for a comparison. Programs read no code, so the view may not hold any.
struct Compared<'a, V> {
    view: &'a mut V,
    path: &'a Path,
    run: &'a Run,
    /// The first key that revm has asked for and the program did not.
    strayed: Option<Key>,
}

impl<V: StateView> StateView for Compared<'_, V> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if let Some((_, code)) = self.path.codes.iter().find(|(hash, _)| Key::Code(*hash) == *key) {
            return Ok(Value::Code(code.clone()));
        }
        self.run.read_again(self.view, key).unwrap_or_else(|| {
            self.strayed.get_or_insert(*key);
            self.view.get(key)
        })
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view.block_hash(number)
    }
}
