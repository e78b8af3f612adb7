//! Real gateways and a real leader over a real cache. Time passes in *ticks*: messages are
//! delivered, the executor runs until it is stuck, its blocks commit, and reads end.
//!
//! Every block is checked against plain execution, and against what its clients were told.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::mem::take;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use alloy_primitives::{Address, B256, U256, keccak256};
use bytes::Bytes;
use forewarn_block::{Block, Genesis, GenesisHeader, Lattice, Tip};
use forewarn_disk::Priority;
use forewarn_evm::{Checks, Machine, MemoryState, StateView};
use forewarn_gateway::{
    Batch, Call, Checked, Client, Committed, Door, Effects, Gateway, SubmitError, Verdict,
};
use forewarn_leader::Cut;
use forewarn_leader::testing::Rig;
use forewarn_ledger::testing::{SPEC, Wallet, contract};
use forewarn_protocol::cost::Cost;
use forewarn_protocol::{Hint, Message, Upward};
use forewarn_state::{Simulated, State};
use forewarn_types::wire::Wire;
use forewarn_types::{Account, BlockEnv, Key, NodeId, Position, Refusal, Transaction, Value};
use metrics::LocalRecorderGuard;

use crate::counters::Counters;

pub const CONTRACT: Address = Address::repeat_byte(0xcc);
/// The contract's slots 1 to `SLOTS` exist, and start cold.
const SLOTS: u64 = 1 << 16;
pub const BUCKET_BITS: u8 = 18;
pub const GATEWAYS: usize = 4;
pub const LEADER: NodeId = 9;
pub const ORDINARY_GAS: u64 = 1_000_000;
const WALLETS_MAX: u64 = 8000;
/// Three times what the tests' slow disks allow, as a real leader's is on a poor machine.
const CAPACITY_ASSUMED: u32 = 13_000 * Cost::PAYMENT.0;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A transaction's place in the order of submission.
pub type Id = usize;

#[derive(Default)]
pub struct Caller(Id, Rc<Cell<bool>>, Option<u64>, u64);

impl Client for Caller {
    fn has_gone(&self) -> bool {
        self.1.get()
    }

    fn id(&self) -> u64 {
        self.3
    }

    fn tag(&self) -> Option<u64> {
        self.2
    }
}

/// A block's number, or else an error.
type End = Result<u64, SubmitError>;
type Hinter = dyn FnMut(NodeId, &Checked) -> Hint;

/// What became of one submission.
#[derive(Debug)]
pub struct Fate {
    pub sent_at: Duration,
    /// How many were committed when a gateway began to make its hint.
    pub hinted_at: Option<usize>,
    /// Its client has stopped waiting.
    pub has_gone: Rc<Cell<bool>>,
    /// With how long it took.
    pub end: Option<(Duration, End)>,
}

impl Fate {
    /// How long its receipt took.
    pub fn receipt(&self) -> Option<Duration> {
        self.end.as_ref().filter(|(_, end)| end.is_ok()).map(|(took, _)| *took)
    }

    pub fn error(&self) -> Option<&SubmitError> {
        self.end.as_ref()?.1.as_ref().err()
    }

    pub fn refusal(&self) -> Option<&Refusal> {
        if let SubmitError::Refused(refusal) = self.error()? { Some(refusal) } else { None }
    }

    pub fn is_shed(&self) -> bool {
        self.refusal() == Some(&Refusal::Overloaded)
    }
}

pub struct Cluster {
    pub rig: Rig<Simulated>,
    pub gateways: [Gateway<Caller>; GATEWAYS],
    /// For the calls that are [offered](Self::offer).
    doors: [Door<(Checked, Call<Caller>)>; GATEWAYS],
    /// Senders that gateways have recovered for those, and the most that one does in a tick.
    pub recoveries: usize,
    pub recoveries_per_tick: usize,
    /// What each gateway's hinters are said to be behind by.
    pub hints_wait: Duration,
    pub wallets: Vec<Wallet>,
    pub fates: Vec<Fate>,
    /// In the order of their receipts.
    pub included: Vec<Id>,
    /// Disk reads so far, and the most that end in a tick.
    pub reads: usize,
    pub reads_per_tick: usize,
    /// By default there is none.
    pub hint: Box<Hinter>,
    /// How long a gateway takes over it.
    pub hint_time: Duration,
    hinting: BTreeMap<(Duration, NodeId, u64), Hint>,
    /// A check takes twice as long if more than so many transactions came between its hint and its block.
    pub hint_life: usize,
    cut: usize,
    /// The first gateway makes one hint at a time, in this long, and none that would take over 150 ms.
    pub slow_hinter: Option<Duration>,
    slow_hinter_busy_until: Duration,
    /// How long a gateway's message takes to reach the leader.
    pub distance: Duration,
    travelling: VecDeque<(Duration, (NodeId, Upward))>,
    /// How long a block takes to commit, after followers have checked so many transactions in each tick.
    pub commit_delay: Duration,
    pub checks_per_tick: Option<u32>,
    checked_at: Duration,
    committing: VecDeque<(Duration, Cut)>,
    /// This gateway learns of no commit meanwhile.
    pub lagging: Option<usize>,
    unlearnt: Vec<(usize, Arc<Block>)>,
    pub has_block_time_stopped: bool,
    pub counters: &'static Counters,
    pub plain: MemoryState,
    effects: [Effects<Caller>; GATEWAYS],
    /// Each transaction's submissions.
    ids: HashMap<B256, Vec<Id>>,
    committed: HashMap<B256, Committed>,
    machine: Machine,
    tip: Tip,
    _recording: LocalRecorderGuard<'static>,
}

pub fn check(wallet: &Wallet, raw: Bytes) -> Checked {
    let transaction = Arc::new(Transaction::decode(raw).unwrap());
    Checked { transaction, sender: wallet.address, proof: None }
}

/// Pays someone new, so it costs one disk read.
pub fn pay(wallet: &mut Wallet) -> Checked {
    let payee = keccak256([wallet.address.as_slice(), &wallet.nonce.to_le_bytes()].concat());
    let raw = wallet.pay(Address::from_word(payee), 1);
    check(wallet, raw)
}

pub fn call(wallet: &mut Wallet) -> Checked {
    let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &[]);
    check(wallet, raw)
}

pub fn slot(n: u64) -> Key {
    Key::Slot(CONTRACT, U256::from(n).into())
}

fn assert_decodes(message: Message) {
    assert_eq!(Message::from_bytes(&message.to_bytes()).err(), None);
}

impl Cluster {
    /// A leader that has just begun, and that every gateway has heard from.
    pub fn new(code: &[u8], wallets: usize) -> Self {
        Self::with_state(code, wallets, [])
    }

    pub fn with_state(
        code: &[u8],
        wallets: usize,
        more: impl IntoIterator<Item = (Key, Value)>,
    ) -> Self {
        Self::with_cold_state(code, wallets, more, [])
    }

    pub fn with_cold_state(
        code: &[u8],
        wallets: usize,
        more: impl IntoIterator<Item = (Key, Value)>,
        cold: impl IntoIterator<Item = (Key, Value)>,
    ) -> Self {
        Self::build(code, wallets, more, cold, Duration::ZERO)
    }

    pub fn with_block_interval(wallets: usize, min_block_interval: Duration) -> Self {
        Self::build(&[0], wallets, [], [], min_block_interval)
    }

    fn build(
        code: &[u8],
        wallets: usize,
        more: impl IntoIterator<Item = (Key, Value)>,
        cold: impl IntoIterator<Item = (Key, Value)>,
        min_block_interval: Duration,
    ) -> Self {
        static WALLETS: LazyLock<Vec<Wallet>> =
            LazyLock::new(|| (0..WALLETS_MAX).map(Wallet::new).collect());
        let mut wallets = WALLETS[..wallets].to_vec();
        wallets.iter_mut().for_each(|wallet| wallet.gas_limit = ORDINARY_GAS);
        let funded = Account { balance: U256::from(1u128 << 80), ..Account::default() };
        let accounts = wallets.iter().map(|it| (Key::Account(it.address), Value::Account(funded)));
        let warm: Vec<_> = accounts.chain(contract(CONTRACT, code)).chain(more).collect();
        let slots = (1..=SLOTS).map(|n| (slot(n), Value::slot(U256::from(n * 7919 % SLOTS + 1))));
        let plain = MemoryState(slots.chain(cold).chain(warm.clone()).collect());
        let state = State::simulated(plain.0.clone(), 64 << 20, BUCKET_BITS, 1);
        for key in warm.iter().map(|it| it.0).chain([slot(0), Key::Account(SPEC.coinbase)]) {
            state.load_blocking(key, Priority::Needed).unwrap();
        }
        let counters = Box::leak(Box::<Counters>::default());
        let _recording = metrics::set_default_local_recorder(counters);
        let (env, store) = (BlockEnv { number: 1, timestamp: 0, rules: None }, state.clone());
        let mut rig = Rig::adjusted(
            |it, _| {
                (it.capacity_assumed, it.min_block_interval) =
                    (CAPACITY_ASSUMED, min_block_interval)
            },
            &SPEC,
            env,
            state,
            move |key| Some(store.store().value(key)),
        );
        rig.desk.members = (0..GATEWAYS as NodeId).collect();
        let (header, lattice) = (GenesisHeader::default(), Lattice::default());
        let mut cluster = Self {
            rig,
            gateways: std::array::from_fn(|node| {
                Gateway::new(node as NodeId, (node as u64 + 1) << 48, 0, ms(0))
            }),
            doors: Default::default(),
            recoveries: 0,
            recoveries_per_tick: usize::MAX,
            hints_wait: Duration::ZERO,
            wallets,
            fates: Vec::new(),
            included: Vec::new(),
            reads: 0,
            reads_per_tick: usize::MAX,
            hint: Box::new(|_, _| Hint::default()),
            hint_time: Duration::ZERO,
            hinting: BTreeMap::new(),
            hint_life: usize::MAX,
            cut: 0,
            slow_hinter: None,
            slow_hinter_busy_until: Duration::ZERO,
            distance: Duration::ZERO,
            travelling: VecDeque::new(),
            commit_delay: Duration::ZERO,
            checks_per_tick: None,
            checked_at: Duration::ZERO,
            committing: VecDeque::new(),
            lagging: None,
            unlearnt: Vec::new(),
            has_block_time_stopped: false,
            counters,
            plain,
            effects: Default::default(),
            ids: HashMap::new(),
            committed: HashMap::new(),
            machine: Machine::new(&SPEC),
            tip: Genesis { spec: SPEC, header, lattice }.tip(),
            _recording,
        };
        cluster.run_for(ms(5));
        cluster
    }

    /// Lets a new leader's leniency run out.
    pub fn mature(mut self) -> Self {
        (0..2400).for_each(|_| self.tick_by(ms(25)));
        self
    }

    pub fn now(&self) -> Duration {
        self.rig.desk.now
    }

    pub fn head(&self) -> u64 {
        self.tip.header.number
    }

    /// Signs with a wallet, and sends to the next gateway.
    pub fn send(&mut self, wallet: usize, sign: impl FnOnce(&mut Wallet) -> Checked) -> Id {
        let checked = sign(&mut self.wallets[wallet]);
        self.submit(self.fates.len() % GATEWAYS, checked)
    }

    pub fn submit(&mut self, node: usize, checked: Checked) -> Id {
        self.submit_in(None, node, checked)
    }

    pub fn submit_in(&mut self, batch: Option<Batch>, node: usize, checked: Checked) -> Id {
        self.submit_tagged((batch, None), node, checked)
    }

    pub fn submit_tagged(
        &mut self,
        (batch, tag): (Option<Batch>, Option<u64>),
        node: usize,
        checked: Checked,
    ) -> Id {
        let call = self.begin((batch, tag, 0), &checked);
        self.gateways[node].submit(checked, call, &mut self.effects[node]);
        self.fates.len() - 1
    }

    /// Sends a client's call to a gateway's door.
    pub fn offer(
        &mut self,
        (client, batch): (u64, Option<Batch>),
        node: usize,
        checked: Checked,
    ) -> Id {
        let (call, raw) =
            (self.begin((batch.clone(), None, client), &checked), checked.transaction.raw.clone());
        let now = self.now();
        if let Err((_, call)) =
            self.doors[node].arrive((client, &raw, batch.as_ref()), (checked, call), now)
        {
            self.gateways[node].turn_away(call, &mut self.effects[node]);
        }
        self.fates.len() - 1
    }

    fn begin(
        &mut self,
        (batch, tag, client): (Option<Batch>, Option<u64>, u64),
        checked: &Checked,
    ) -> Call<Caller> {
        let (id, now) = (self.fates.len(), self.now());
        let has_gone = Rc::<Cell<bool>>::default();
        let client = Caller(id, has_gone.clone(), tag, client);
        self.fates.push(Fate { sent_at: now, hinted_at: None, has_gone, end: None });
        self.ids.entry(checked.transaction.hash).or_default().push(id);
        Call { client, at: now, earliest: Some(now), batch }
    }

    fn open_doors(&mut self, now: Duration) {
        for ((door, gateway), out) in
            self.doors.iter_mut().zip(&mut self.gateways).zip(&mut self.effects)
        {
            door.hear(gateway.take_news(), now);
            let turn = door.turn(self.recoveries_per_tick, self.hints_wait, now);
            turn.late.into_iter().for_each(|(_, call)| gateway.turn_away(call, out));
            for (checked, call) in turn.to_check {
                match door.sender_of(&checked.transaction.hash) {
                    Some((sender, _)) => assert_eq!(sender, checked.sender),
                    None => self.recoveries += 1,
                }
                gateway.submit(checked, call, out);
            }
        }
    }

    pub fn tick(&mut self) {
        self.tick_by(ms(1));
    }

    pub fn run_for(&mut self, time: Duration) {
        (0..time.as_millis()).for_each(|_| self.tick());
    }

    /// Runs until everything is decided and all room is given back. Returns the number of ticks.
    pub fn settle(&mut self) -> usize {
        let is_settled = |_: &usize| {
            self.tick();
            self.rig.leader.is_empty()
                && self.gateways.iter().all(Gateway::is_empty)
                && self.doors.iter().all(Door::is_empty)
        };
        let ticks = (1..200_000).find(is_settled).expect("everything is decided in the end");
        assert!(self.fates.iter().all(|fate| fate.end.is_some() || fate.has_gone.get()));
        ticks
    }

    /// Settles, and requires a receipt for every submission.
    #[track_caller]
    pub fn settle_receipted(&mut self) -> usize {
        let ticks = self.settle();
        let missed: Vec<_> = self.fates.iter().filter(|fate| fate.receipt().is_none()).collect();
        assert!(missed.is_empty(), "{} have no receipt, such as {:?}", missed.len(), missed[0]);
        ticks
    }

    pub fn tick_by(&mut self, time: Duration) {
        let now = self.now() + time;
        self.rig.desk.now = now;
        if !self.has_block_time_stopped {
            self.rig.desk.unix_ms = now.as_millis() as u64;
        }
        self.open_doors(now);
        for (node, (gateway, out)) in (0..).zip(self.gateways.iter_mut().zip(&mut self.effects)) {
            for (ticket, checked) in take(&mut out.to_hint) {
                let id = self.ids[&checked.transaction.hash].last().unwrap();
                self.fates[*id].hinted_at = Some(self.committed.len());
                let mut due = now + self.hint_time;
                if let Some(each) = self.slow_hinter.filter(|_| node == 0) {
                    due = (self.slow_hinter_busy_until + each).clamp(due, now + ms(150));
                    self.slow_hinter_busy_until = due;
                }
                self.hinting.insert((due, node, ticket), (self.hint)(node, &checked));
            }
            let made = self.hinting.extract_if(..(now, LEADER, 0), |key, _| key.1 == node);
            made.for_each(|((.., ticket), hint)| gateway.hinted(ticket, hint, now));
            gateway.end_waits(now, out);
            while let Some((_, message)) = gateway.take_upward(now) {
                assert_decodes(Message::Upward(message.clone()));
                self.travelling.push_back((now + self.distance, (node, message)));
            }
        }
        while let Some((_, arrival)) = self.travelling.pop_front_if(|(due, _)| *due <= now) {
            self.rig.desk.arrivals.push_back(arrival);
        }
        // The first step may only hand work to the preparers.
        self.rig.step();
        while self.rig.step() {}
        if !self.rig.is_executing() {
            for cut in take(&mut self.rig.desk.cuts) {
                let start = self.checked_at.max(now);
                let hinted_at = |hash| self.fates[*self.ids.get(hash)?.last()?].hinted_at;
                let hinted = cut.transactions.iter().filter_map(|it| hinted_at(&it.hash));
                let stale = hinted.filter(|at| self.cut - at > self.hint_life).count();
                self.cut += cut.transactions.len();
                let checking = |rate| ms((cut.transactions.len() + stale) as u64) / rate;
                self.checked_at = start + self.checks_per_tick.map_or(ms(0), checking);
                self.committing.push_back((self.checked_at + self.commit_delay, cut));
            }
            while let Some((_, cut)) = self.committing.pop_front_if(|(due, _)| *due <= now) {
                self.commit(cut);
            }
            for (node, block) in self.unlearnt.extract_if(.., |it| self.lagging != Some(it.0)) {
                self.gateways[node].committed(&block, now, &mut self.effects[node]);
            }
            if take(&mut self.rig.desk.wants_confirmation) {
                self.rig.leader.confirmed();
            }
            for (node, message) in take(&mut self.rig.desk.sent) {
                assert_decodes(Message::Downward(message.clone()));
                let node = usize::from(node);
                if let Some(gateway) = self.gateways.get_mut(node) {
                    gateway.hear(LEADER, message, now, &mut self.effects[node]);
                }
            }
        }
        let (store, mut asked) = (self.rig.desk.state.store(), 0);
        self.reads += store.reads().min(self.reads_per_tick);
        store.end_reads(|| {
            asked += 1;
            asked <= self.reads_per_tick
        });
        self.note_verdicts();
    }

    fn note_verdicts(&mut self) {
        let now = self.now();
        let mut answers = Vec::new();
        for (gateway, out) in self.gateways.iter_mut().zip(&mut self.effects) {
            while !out.verdicts.is_empty() {
                for (caller, verdict) in take(&mut out.verdicts) {
                    match verdict {
                        Verdict::Answer(answer) => answers.push((caller.0, answer)),
                        Verdict::Search(mut search) => {
                            let found = self.committed.get(&search.hash).cloned();
                            let number = found.as_ref().map_or(0, |it| it.0.number());
                            search.recall(number, |_| Ok::<_, ()>(Default::default())).unwrap();
                            gateway.searched(caller, (search, found), now, out);
                        }
                    }
                }
            }
        }
        for (id, answer) in answers {
            self.included.extend(answer.is_ok().then_some(id));
            let (fate, end) = (&mut self.fates[id], answer.map(|(block, _)| block.number()));
            assert!(fate.end.replace((now - fate.sent_at, end)).is_none(), "answered twice");
        }
    }

    fn commit(&mut self, cut: Cut) {
        let (state, mut changed) = (&mut self.plain, BTreeMap::new());
        assert!(
            cut.changes.writes().iter().all(|write| state.get(&write.key) == Ok(write.old.clone()))
        );
        for included in &cut.transactions {
            let ids = self.ids.get(&included.hash);
            let is_awaited =
                ids.is_none_or(|ids| ids.iter().any(|id| self.fates[*id].refusal().is_none()));
            assert!(is_awaited, "a transaction was applied after it was refused");
            let transaction = Transaction::decode(included.raw.clone()).unwrap();
            let plain =
                self.machine.execute(state, &cut.env, &transaction, included.sender, Checks::All);
            let plain = plain.unwrap();
            assert_eq!(plain.outcome, included.outcome);
            assert!(plain.outcome.success);
            state.apply(&plain.writes);
            for write in plain.writes {
                changed.entry(write.key).or_insert((write.old, Value::Absent)).1 = write.new;
            }
        }
        // A key that is changed back within the block is no part of its write set.
        changed.retain(|_, (old, new)| old != new);
        let (block, _) = self.tip.seal(cut.into_body(LEADER, &[1], &forewarn_block::Alone));
        let places = block.transactions.iter().enumerate();
        self.committed.extend(places.map(|(at, it)| (it.hash, (block.clone(), at))));
        let writes = block.writes.iter().map(|it| (it.key, (it.old.clone(), it.new.clone())));
        assert_eq!(changed, writes.collect());
        let position = Position { index: block.number(), block: block.number() };
        self.rig.desk.state.apply(position, &block.writes).unwrap();
        self.rig.leader.applied(block.number());
        self.unlearnt.extend((0..GATEWAYS).map(|node| (node, block.clone())));
    }
}
