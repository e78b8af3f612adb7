//! A node takes no more room on disk than the manual says.

use alloy_primitives::{B256, U256, keccak256};
use forewarn_config::{ByteSize, NodeFolder};

use super::*;
use crate::harness::objects;

#[test]
fn a_node_closes_the_genesis_state_that_it_drops() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.stop();
    // Only a node whose sums confirm nothing reads its genesis.
    devnet.rot_folder(0, "data/store", &[Address::repeat_byte(0x79)]);
    fs::remove_file(devnet.node_dir(0).join("data/sums")).unwrap();
    ["one", "other"].into_iter().for_each(|it| fs::create_dir(devnet.scratch().join(it)).unwrap());
    for id in 0..5 {
        let folder = NodeFolder::new(devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        let upkeep = &mut config.upkeep;
        (upkeep.segment, upkeep.archive_after) = (ByteSize::kib(256), ByteSize::mib(1));
        upkeep.archive = ["one", "other"].map(|it| devnet.scratch().join(it).into()).into();
        folder.save_config(&config).unwrap();
    }
    devnet.open(&[]);
    let genesis = devnet.node_dir(0).join("data/genesis").canonicalize().unwrap();
    let is_open = || {
        let files = fs::read_dir(format!("/proc/{}/fd", devnet.pid(0))).unwrap().flatten();
        files.flat_map(|it| fs::read_link(it.path())).any(|it| it.parent() == Some(&genesis))
    };
    let client = devnet.client(0);
    let mut cold = (0x1000u64..).map(|it| format!("0x{it:040x}"));
    eventually("a read without sums opens the genesis state", || {
        client.try_call("eth_getBalance", json!([cold.next(), "latest"])).ok().filter(|_| is_open())
    });

    let noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it)));
    let noise = Vec::from_iter(noise.flatten().take(32 << 10));
    let mut pay = |data: &[u8]| client.send(&wallet.sign(Address::ZERO.into(), U256::ONE, data));
    // A node keeps its last 256 blocks, and its last periods.
    for (blocks, data) in [(100, &noise[..]), (260, &[]), (100, &noise)] {
        (0..blocks).for_each(|_| _ = pay(data));
    }
    eventually("the node drops the genesis state", || {
        pay(&noise);
        objects(&genesis, "entries").is_empty().then_some(())
    });
    pay(&[]);
    assert!(!is_open(), "the deleted files keep their room");
}
