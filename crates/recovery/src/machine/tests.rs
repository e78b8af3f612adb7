//! Particular decisions. The simulation tries their combinations, on real bytes.

use forewarn_consensus::Force;
use forewarn_disk::Fault;
use forewarn_types::{Entry, Member, Payload, Position};

use super::*;
use crate::{Cause, Description, Loss, Standing, StoreView};

const CHECKPOINT: Position = Position { index: 50, block: 40 };
const COPIED: StoreView = StoreView { position: CHECKPOINT, bytes: 1 << 30, is_whole: true };

/// Node 0 of five, in surroundings where every action works at once.
struct Scene {
    machine: Recovery,
    now_ms: u64,
    log: LogView,
    order: Option<Order>,
    survey: Survey,
    answering: Vec<NodeId>,
    standing: Standing,
}

fn members() -> Members {
    Members((0..5).map(|id| Member::new(id, String::new())).collect())
}

fn id(index: u64) -> LogId {
    LogId { term: 1, index }
}

impl Scene {
    fn new(entries: u64, remembered: LogId) -> Self {
        let mut log = LogView { term: 1, ..LogView::default() };
        (1..=entries).for_each(|it| log.shape.push(&Entry { id: id(it), payload: Payload::NoOp }));
        let settings = Settings {
            id: 0,
            members: members(),
            remembered,
            segment_bytes: 1 << 20,
            blocks_before: 4,
            short_log_bytes: 1 << 20,
            has_archives: true,
        };
        let (machine, survey) = (Recovery::new(0, settings), Survey::default());
        let (answering, standing) = (vec![1, 2, 3, 4], Standing::Recovering);
        Self { machine, now_ms: 0, log, order: None, survey, answering, standing }
    }

    fn end_with(&mut self, outcome: Result<Finding>) {
        let input = Input { outcome, log: self.log.clone(), order: self.order.clone() };
        self.machine.step(self.now_ms, input);
    }

    fn fail(&mut self, cause: Cause) {
        self.end_with(Err(Failure::new(cause, "it fails")));
    }

    /// Runs up to the next action that is `wanted`, or for a minute.
    fn until(&mut self, wanted: impl Fn(&Action) -> bool) -> Option<Action> {
        let (end_ms, standing) = (self.now_ms + 60_000, self.standing);
        while !wanted(self.machine.action()) {
            let donor = |&id| {
                (id, Description { standing, position: CHECKPOINT, ..Description::default() })
            };
            let (last, rosters) = (self.log.shape.last(), vec![members()]);
            let log = |&id| PeerLog {
                id,
                standing,
                base: Position::default(),
                last,
                best: last,
                rosters: rosters.clone(),
                has_unread: false,
            };
            let finding = match self.machine.action() {
                Action::Survey => Finding::Survey(self.survey),
                Action::CheckParts => Finding::Unreadable(Vec::new()),
                Action::Search { .. } => {
                    Finding::Donors(self.answering.iter().map(donor).collect())
                }
                Action::AskLogs => Finding::Logs(self.answering.iter().map(log).collect()),
                Action::AskArchives => Finding::Archives(Vec::new()),
                Action::FetchState { .. } => Finding::Candidate(CHECKPOINT),
                Action::CopyLog { .. } => Finding::Copied(CHECKPOINT.index),
                Action::FindBadFile { .. } => Finding::BadFile("segment".into()),
                Action::ReadInPlace => Finding::InPlace { term: 1, claim: self.log.claim },
                Action::Sleep { .. } if self.now_ms >= end_ms => return None,
                Action::Sleep { ms } => {
                    self.now_ms += ms;
                    Finding::Nothing
                }
                _ => Finding::Nothing,
            };
            self.end_with(Ok(finding));
        }
        Some(self.machine.action().clone())
    }

    fn next_copy(&mut self) -> Action {
        let copies = |it: &Action| {
            matches!(it, Action::FetchState { .. } | Action::CopyLog { .. } | Action::Install)
        };
        self.until(copies).unwrap()
    }
}

#[test]
fn a_loss_is_recorded_before_the_log_is_served_or_repaired() {
    for (entries, first) in
        [(0, Action::Mark(Loss::NoLog)), (8, Action::Mark(Loss::OldLog)), (9, Action::ServeLog)]
    {
        let found =
            Scene::new(entries, id(9)).until(|it| matches!(it, Action::Mark(_) | Action::ServeLog));
        assert_eq!(found, Some(first));
    }
}

#[test]
fn an_entry_is_given_up_only_by_an_order_that_names_all_who_do_not_answer() {
    for (lost, gives_up) in [(None, false), (Some(vec![0]), false), (Some(vec![4]), true)] {
        let mut scene = Scene::new(5, LogId::default());
        (scene.log.claim.last, scene.answering) = (id(9), vec![1, 2, 3]);
        scene.order = lost.map(|lost| Force { members: Vec::new(), lost }.into());
        assert_eq!(scene.until(|it| matches!(it, Action::GiveUp(_))).is_some(), gives_up);
    }
}

#[test]
fn bad_sectors_are_blanked_only_after_a_wait_and_beside_a_leader_or_every_other_member() {
    let blanked_at = |standing, answering: &[NodeId]| {
        let mut scene = Scene { standing, answering: answering.into(), ..Scene::new(5, id(5)) };
        (0..100).find_map(|_| {
            match scene.until(|it| matches!(it, Action::OpenLog { .. } | Action::Blank(_)))? {
                Action::Blank(_) => Some(scene.now_ms),
                _ => {
                    scene.fail(Cause::Disk(Fault::Unreadable));
                    None
                }
            }
        })
    };
    assert_eq!(blanked_at(Standing::Follower, &[1]), Some(PATIENCE_MS));
    assert_eq!(blanked_at(Standing::Opening, &[1, 2, 3, 4]), Some(PATIENCE_MS));
    assert_eq!(blanked_at(Standing::Recovering, &[1, 2, 3]), None);
}

#[test]
fn a_whole_checkpoint_is_installed_with_another_donors_log() {
    let mut scene = Scene::new(0, LogId::default());
    scene.until(|it| matches!(it, Action::CopyLog { donor: 1, .. })).unwrap();
    scene.survey = Survey { genesis_is_whole: true, candidate: Some(COPIED), ..scene.survey };
    scene.fail(Cause::PeerGone(1));
    assert!(matches!(scene.next_copy(), Action::CopyLog { donor: 2, .. }));
    scene.end_with(Ok(Finding::Copied(CHECKPOINT.index)));
    assert_eq!(scene.next_copy(), Action::Install);
}

#[test]
fn a_checkpoint_that_no_donor_has_committed_is_dropped() {
    let mut scene = Scene::new(60, LogId::default());
    scene.survey = Survey { genesis_is_whole: true, candidate: Some(COPIED), ..scene.survey };
    for _ in 0..3 {
        assert!(matches!(scene.next_copy(), Action::CopyLog { .. }));
        scene.end_with(Ok(Finding::Copied(CHECKPOINT.index - 1)));
    }
    assert!(matches!(scene.next_copy(), Action::FetchState { .. }));
}

#[test]
fn the_donor_of_half_a_checkpoint_is_awaited_for_as_long_as_that_half_took() {
    let next = |cause, answering: &[NodeId]| {
        let mut scene = Scene::new(0, LogId::default());
        assert!(matches!(scene.next_copy(), Action::FetchState { donor: 1, .. }));
        (scene.survey.sunk_ms, scene.answering) = (9_000, answering.into());
        scene.fail(cause);
        let Action::FetchState { donor, .. } = scene.next_copy() else { panic!() };
        (donor, scene.now_ms, scene)
    };
    assert!(matches!(next(Cause::PeerGone(1), &[2]), (2, 9_000, _)));
    assert!(matches!(next(Cause::Peer(1), &[1, 2]), (2, RETRY_MS, _)));
    let (1, RETRY_MS, mut scene) = next(Cause::PeerGone(1), &[1, 2]) else { panic!() };
    // It has sent nothing more.
    scene.fail(Cause::PeerGone(1));
    assert!(matches!(scene.next_copy(), Action::FetchState { donor: 2, .. }));
}

#[test]
fn the_operator_is_told_when_no_log_joins_a_state_to_the_base() {
    let mut scene = Scene::new(90, LogId::default());
    scene.log.base = Position { index: 80, block: 70 };
    scene.until(|it| matches!(it, Action::FetchState { .. })).unwrap();
    scene.end_with(Ok(Finding::Candidate(CHECKPOINT)));
    assert!(matches!(scene.machine.action(), Action::CopyBack { .. }));
    scene.fail(Cause::Other);
    scene.until(|it| matches!(it, Action::Sleep { .. })).unwrap();
    let alarm = scene.machine.outlook.waiting.unwrap();
    assert!(alarm.detail().contains("It takes an archive's"), "{alarm}");
}

#[test]
fn an_archive_is_asked_for_state_only_once_every_member_of_a_stopped_cluster_has_failed_to_give_it()
{
    let asked_at = |standing, answering: &[NodeId]| {
        let mut scene = Scene { standing, answering: answering.into(), ..Scene::new(90, id(90)) };
        (0..100).find_map(|_| {
            match scene.until(|it| matches!(it, Action::FetchState { .. } | Action::AskArchives))? {
                Action::AskArchives => return Some(scene.now_ms),
                _ => scene.fail(Cause::Other),
            }
            None
        })
    };
    assert_eq!(asked_at(Standing::Recovering, &[1, 2, 3, 4]), Some(PATIENCE_MS));
    assert_eq!(asked_at(Standing::Recovering, &[1, 2, 3]), None);
    assert_eq!(asked_at(Standing::Follower, &[1, 2, 3, 4]), None);
}

#[test]
fn a_node_whose_archive_fails_to_lead_to_an_orders_entry_turns_to_its_peers_and_back() {
    let (mut scene, archive) = (Scene::new(60, LogId::default()), crate::archive_id(1));
    scene.survey = Survey { genesis_is_whole: true, store: Some(COPIED), ..scene.survey };
    let force = Force { members: Vec::new(), lost: vec![4] };
    scene.order = Some(Order { archived: id(900), ..force.into() });
    for _ in 0..2 {
        scene.until(|it| *it == Action::AskArchives).unwrap();
        let offer = (archive, Description::default(), id(900));
        scene.end_with(Ok(Finding::Archives(vec![Ok(offer)])));
        assert!(matches!(scene.next_copy(), Action::CopyLog { donor, .. } if donor == archive));
        scene.fail(Cause::Other);
        let next = scene.until(|it| matches!(it, Action::Search { .. } | Action::AskArchives));
        assert!(matches!(next, Some(Action::Search { .. })), "it asks only the archive");
        // Its log began after what the archive has lost.
        let [base, position] = [700, 900].map(|index| Position { index, block: index });
        let peer = Description { base, position, ..Description::default() };
        while let Action::Search { .. } = scene.machine.action() {
            scene.end_with(Ok(Finding::Donors(vec![(1, peer)])));
        }
        assert!(matches!(scene.next_copy(), Action::FetchState { donor: 1, .. }));
        scene.fail(Cause::Other);
    }
}
