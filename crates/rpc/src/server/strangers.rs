//! Connections that have carried no client's request. On a closed cluster they give way when anything is short.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The next number, and what ends each, oldest first.
#[derive(Clone, Default)]
pub(super) struct Strangers(Arc<Mutex<(u64, Dismissals)>>);

type Dismissals = BTreeMap<u64, oneshot::Sender<()>>;

pub(super) struct Stranger(Strangers, u64);

impl Strangers {
    /// Lists a new connection. If the receiver gets anything, it must end at once.
    pub fn add(&self) -> (Stranger, oneshot::Receiver<()>) {
        let ((next, all), (dismiss, dismissed)) = (&mut *self.0.lock(), oneshot::channel());
        *next += 1;
        all.insert(*next, dismiss);
        (Stranger(self.clone(), *next), dismissed)
    }

    /// Ends the oldest, if there are over `spared`.
    pub fn dismiss_one(&self, spared: usize) -> bool {
        let (_, all) = &mut *self.0.lock();
        let oldest = (all.len() > spared).then(|| all.pop_first()).flatten();
        oldest.map(|(_, dismiss)| dismiss.send(())).is_some()
    }
}

impl Stranger {
    /// False if it has been dismissed, so that its request must not begin.
    pub fn admit(self) -> bool {
        self.0.0.lock().1.remove(&self.1).is_some()
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.0.0.lock().1.remove(&self.1);
    }
}
