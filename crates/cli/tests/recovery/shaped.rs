//! A block that no peer has holds bytes that are shaped like a record, and has lost its header.

use super::*;

const NO_COPY: &str = "no member that answers has a sound copy";

impl Cluster {
    /// The shaped record is a no-op of a far later term.
    fn append_shaped_block(&self, id: u8) {
        let path = self.data(id).join(disks::SEGMENT);
        let (log, start) = (self.log(id), path.metadata().unwrap().len() as usize);
        let (last, number) = (log.shape().last(), log.end().block + 1);
        let bytes = vec![7; 200].into();
        let (next, payload) =
            (LogId { index: last.index + 1, ..last }, Payload::Block { number, bytes });
        self.writer(id).append(&[Entry { id: next, payload }]).unwrap();
        let body = [0xff, 0x7f, 0xff, 0x7f, 0];
        let fields = [body.len() as u32, 0, crc32fast::hash(&body)].map(u32::to_le_bytes).concat();
        let shaped = [&fields[..], &disks::header_checksum(&fields, start + 100), &body].concat();
        let mut bytes = fs::read(&path).unwrap();
        bytes[start + 100..][..shaped.len()].copy_from_slice(&shaped);
        bytes[start..][..60].fill(0);
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn its_node_comes_back_beside_a_majority_that_runs() {
    let mut cluster = Cluster::start(5);
    cluster.pay(2);
    cluster.kill([4]);
    cluster.append_shaped_block(4);
    cluster.run([4]);
    cluster.check();
}

/// The record might as well be true, and its other holders have old disks.
#[test]
fn members_that_have_not_recovered_refute_nothing() {
    let mut cluster = Cluster::start(5);
    cluster.pay(2);
    cluster.kill(0..5);
    cluster.append_shaped_block(4);
    cluster.run(0..5);
    cluster.await_alarm(4, NO_COPY);
    cluster.await_alarm(0, "the members [4] do not answer");
    cluster.assert_stopped();
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "4"]));
    cluster.check();
}
