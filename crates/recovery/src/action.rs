//! What passes between the machine and its runner. One action is under way at a time.

use std::path::PathBuf;

use forewarn_consensus::{Claim, LogShape};
use forewarn_log::{Base, Loss};
use forewarn_types::{LogId, Members, NodeId, Position};

use crate::{Description, Failure, Order, Reach, Result, Standing};

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Remove what an earlier run left half done.
    Tidy,
    /// Look at the store's folders. Finds a [`Survey`].
    Survey,
    /// Open the log, and set aside its damaged end. The store vouches for the blocks up to this one.
    OpenLog {
        applied_block: u64,
    },
    /// Record durably that the disk may lack what the node once acknowledged.
    Mark(Loss),

    /// Read what can be read of a log that does not open. Finds [`Finding::InPlace`].
    ReadInPlace,
    /// Look for a file with bad sectors: of the log, or else a manifest. Finds [`Finding::BadFile`].
    FindBadFile {
        of_log: bool,
    },
    /// Mark the disk, and replace the file by a copy with zeros for those sectors.
    Blank(PathBuf),

    /// Let peers read the log, and its remains.
    ServeLog,
    /// Try the remains' bad sectors again.
    Reread,
    /// Ask every peer what it can read of its log. Finds [`Finding::Logs`].
    AskLogs,
    /// Bring the log towards `claim`, as far as there are sound copies: here, and perhaps on the peers
    /// that were last asked. Entries up to `applied` are committed.
    RepairLog {
        claim: Claim,
        applied: u64,
        with_peers: bool,
    },
    /// Forget records that follow a lost header, if those peers show them to be only bytes in a block, or
    /// if they are past `newest`. Marks the disk first, and finds [`Finding::Refuted`], if there are any.
    Refute {
        newest: Option<LogId>,
    },
    /// Take all that is known to continue the log, though it cannot be joined to the claim.
    RepairUnbroken,
    /// Mark the disk, and move aside the remains that make this claim.
    GiveUp(Claim),
    /// The log meets their claim, so delete the remains. Those with bad sectors are watched instead.
    DropRemains,

    /// Read again the store's parts whose reads have failed. Finds [`Finding::Unreadable`].
    CheckParts,
    /// Call the peers that can give state, for a store that has `applied`. Finds [`Finding::Donors`].
    Search {
        applied: u64,
        reach: Reach,
    },
    /// Open the node's archives as donors. Finds [`Finding::Archives`].
    AskArchives,
    /// Complete the genesis. Complete the store too if it is kept, and the donor has its missing parts.
    /// Otherwise copy the donor's checkpoint beside it, and find [`Finding::Candidate`].
    FetchState {
        donor: NodeId,
        keeps_store: bool,
    },
    /// Ask a donor, or one of the peers that were last asked for their logs, where a log that is to hold
    /// this block may begin. Finds [`Finding::Base`].
    AskBase {
        peer: NodeId,
        block: u64,
    },
    /// Begin the log anew, past its end. Its files stay until their entries are archived, or copied again.
    Rebase(Box<Base>),
    /// [`copy_back`](crate::copy_back).
    CopyBack {
        donor: NodeId,
    },
    /// [`copy_log`](crate::copy_log). Finds [`Finding::Copied`].
    CopyLog {
        donor: NodeId,
        applied: u64,
    },
    /// Make a candidate of the node's own genesis state, and find [`Finding::Candidate`] if it has that.
    LinkGenesis,
    /// Check the candidate against its block's state root, and make it the store.
    Install,
    /// Give up a store with an unreadable part, to make room for its replacement.
    MakeRoom,
    /// Put back missing parts of which the node's own folder has sound files.
    TakeBackParts,

    OpenStore,
    /// Replace an entry of a sealed segment with a peer's copy.
    RepairEntry(u64),
    /// Unlink a store's file, which has this damage.
    Discard(PathBuf, Failure),

    Sleep {
        ms: u64,
    },
    /// The last action: hand the log and the store to consensus.
    Finish,
    /// The last action: no peer and no wait can put this right.
    Fail(Failure),
}

/// How the last action ended, and how things stand after it.
#[derive(Clone, Debug)]
pub struct Input {
    pub outcome: Result<Finding>,
    /// The default until the log is open.
    pub log: LogView,
    pub order: Option<Order>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    Nothing,
    Survey(Survey),
    InPlace {
        term: u64,
        claim: Claim,
    },
    BadFile(PathBuf),
    Logs(Vec<PeerLog>),
    Refuted,
    /// The parts' names.
    Unreadable(Vec<String>),
    /// The best comes first.
    Donors(Vec<(NodeId, Description)>),
    /// Each with its last entry.
    Archives(Vec<Result<(NodeId, Description, LogId)>>),
    Candidate(Position),
    Base(Box<Base>),
    /// The log is the donor's, and committed, up to this index.
    Copied(u64),
}

#[derive(Clone, Debug, Default)]
pub struct LogView {
    pub shape: LogShape,
    /// The shape goes back to entry 1, and the entries only to here.
    pub base: Position,
    pub last_block: u64,
    pub term: u64,
    /// What its remains and its commit mark show.
    pub claim: Claim,
    /// The remains have bad sectors, and so may hold more than they claim.
    pub has_unread: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PeerLog {
    pub id: NodeId,
    pub standing: Standing,
    pub base: Position,
    pub last: LogId,
    /// The best entry in its log or its remains.
    pub best: LogId,
    /// See [`LogShape::last_rosters`].
    pub rosters: Vec<Members>,
    pub has_unread: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Survey {
    pub genesis_is_whole: bool,
    /// `None` if its manifest is missing or damaged.
    pub store: Option<StoreView>,
    /// A checkpoint that has been copied, and not yet installed.
    pub candidate: Option<StoreView>,
    /// Of a checkpoint that is half copied: how long it took to fetch what only its donor has.
    pub sunk_ms: u64,
    /// The runner adds this: see [`Shared::note_archived`](crate::Shared::note_archived).
    pub archived: LogId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreView {
    pub position: Position,
    pub bytes: u64,
    /// Every part is there.
    pub is_whole: bool,
}

impl Survey {
    pub(crate) fn applied(&self) -> Position {
        self.store.map(|store| store.position).unwrap_or_default()
    }
}
