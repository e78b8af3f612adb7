//! `verify` and `replay` compare a node's index with its log.

use forewarn_audit::{Progress, replay, verify};
use forewarn_ledger::Tagger;
use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_types::Payload;

#[test]
fn a_false_or_missing_posting_with_sound_checksums_is_found() {
    let spoilers: [fn(&mut Vec<u64>); 2] = [|tags| tags.push(tags[0] ^ 1), Vec::clear];
    for spoil in spoilers {
        let mut chain = TestChain::default();
        let (transactions, writes) = chain.execute([Wallet::new(0).register(1, 1)]);
        let entry = chain.seal(transactions, writes);
        let Payload::Block { bytes, .. } = &entry.payload else { panic!() };
        let block = chain.ledger.decode(1, bytes).unwrap();
        let mut posted = Tagger(chain.ledger.store().salt()).posted(&block);
        spoil(&mut posted.tags);
        // The index takes each block once.
        chain.ledger.index().add(&posted);
        chain.commit_entries(&[entry]);
        chain.ledger.store().flush().unwrap();

        let (node, progress) = (chain.stop(), Progress::default());
        for found in [verify(node.node_dir(), &progress), replay(node.node_dir(), 1, &progress)] {
            let error = found.unwrap_err().to_string();
            assert!(error.contains("does not match the log"), "{error}");
        }
    }
}
