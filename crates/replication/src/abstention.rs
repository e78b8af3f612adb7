//! Keeps a node's vote from a forced start. That takes every log that it hears of for all that its disk
//! holds, which is untrue of one with sectors that cannot be read.

use std::fmt;
use std::sync::Arc;

use forewarn_consensus::Message;

/// The default never abstains.
#[derive(Clone, Default)]
pub struct Abstention(Option<Arc<dyn Fn() -> bool + Send + Sync>>);

impl Abstention {
    pub fn when(abstains: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(abstains)))
    }

    pub(crate) fn ignores(&self, message: &Message) -> bool {
        message.is_forced_canvass() && self.0.as_ref().is_some_and(|abstains| abstains())
    }
}

impl fmt::Debug for Abstention {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Abstention").finish_non_exhaustive()
    }
}
