//! Records the restarts of nodes that are not our children, and whose logs we cannot read, by their uptime.

use std::time::Duration;

use futures::future::join_all;
use serde::Deserialize;
use serde_json::json;
use tokio::time::sleep;

use super::ports::Ports;
use super::record::{Event, Span};
use crate::cluster::Role;

const INTERVAL: Duration = Duration::from_millis(200);
/// In microseconds, for rounding, and for clocks that run apart between two reports.
const SLACK: i64 = 20_000;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Report {
    status: Status,
    uptime_millis: u64,
}

#[derive(Deserialize)]
struct Status {
    role: Role,
}

pub(super) async fn record_until(ports: &Ports, is_done: impl Fn() -> bool) {
    let call = [("forewarn_report", json!([]))];
    let watch = async |node| {
        let mut watch = Watch::default();
        loop {
            let is_last = is_done();
            if let Some((span, reports)) = ports.results::<Report>(node, &call).await {
                watch.see(span, &reports[0]).for_each(|event| ports.recorder.put(event));
            }
            if is_last {
                break;
            }
            sleep(INTERVAL).await;
        }
    };
    join_all(ports.seated().into_iter().map(watch)).await;
}

#[derive(Default)]
struct Watch {
    /// When the last report was asked for, and the latest that its run can have begun.
    last: Option<(u64, i64)>,
    /// Until the present run is seen to serve: a time at which it did not yet.
    recovering_at: Option<u64>,
}

impl Watch {
    fn see(&mut self, span: Span, report: &Report) -> impl Iterator<Item = Event> + use<> {
        let (Span { node, start, end }, mut started) = (span, None);
        let [earliest, latest] =
            [start, end].map(|at| at as i64 - 1_000 * report.uptime_millis as i64);
        if let Some((at, began)) = self.last.replace((start, latest))
            && earliest > began + SLACK
        {
            self.recovering_at = Some(at.max((earliest - SLACK).max(0) as u64));
            started = Some(Event::Started { at, node });
        }
        // A long pause or cut also makes a node say `recovering`, and that is no new run.
        let serves = report.status.role != Role::Recovering;
        let after = self.recovering_at.take_if(|_| serves);
        self.recovering_at.iter_mut().for_each(|at| *at = start);
        started.into_iter().chain(after.map(|after| Event::CaughtUp { after, by: end, node }))
    }
}

#[test]
fn only_a_new_run_is_recorded_as_catching_up() {
    let mut watch = Watch::default();
    let mut see = |at_ms: u64, role, uptime_millis| {
        let span = Span { node: 0, start: 1_000 * at_ms, end: 1_000 * (at_ms + 5) };
        Vec::from_iter(watch.see(span, &Report { status: Status { role }, uptime_millis }))
    };
    for (at_ms, role) in [(0, Role::Replica), (4_000, Role::Recovering), (5_000, Role::Replica)] {
        assert!(see(at_ms, role, 60_000 + at_ms).is_empty());
    }
    assert!(matches!(see(6_000, Role::Recovering, 50)[..], [Event::Started { at: 5_000_000, .. }]));
    assert!(see(7_000, Role::Recovering, 1_050).is_empty());
    let back = see(8_000, Role::Follower, 2_050);
    assert!(matches!(back[..], [Event::CaughtUp { after: 7_000_000, by: 8_005_000, .. }]));
    let brief = see(9_000, Role::Follower, 100);
    assert!(matches!(brief[..], [Event::Started { .. }, Event::CaughtUp { after: 8_880_000, .. }]));
}

/// The judge allows `undated` only from a node whose pause is in the record.
#[test]
#[should_panic(expected = "known bug unrecorded-pause")]
fn a_node_that_keeps_a_report_waiting_for_seconds_is_recorded_as_paused() {
    let mut watch = Watch::default();
    let mut see = |start_ms: u64, end_ms: u64| {
        let span = Span { node: 0, start: 1_000 * start_ms, end: 1_000 * end_ms };
        let status = Status { role: Role::Follower };
        Vec::from_iter(watch.see(span, &Report { status, uptime_millis: 60_000 + end_ms }))
    };
    assert!(see(100, 105).is_empty());
    let is_recorded = see(305, 4_100).iter().any(|it| matches!(it, Event::Paused { .. }));
    assert!(is_recorded, "known bug unrecorded-pause");
}
