//! How long a run may take.

use std::time::Duration;

/// A limit on a thread's CPU time, from when it is first asked.
pub(crate) struct Budget {
    limit: Duration,
    end: Option<Duration>,
}

impl Budget {
    pub fn new(limit: Duration) -> Self {
        Self { limit, end: None }
    }

    pub fn left(&mut self, cpu_time: Duration) -> Duration {
        self.end.get_or_insert(cpu_time + self.limit).saturating_sub(cpu_time)
    }

    pub fn spent(&self, cpu_time: Duration) -> Duration {
        self.end.map_or(Duration::ZERO, |end| cpu_time.saturating_sub(end - self.limit))
    }
}
