//! Gets a leader the entries that it cannot read for a follower, as when its archive fails.
//!
//! Handing over would do that too. But the archives of all nodes may be on one volume, and the lead
//! would then go round them all.

use std::sync::Arc;

use anyhow::Context;
use forewarn_log::LogReader;
use forewarn_types::Entry;
use forewarn_types::alarm::Code;

use crate::donor::Donor;
use crate::{Site, log};

const JOB: crate::upkeep::Job = (Code::LogUnreadable, "reading the log for a follower");

pub struct Lender {
    site: Arc<Site>,
    log: LogReader,
    donor: Option<Donor>,
}

impl Lender {
    pub fn new(site: Arc<Site>, log: LogReader) -> Self {
        Self { site, log, donor: None }
    }

    /// Some entries from `first` on, which the log did not give for that `cause`. None, and a
    /// warning among the site's, if no peer gives them either.
    pub fn entries(&mut self, first: u64, cause: &forewarn_log::Error) -> Vec<Entry> {
        let is_news = self.donor.is_none();
        let borrowed = log::borrow(&self.site, &mut self.donor, &self.log, first);
        if is_news && borrowed.is_ok() {
            tracing::warn!("sending a follower peers' copies of the log: {cause}");
        }
        let mut entries = Vec::new();
        let outcome = borrowed.map(|it| entries = it).with_context(|| cause.to_string());
        // That follower sees for itself that it must copy a checkpoint.
        if !matches!(cause, forewarn_log::Error::BeforeBase(_)) {
            self.site.note(JOB, outcome);
        }
        entries
    }

    /// For when no follower waits.
    pub fn rest(&mut self) {
        self.donor = None;
        self.site.note(JOB, Ok(()));
    }
}
