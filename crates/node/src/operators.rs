//! Which operator may ask for what, and the log of who did.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use forewarn_admin::{Declined, Encoded, Request};
use forewarn_block::Block;
use forewarn_cluster::{Command, Decrees, Holder, OperatorRole, Orderer, Trust};
use forewarn_peers::Subject;
use forewarn_rpc::Backend;
use forewarn_types::Moment;
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use crate::Node;
use crate::replica::Replica;

/// Commands poll, so each operator's look of each kind is logged once in this time.
const LOOK_INTERVAL: Duration = Duration::from_secs(60);

/// When each was last logged.
#[derive(Default)]
pub(crate) struct Looks(Mutex<HashMap<(String, Discriminant<Request>), Instant>>);

pub(crate) fn orderer(operator: &Subject) -> Orderer {
    match &operator.holder {
        Some(Holder::Operator(name)) => Orderer::Named(name.clone()),
        Some(Holder::Node(id)) => Orderer::Node(*id),
        None => Orderer::Operator,
    }
}

/// The least role for a request. `None` if it takes the authority's key: whoever could add an authority
/// could outlast being revoked.
fn role_for(request: &Request, trusted: &Trust) -> Option<OperatorRole> {
    use Request::{Backup, BackupNotes, ClusterState, Head, LastForced, Order, Register, Status};
    Some(match request {
        Status | Register | Head | ClusterState | LastForced | Request::Rules => OperatorRole::Read,
        Request::Trusted | Request::ForcedAfter(_) => OperatorRole::Read,
        Backup | BackupNotes => OperatorRole::Backup,
        Order(Encoded(command)) => match Command::from_bytes(&command.clone().into()) {
            Ok(Command::NoteBackup(..)) => OperatorRole::Backup,
            Ok(Command::ChangeTrust(change)) if !change.is_of_holders() => return None,
            Ok(Command::Reinstate(_)) => return None,
            _ => OperatorRole::Admin,
        },
        Request::Force { decrees: Some(Encoded(it)), .. } if changes_authorities(it, trusted) => {
            return None;
        }
        _ => OperatorRole::Admin,
    })
}

/// Nothing shows that the decrees of a forced start are from an archive, and not of the operator's own making.
fn changes_authorities(decrees: &[u8], trusted: &Trust) -> bool {
    let mut next = trusted.clone();
    Decrees::from_bytes(&decrees.to_vec().into()).iter().for_each(|it| next.merge(it.trust()));
    (next.epoch, &next.authorities) != (trusted.epoch, &trusted.authorities)
}

impl Node {
    /// Logs the request, whether or not it is allowed.
    pub(crate) fn authorize(&self, who: &Subject, request: &Request) -> Result<(), Declined> {
        let needed = role_for(request, &self.peers.keyring().roots().trust);
        let operator = orderer(who).to_string();
        let refusal = match needed {
            _ if let Some(how) = self.expiry(who, request) => {
                Some(format!("the certificate of {operator} has expired{how}"))
            }
            None if who.holder.is_some() => Some("that takes the authority's key".into()),
            Some(role) if who.role < needed => {
                Some(format!("that takes the role {role}, which {operator} lacks"))
            }
            Some(role)
                if role > OperatorRole::Read
                    && self.may_be_behind()
                    && self.hearsay.is_against(who, &self.peers) =>
            {
                Some(format!(
                    "another node says that the certificate of {operator} has been replaced or revoked"
                ))
            }
            _ => None,
        };
        let is_look = needed.is_some_and(|it| it < OperatorRole::Admin)
            || matches!(request, Request::Silenced(_));
        if !is_look || self.looks.is_new(&operator, request) {
            tracing::info!(%operator, ?request, refusal, "an operator asks");
        }
        refusal.map_or(Ok(()), |why| Err(Declined::ForGood(why)))
    }

    fn may_be_behind(&self) -> bool {
        self.status().problem(false).is_some()
    }

    /// How this node knows that the certificate has expired, if it does. On its own clock's word alone it still gives
    /// its status, which shows a wrong clock.
    fn expiry(&self, who: &Subject, request: &Request) -> Option<&'static str> {
        let is_past = |time_ms: u64| who.validity.ends <= time_ms / 1000;
        match self.time_ms() {
            Some(agreed_ms) => is_past(agreed_ms).then_some(""),
            None if who.holder.is_none() || !is_past(Moment::now().wall_ms) => None,
            None if self.last_block_ms().is_some_and(is_past) => Some(""),
            None => (*request != Request::Status).then_some(
                ", by this node's clock, which no majority confirms. If that is wrong, set it, or use the \
                 authority's key",
            ),
        }
    }

    /// With no leader a node applies nothing, and its store may be hours behind its log.
    fn last_block_ms(&self) -> Option<u64> {
        let Replica { log, ledger, .. } = &**self.replica.get()?;
        let logged = log.block(log.end().block).ok();
        let logged = logged.and_then(|it| Block::decode(ledger.spec(), &it).ok());
        Some(logged.map_or(0, |it| it.timestamp_ms).max(ledger.head().timestamp_ms))
    }
}

impl Looks {
    fn is_new(&self, operator: &str, request: &Request) -> bool {
        let (mut logged, now) = (self.0.lock(), Instant::now());
        logged.retain(|_, at| now < *at + LOOK_INTERVAL);
        let before = logged.len();
        logged.entry((operator.into(), discriminant(request))).or_insert(now);
        logged.len() > before
    }
}

#[test]
fn orders_that_are_put_back_could_add_an_authority_and_so_take_its_key() {
    let decrees = forewarn_cluster::ClusterState::default().decrees(Default::default());
    let order = Command::Reinstate(decrees.into()).to_bytes();
    assert_eq!(role_for(&Request::Order(Encoded(order.into())), &Trust::default()), None);
}

#[test]
fn a_forced_start_that_brings_other_authorities_takes_the_key_too() {
    let old = Trust { cluster: "bank".into(), ..Trust::default() };
    let new = old.anchoring(vec![forewarn_cluster::Anchor::new(vec![7], 0)]);
    let (mut state, command) =
        (forewarn_cluster::ClusterState::default(), Command::ChangeTrust(new.clone()));
    state.apply(1, &forewarn_cluster::Order { by: Orderer::Operator, at_ms: 0, command }).unwrap();
    let (members, lost, running, promoted, archived) = Default::default();
    let decrees = Some(Encoded(state.decrees(Default::default()).to_bytes().into()));
    let force = Request::Force { members, lost, running, promoted, archived, decrees };
    assert_eq!([&old, &new].map(|it| role_for(&force, it)), [None, Some(OperatorRole::Admin)]);
}
