//! What the index says about a block. A posting only points at a block: a tag is a fingerprint, so
//! whoever follows one checks the block itself.

use forewarn_block::Block;
use forewarn_store::{Posting, Salt, Store, TagKind};

/// Every block that corrects the state root is posted under this, and so is block 1.
pub fn correction_tag(salt: &Salt) -> u64 {
    salt.tag(TagKind::Block, b"correction")
}

/// False for a store that was begun by a version without [`correction_tag`], and so may lack any
/// of those postings.
pub fn posts_corrections(store: &Store) -> forewarn_store::Result<bool> {
    Ok(!store.postings(correction_tag(&store.salt()), 1..=1, 1)?.is_empty())
}

/// The block's postings. Those of its writes come first, in the writes' order.
pub fn postings(salt: &Salt, block: &Block) -> Vec<Posting> {
    let posting = |tag| Posting { tag, block: block.number() };
    let mut postings = Vec::with_capacity(block.writes.len() + 4 * block.transactions.len() + 4);
    postings.extend(salt.key_tags(block.writes.iter().map(|write| &write.key)).map(posting));
    postings.push(posting(salt.tag(TagKind::Block, block.hash.as_slice())));
    if block.correction().is_some() || block.number() == 1 {
        postings.push(posting(correction_tag(salt)));
    }
    let hashes = block.transactions.iter().map(|included| &included.hash);
    postings.extend(salt.tags(TagKind::Transaction, hashes).map(posting));

    let (mut addresses, mut topics) =
        (Vec::new(), Vec::with_capacity(3 * block.transactions.len()));
    let mut previous = None;
    for log in block.transactions.iter().flat_map(|included| included.outcome.logs.iter()) {
        // Most logs repeat the contract and the event of the one before.
        let (signature, rest) = log.topics.split_at(log.topics.len().min(1));
        if previous.replace((log.address, signature)) != Some((log.address, signature)) {
            addresses.push(&log.address.0);
            topics.extend(signature);
        }
        topics.extend(rest);
    }
    let addresses = salt.tags(TagKind::Address, addresses.into_iter());
    let mut log_tags: Vec<_> =
        salt.tags(TagKind::Topic, topics.into_iter()).chain(addresses).collect();
    log_tags.sort_unstable();
    log_tags.dedup();
    postings.extend(log_tags.into_iter().map(posting));
    postings
}
