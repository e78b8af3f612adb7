//! A payment whose data is shaped like a record of the log.

use super::*;

/// A blank entry of a far later term, as it would be written at `offset`. Its numbers are
/// scrambled, so that a block does not compress it.
fn record(offset: u64) -> Vec<u8> {
    let noise = keccak256(offset.to_le_bytes());
    let varint = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|it| it | 128).chain([1]));
    let body = [varint(&noise[..7]), varint(&noise[7..14]), vec![0]].concat();
    let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
    let fields = [&length.to_le_bytes(), &noise[14..18], &checksum.to_le_bytes()].concat();
    let checksum = crc32fast::hash(&[&fields[..], &offset.to_le_bytes()].concat());
    [&fields, &checksum.to_le_bytes()[..], &body].concat()
}

#[test]
fn a_node_that_loses_the_header_around_it_comes_back() {
    let mut cluster = Cluster::start(|upkeep, _| upkeep.segment = ByteSize::kib(1 << 20));
    let (id, mut sender) = (cluster.devnet.follower(), Wallet::new(1));
    let path = segments(&cluster.data(id)).remove(0);
    // Another block may come first, and push it past all the guesses.
    let forged = eventually("a guess at its place is right", || {
        let (start, mut data) = (path.metadata().unwrap().len(), Vec::new());
        let mut guesses = Vec::new();
        for shift in 0..1000 {
            guesses.push(start + shift + data.len() as u64);
            data.extend(record(guesses[shift as usize]));
            let noise = keccak256((start + shift).to_be_bytes());
            data.extend(&noise[..4 + noise[31] as usize % 28]);
        }
        cluster.devnet.client(id).send(&sender.sign(Address::ZERO.into(), U256::ZERO, &data));
        // A read waits until the block is applied, and so is in this log.
        cluster.devnet.client(id).balance(sender.address, &json!("latest"));
        let log = fs::read(&path).unwrap();
        let is_there =
            |at: &u64| log.get(*at as usize..).is_some_and(|it| it.starts_with(&record(*at)));
        guesses.into_iter().find(is_there)
    });
    cluster.devnet.end_node(id, Signal::KILL);
    let (mut log, mut host) = (fs::read(&path).unwrap(), 8..8);
    while host.end as u64 <= forged {
        let length = u32::from_le_bytes(*log[host.end..].first_chunk().unwrap());
        host = host.end..host.end + 16 + length as usize;
    }
    log.truncate(host.end);
    log[host.start..][..64].fill(0);
    fs::write(&path, log).unwrap();
    cluster.devnet.start_node(id);
    cluster.check(id);
}
