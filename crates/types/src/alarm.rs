//! Alarms: what is wrong with a node, as a set of typed conditions.
//!
//! Each part of a node says which [`Alarm`]s hold now, and the node's [`Board`] dates them. Health, refusals,
//! fitness to lead, status and metrics all go by the [`Effect`] of each [`Code`], and never by its words.
//!
//! Any client may read an alarm's detail. So [`alarm!`](crate::alarm!) builds it only from a literal and
//! [`Public`] values. A path, a `String` or an error can only be its cause, which the operator alone sees.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

/// From the gravest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Effect {
    /// Both refuses payments and is unfit to lead.
    OutOfService,
    /// The node takes no transactions, and fails its health check.
    RefusesPayments,
    /// Says why the cluster elects nobody, or a replica hears of no leader.
    NoLeader,
    /// The node hands leadership over, and is the last choice for it.
    UnfitToLead,
    /// The node works on.
    Warning,
}

impl Effect {
    pub fn refuses_payments(self) -> bool {
        matches!(self, Self::OutOfService | Self::RefusesPayments)
    }

    pub fn is_unfit_to_lead(self) -> bool {
        matches!(self, Self::OutOfService | Self::UnfitToLead)
    }
}

macro_rules! codes {
    ($($effect:ident: $($(#[$note:meta])* $code:ident),+;)+) => {
        /// Users match on these names, in kebab case, so none may change. Each has a row in `docs/alarms.md`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "kebab-case")]
        pub enum Code {
            $($($(#[$note])* $code,)+)+
        }

        impl Code {
            pub const ALL: &[Self] = &[$($(Self::$code,)+)+];

            pub fn effect(self) -> Effect {
                match self {
                    $($(Self::$code)|+ => Effect::$effect,)+
                }
            }
        }
    };
}

codes! {
    OutOfService:
        Removed,
        StateDamaged,
        DiskUnreadable,
        VolumeNotMounted,
        NoSoundCopy,
        CopyRejected,
        ForeignData,
        DataIncomplete,
        SumsMissing;
    RefusesPayments:
        Halted,
        DiskFull,
        DiskReadOnly,
        DiskPermission,
        DiskHung,
        StorageFailing;
    NoLeader:
        MembersSilent,
        NoMajority,
        MembersUnable,
        RivalLogs,
        DisksLost,
        EntryLost,
        ResumeNeeded,
        OtherHistory,
        NoSource,
        StrangerAhead;
    UnfitToLead:
        MadeWrongBlock,
        ClockDisputed,
        MostLinksJammed;
    Warning:
        BlockWithdrawn,
        ChecksStalled,
        RootMismatch,
        SelfRepaired,
        ProgramRetired,
        BlockTimeAhead,
        ArchiveFailing,
        ArchiveMoving,
        ArchiveBehind,
        ArchiveDamaged,
        ArchiveUnshared,
        RepairFailing,
        ScrubFailing,
        IndexingFailing,
        IndexIncomplete,
        LogUnreadable,
        HistoryIncomplete,
        LinksJammed,
        CacheTooSmall,
        CertificateExpiring,
        ClusterTooOld,
        /// What a later version's code is read as.
        #[serde(other)]
        Unknown;
}

impl Display for Code {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

impl Display for Effect {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

/// A type whose text can hold no path, host or secret of the node's.
pub trait Public {
    #[doc(hidden)]
    fn shown(&self) -> &Self {
        self
    }
}

impl Public for &'static str {}
impl Public for u16 {}
impl Public for u32 {}
impl Public for u64 {}
impl Public for usize {}
impl Public for f64 {}
impl Public for std::io::ErrorKind {}
impl<T: Public> Public for Vec<T> {}

/// An [`Alarm`] with a [`Code`], and a detail as `format!` makes it. Every argument must be [`Public`], and
/// none can be captured by its name.
///
/// ```
/// let alarm = forewarn_types::alarm!(DiskFull, "{} bytes are free", 7u64).because("/srv/a b");
/// assert_eq!((alarm.detail(), &*alarm.to_string()), ("7 bytes are free", "7 bytes are free: /srv/a b"));
/// ```
/// ```compile_fail,E0277
/// forewarn_types::alarm!(DiskFull, "{} is full", String::from("/srv"));
/// ```
/// ```compile_fail
/// let path = String::from("/srv");
/// forewarn_types::alarm!(DiskFull, "{path} is full");
/// ```
#[macro_export]
macro_rules! alarm {
    ($code:ident, $($detail:tt)+) => {
        $crate::alarm!(code = $crate::alarm::Code::$code, $($detail)+)
    };
    (code = $code:expr, $text:literal $(, $value:expr)* $(,)?) => {
        $crate::alarm::Alarm::from_macro(
            $code,
            ::std::fmt::format(format_args!(concat!($text) $(, $crate::alarm::Public::shown(&$value))*)),
        )
    };
}

/// A condition that holds now. It displays as the operator sees it, and can be passed up as an error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alarm {
    code: Code,
    detail: String,
    for_operator: String,
}

impl Alarm {
    #[doc(hidden)]
    pub fn from_macro(code: Code, detail: String) -> Self {
        Self { code, for_operator: detail.clone(), detail }
    }

    /// Adds words that only the operator sees.
    pub fn because(self, cause: impl Display) -> Self {
        Self { for_operator: format!("{self}: {cause:#}"), ..self }
    }

    /// Gives the operator these words instead, which must say all that the detail does.
    pub fn in_full(self, words: impl Display) -> Self {
        Self { for_operator: format!("{words:#}"), ..self }
    }

    /// Adds another's words, for each reader.
    pub fn and(self, other: &Self) -> Self {
        Self { detail: format!("{}: {}", self.detail, other.detail), ..self.because(other) }
    }

    /// Adds the system's words for the error, and for the operator whatever else it says.
    pub fn and_io(self, error: &std::io::Error) -> Self {
        let detail = match error.raw_os_error() {
            Some(_) => format!("{}: {error}", self.detail),
            None => format!("{}: {}", self.detail, error.kind()),
        };
        Self { detail, ..self.because(error) }
    }

    pub fn code(&self) -> Code {
        self.code
    }

    pub fn detail(&self) -> &str {
        &self.detail
    }
}

impl Display for Alarm {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.for_operator)
    }
}

impl std::error::Error for Alarm {}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    Client,
    Operator,
}

/// An alarm as it is reported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub code: Code,
    pub effect: Effect,
    /// Unix milliseconds. The code has held without a break since then, in this run of the node.
    pub since: u64,
    pub detail: String,
}

/// All that hold on a node, the gravest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions(Vec<Condition>);

impl Conditions {
    /// Whether the node lacks some of its index, and nothing is known to keep it from getting that.
    pub fn is_indexing(&self) -> bool {
        let hindrances = [
            Code::IndexingFailing,
            Code::ArchiveFailing,
            Code::ArchiveDamaged,
            Code::RepairFailing,
            Code::HistoryIncomplete,
        ];
        self.get(Code::IndexIncomplete).is_some()
            && hindrances.into_iter().all(|it| self.get(it).is_none())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Condition> {
        self.0.iter()
    }

    pub fn get(&self, code: Code) -> Option<&Condition> {
        self.iter().find(|it| it.code == code)
    }

    pub fn any(&self, has: fn(Effect) -> bool) -> bool {
        self.iter().any(|it| has(it.effect))
    }

    /// The details of those with such an effect, if there are any.
    pub fn text(&self, has: fn(Effect) -> bool) -> Option<String> {
        let details = Vec::from_iter(self.iter().filter(|it| has(it.effect)).map(|it| &*it.detail));
        (!details.is_empty()).then(|| details.join("; "))
    }
}

/// Since when each code has held.
#[derive(Default)]
pub struct Board(BTreeMap<Code, u64>);

impl Board {
    /// `alarms` are all that hold at `now_ms`.
    pub fn update(
        &mut self,
        now_ms: u64,
        mut alarms: Vec<Alarm>,
        audience: Audience,
    ) -> Conditions {
        self.0.retain(|code, _| alarms.iter().any(|alarm| alarm.code == *code));
        alarms.sort_by_key(Alarm::code);
        let report = |Alarm { code, detail, for_operator }| Condition {
            code,
            effect: code.effect(),
            since: *self.0.entry(code).or_insert(now_ms),
            detail: if audience == Audience::Operator { for_operator } else { detail },
        };
        Conditions(alarms.into_iter().map(report).collect())
    }
}

#[test]
fn no_alarm_hides_another_and_each_keeps_its_start_while_it_holds() {
    let mut board = Board::default();
    let (full, behind) =
        (alarm!(DiskFull, "full").because("/srv"), alarm!(ArchiveBehind, "behind"));
    board.update(1, vec![alarm!(ArchiveBehind, "in other words")], Audience::Client);
    let both = board.update(2, vec![behind.clone(), full.clone()], Audience::Client);
    assert_eq!(Vec::from_iter(both.iter().map(|it| it.since)), [2, 1]);
    assert_eq!(both.text(|_| true).unwrap(), "full; behind");
    assert_eq!(both.text(Effect::refuses_payments).unwrap(), "full");

    assert!(!board.update(3, vec![behind], Audience::Client).any(Effect::refuses_payments));
    let again = board.update(4, vec![full], Audience::Operator);
    assert_eq!(
        again.get(Code::DiskFull).map(|it| (it.since, &*it.detail)),
        Some((4, "full: /srv"))
    );
}

#[test]
fn the_manual_gives_every_code_its_meaning_effect_and_remedy() {
    let rows = include_str!("../../../docs/alarms.md").lines().filter_map(|line| {
        match Vec::from_iter(line.strip_prefix("| `")?.split(" | "))[..] {
            [code, meaning, effect, remedy] if !meaning.is_empty() && remedy != " |" => {
                Some(format!("`{code} {effect}"))
            }
            _ => None,
        }
    });
    let codes = Code::ALL.iter().map(|code| format!("`{code}` `{}`", code.effect()));
    assert_eq!(Vec::from_iter(rows), Vec::from_iter(codes));
}
