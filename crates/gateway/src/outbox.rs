//! What a gateway has yet to send in its round. Forwards go first, and in overload they may never
//! run out. So what waits behind them is bounded here.

use std::collections::VecDeque;
use std::time::Duration;

use forewarn_protocol::{Forward, Hint, ITEMS_MAX, Letter, Recall, Round, Stranded, Upward};

/// The least time between messages, each of which costs the leader as much as several payments.
const INTERVAL: Duration = Duration::from_micros(700);
/// Each item in a message lengthens the wait for the next, up to this part of the leader's line, within limits.
/// So hints wait to share a message only where they would wait at the leader anyway, and its CPU is scarce.
const INTERVAL_STEP: Duration = Duration::from_micros(80);
const LINE_PART: u32 = 8;
const INTERVAL_MAX: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(4)];
const MESSAGE_BYTES_MAX: usize = 256 << 10;
/// A gateway with undecided transactions writes this often, so that the leader notices a loss.
const SILENCE_MAX: Duration = Duration::from_millis(100);
/// A little more than a leader would keep of one follower's. A hint beyond it is sent with only its cost.
const HINT_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Outbox {
    pub forwards: VecDeque<Forward>,
    hints: VecDeque<(u64, Hint)>,
    hint_bytes: usize,
    pub stranded: Vec<Stranded>,
    pub recalls: Vec<Recall>,
    pub letters: Vec<Letter>,
    sent: u64,
    due: Duration,
    /// The leader is owed a message, even an empty one.
    must_write: bool,
}

impl Outbox {
    /// The leader hears of a new round at once, and drops the last one's copies.
    pub fn for_new_round() -> Self {
        Self { must_write: true, ..Self::default() }
    }

    pub fn push_hint(&mut self, ticket: u64, mut hint: Hint) {
        if self.hint_bytes + hint.bytes() > HINT_BYTES_MAX {
            hint = Hint { unfunded: hint.unfunded, cost: hint.cost, ..Hint::default() };
        }
        self.hint_bytes += hint.bytes();
        self.hints.push_back((ticket, hint));
    }

    /// Drops the hints and notices of copies that have ended, for which the leader has no use.
    pub fn drop_ended(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.hints.retain(|(ticket, _)| is_kept(*ticket));
        self.hint_bytes = bytes_of(&self.hints);
        self.stranded.retain(|it| is_kept(it.ticket));
    }

    pub fn break_silence(&mut self, now: Duration) {
        self.must_write |= now >= self.due + SILENCE_MAX;
    }

    pub fn is_empty(&self) -> bool {
        let items =
            self.forwards.len() + self.hints.len() + self.stranded.len() + self.recalls.len();
        items == 0 && self.letters.is_empty() && !self.must_write
    }

    /// The next message, if its time has come. `line` is how long the leader's backlog will take.
    pub fn take(&mut self, round: Round, now: Duration, line: Duration) -> Option<Upward> {
        if self.is_empty() || now < self.due {
            return None;
        }
        let mut message = Upward { round, sequence: self.sent, ..Upward::default() };
        let mut bytes = 0;
        let mut fits = |more: usize| {
            bytes += more;
            bytes - more < MESSAGE_BYTES_MAX
        };
        let count =
            self.forwards.iter().take(ITEMS_MAX).take_while(|it| fits(it.raw.len())).count();
        message.forwards.extend(self.forwards.drain(..count));
        message.letters.extend(self.letters.drain(..self.letters.len().min(ITEMS_MAX)));
        // Nothing may overtake its own forward.
        if self.forwards.is_empty() {
            let count = self
                .hints
                .iter()
                .take(ITEMS_MAX)
                .take_while(|(_, hint)| fits(hint.bytes()))
                .count();
            message.hints.extend(self.hints.drain(..count));
            self.hint_bytes -= bytes_of(&message.hints);
            message.stranded.extend(self.stranded.drain(..self.stranded.len().min(ITEMS_MAX)));
            message.recalls.extend(self.recalls.drain(..self.recalls.len().min(ITEMS_MAX)));
        }
        (self.sent, self.must_write) = (self.sent + 1, false);
        if self.is_empty() {
            let count = (message.forwards.len() + message.hints.len()) as u32;
            let most = (line / LINE_PART).clamp(INTERVAL_MAX[0], INTERVAL_MAX[1]);
            self.due = now + (INTERVAL + INTERVAL_STEP * count).min(most);
        }
        Some(message)
    }
}

fn bytes_of<'a>(hints: impl IntoIterator<Item = &'a (u64, Hint)>) -> usize {
    hints.into_iter().map(|(_, hint)| hint.bytes()).sum()
}

#[test]
fn hints_wait_for_a_fuller_message_only_while_the_leader_has_a_line() {
    for (line_ms, micros) in [(0, 1000), (8, 1000), (16, 2000), (500, 4000)] {
        let (mut outbox, line) = (Outbox::default(), Duration::from_millis(line_ms));
        let mut leaves_at = |micros| {
            (0..50).for_each(|ticket| outbox.push_hint(ticket, Hint::default()));
            outbox.take(Round::default(), Duration::from_micros(micros), line).is_some()
        };
        assert_eq!([0, micros - 1, micros].map(&mut leaves_at), [true, false, true], "{line_ms}");
    }
}
