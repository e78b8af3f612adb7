//! The transactions of this node's own shares that have not passed yet. Their calls wait here.

use std::collections::BTreeMap;

use forewarn_check::Mark;
use parking_lot::Mutex;
use tokio::sync::watch;

/// Only shares that failed stay, until the cluster has checked them. This many take minutes, by when
/// their calls have ended.
const BLOCKS_MAX: usize = 1 << 16;

/// Each block's indexes are in ascending order.
#[derive(Default)]
pub struct Unpassed(Mutex<BTreeMap<Mark, watch::Sender<Vec<usize>>>>);

impl Unpassed {
    pub(super) fn add(&self, block: Mark, indexes: Vec<usize>) {
        let mut blocks = self.0.lock();
        blocks.entry(block).or_insert_with(|| watch::Sender::new(indexes));
        if blocks.len() > BLOCKS_MAX {
            blocks.pop_first();
        }
    }

    pub(super) fn pass(&self, block: Mark, indexes: &[usize]) {
        let Some(left) = self.0.lock().get(&block).cloned() else { return };
        left.send_modify(|left| left.retain(|index| indexes.binary_search(index).is_err()));
        if left.borrow().is_empty() {
            self.0.lock().remove(&block);
        }
    }

    /// Other nodes have checked what is left of the blocks up to this one.
    pub(super) fn pass_through(&self, number: u64) {
        let mut blocks = self.0.lock();
        while let Some(first) = blocks.first_entry().filter(|it| it.key().number <= number) {
            first.remove().send_replace(Vec::new());
        }
    }

    /// `None` if it has passed, or is not in this node's share. Otherwise a wait, which gives false if it
    /// is given up.
    pub fn wait(&self, block: Mark, index: usize) -> Option<impl Future<Output = bool> + use<>> {
        let has_passed = move |left: &Vec<usize>| left.binary_search(&index).is_err();
        let mut left = self.0.lock().get(&block)?.subscribe();
        let must_wait = !has_passed(&left.borrow());
        must_wait.then_some(async move { left.wait_for(has_passed).await.is_ok() })
    }
}
