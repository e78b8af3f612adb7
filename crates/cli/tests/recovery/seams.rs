//! The newest sealed segment is replaced by another with as many entries and blocks.

use super::*;

struct Fork {
    cluster: Cluster,
    /// The last entry that both histories share.
    shared: LogId,
    /// The first block after it, in the history that was given up and in the true one.
    dead: Entry,
    live: LogId,
}

impl Fork {
    fn new() -> Self {
        let mut cluster = Cluster::start(5);
        cluster.pay(2);
        cluster.kill(0..5);
        let shared = cluster.log(0).shape().id_at(cluster.index_of(0, 1));
        let [dead, live] = [1, 2].map(|wallet| {
            (0..5).for_each(|id| cluster.cut_back(id, shared.index));
            cluster.receipts.truncate(2);
            cluster.wallet = Wallet::new(wallet);
            cluster.run(0..5);
            cluster.check();
            cluster.pay(2);
            cluster.kill(0..5);
            let mut entries = cluster.log(0).entries(shared.index + 1, usize::MAX).unwrap();
            entries.retain(|entry| matches!(entry.payload, Payload::Block { .. }));
            entries.remove(0)
        });
        Self { cluster, shared, dead, live: live.id }
    }

    /// Seals node 0's log after the live block, and puts the dead one in its place, as of `term`.
    /// Returns the last segment.
    fn splice(&self, term: u64) -> PathBuf {
        let Self { cluster, shared, dead, live } = self;
        let rest = cluster.log(0).entries(shared.index + 1, usize::MAX).unwrap();
        let (path, mut writer) = (cluster.data(0).join(disks::SEGMENT), cluster.writer(0));
        let mut write = |entries: &[Entry]| {
            let (sealed, open) = entries.split_at((live.index - shared.index) as usize);
            writer.set_segment_bytes(u64::MAX);
            writer.truncate_after(shared.index).and_then(|()| writer.append(sealed)).unwrap();
            writer.set_segment_bytes(1);
            writer.append(open).unwrap();
            fs::read(&path).unwrap()
        };
        let entry = |index| Entry {
            id: LogId { term, index },
            payload: if index == live.index { dead.payload.clone() } else { Payload::NoOp },
        };
        let stale = write(&Vec::from_iter((shared.index + 1..=live.index + 1).map(entry)));
        write(&rest);
        let last = cluster.log(0).segment_path(live.index + 1);
        fs::write(path, stale).unwrap();
        last
    }

    fn check(mut self) {
        self.cluster.run(0..5);
        self.cluster.check();
        let Payload::Block { number, .. } = self.dead.payload else { unreachable!() };
        let block = |id| {
            let params = json!([format!("{number:#x}"), false]);
            self.cluster.nodes.client(id).call("eth_getBlockByNumber", params)
        };
        (1..5).for_each(|id| assert_eq!(block(0), block(id)));
    }
}

#[test]
fn an_old_copy_is_found_though_no_block_follows_it() {
    let mut fork = Fork::new();
    let no_op =
        Entry { id: LogId { index: fork.live.index + 1, ..fork.live }, payload: Payload::NoOp };
    for id in 0..5 {
        fork.cluster.cut_back(id, fork.live.index);
        fork.cluster.writer(id).append(std::slice::from_ref(&no_op)).unwrap();
    }
    fork.cluster.receipts.truncate(2);
    fork.splice(fork.shared.term);
    fork.check();
}

#[test]
fn an_old_copy_in_an_earlier_releases_log_is_repaired() {
    let fork = Fork::new();
    Cluster::as_of_earlier_release(&fork.splice(fork.shared.term));
    fork.check();
}

#[test]
fn a_node_with_a_strangers_segment_of_the_same_terms_waits_with_an_alarm() {
    let mut fork = Fork::new();
    fork.splice(fork.live.term);
    fork.cluster.run(0..5);
    fork.cluster.await_alarm(0, "does not follow the one before");
    fork.cluster.kill(0..5);
    fs::rename(fork.cluster.data(0), fork.cluster.saved(0)).unwrap();
    fork.check();
}
