//! Forced starts past a committed entry of a sealed segment that has no sound copy.

use super::bases::Chain;
use super::*;

impl Chain {
    /// Adds a block that is early in a segment, and gives its number.
    fn begin_segment(&mut self) -> u64 {
        self.grow(1, 120 << 10);
        let leader = self.devnet.leader();
        let segments = |chain: &Self| {
            let files = fs::read_dir(chain.data(leader).join("log")).unwrap().flatten();
            files.filter(|it| it.path().extension().is_some_and(|it| it == "log")).count()
        };
        let before = segments(self);
        while segments(self) == before {
            self.grow(1, 32 << 10);
        }
        self.grow(2, 0);
        self.head()
    }

    fn spoil_block(&self, id: u8, number: u64) -> PathBuf {
        let log = Log::read_only(&self.data(id).join("log"), Disk::cached().unwrap()).unwrap();
        let (file, block) =
            (log.segment_path(log.index_of_block(number).unwrap()), log.block(number).unwrap());
        let at = fs::read(&file).unwrap().windows(block.len()).position(|it| it == block).unwrap();
        flip(&file, at as u64 + 5);
        file
    }

    /// As if its own had last been saved that long ago.
    fn take_store(&self, id: u8, from: u8) {
        fs::remove_dir_all(self.data(id).join("store")).unwrap();
        let mut copy = std::process::Command::new("cp");
        succeeds(copy.arg("-r").arg(self.data(from).join("store")).arg(self.data(id)));
    }

    /// Has a running node save its store with every receipted block, as it does for a backup. No stop saves it.
    pub fn save_store(&self, id: u8) {
        let mut backup = self.devnet.command(&["backup", "--no-verify", "--node", &id.to_string()]);
        succeeds(backup.arg("--to").arg(self.devnet.scratch().join("saved")));
    }

    fn saved_block(&self, id: u8) -> u64 {
        Store::open(&self.data(id).join("store"), Disk::cached().unwrap(), Default::default())
            .unwrap()
            .position()
            .block
    }

    /// Each has every payment up to the last receipt's, and takes another.
    fn all_pay(&mut self, ids: &[u8]) {
        self.wallet.nonce = self.receipts.len() as u64;
        for &id in ids {
            self.devnet.wait_until_serving(id);
            self.devnet.client(id).send(&self.wallet.pay(PAYEE, 0));
            let balance = self.devnet.client(id).balance(PAYEE, &json!("latest"));
            assert_eq!(balance, U256::from(self.receipts.len()));
        }
    }
}

/// Two members are behind, and two are lost. Returns those that are left, the lost, and the damaged block.
fn with_one_holder(later_blocks: usize) -> (Chain, [u8; 3], [u8; 2], u64) {
    let mut chain = Chain::start(5, |_, _| {});
    let [holder, one, other, lost @ ..] =
        [0, 1, 2, 3, 4].map(|it| (chain.devnet.leader() + it) % 5);
    [one, other].into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    let damaged = chain.begin_segment();
    chain.grow(later_blocks, 0);
    chain.grow(16, 32 << 10);
    chain.save_store(holder);
    lost.into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.devnet.end_node(holder, Signal::TERM);
    (chain, [holder, one, other], lost, damaged)
}

#[test]
fn a_forced_start_keeps_the_blocks_after_a_hole_in_a_segment_that_the_store_still_needs() {
    let (mut chain, left @ [holder, ..], lost, damaged) = with_one_holder(270);
    assert!(chain.saved_block(holder) > damaged + 260);
    let (file, head) = (chain.spoil_block(holder, damaged), chain.head());
    left.into_iter().for_each(|id| chain.devnet.start_node(id));
    assert!(chain.force(lost, &[]) >= head && file.exists());
    chain.all_pay(&left);
}

#[test]
fn a_forced_start_ends_the_chain_at_a_hole_that_no_store_has_passed() {
    let (mut chain, left @ [holder, behind, _], lost, damaged) = with_one_holder(0);
    chain.take_store(holder, behind);
    assert!(chain.saved_block(holder) < damaged);
    chain.spoil_block(holder, damaged);
    left.into_iter().for_each(|id| chain.devnet.start_node(id));
    assert_eq!(chain.force(lost, &[]), damaged - 1);
    assert!(chain.data(holder).join("log/given-up-1").exists());
    chain.all_pay(&left);
}

#[test]
fn so_it_does_if_every_member_has_that_hole() {
    let mut chain = Chain::start(5, |_, _| {});
    chain.devnet.end_node(4, Signal::TERM);
    let damaged = chain.begin_segment();
    chain.grow(16, 32 << 10);
    let head = json!(format!("{:#x}", chain.head()));
    for id in 0..3 {
        let ask = || chain.devnet.client(id).try_call("eth_getBalance", json!([PAYEE, head])).ok();
        eventually("it has applied every block", ask);
    }
    (0..4).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    for id in 0..3 {
        chain.take_store(id, 4);
        assert!(chain.saved_block(id) < damaged);
        chain.spoil_block(id, damaged);
        chain.devnet.start_node(id);
    }
    assert_eq!(chain.force([3, 4], &[]), damaged - 1);
    chain.all_pay(&[0, 1, 2]);
}

#[test]
fn a_node_whose_store_cannot_open_for_a_hole_names_the_way_on() {
    let (mut chain, left @ [holder, ..], lost, damaged) = with_one_holder(0);
    assert!(chain.saved_block(holder) > damaged);
    chain.spoil_block(holder, damaged);
    left.into_iter().for_each(|id| chain.devnet.start_node(id));
    let said = harness::fails(&mut chain.resume(lost));
    assert!(said.contains("move `data/store` aside"), "{said}");
    chain.devnet.end_node(holder, Signal::KILL);
    fs::rename(chain.data(holder).join("store"), chain.devnet.scratch().join("aside")).unwrap();
    chain.devnet.start_node(holder);
    assert_eq!(chain.force(lost, &[]), damaged - 1);
    chain.all_pay(&left);
}

#[test]
fn the_advice_for_a_hole_in_the_last_segment_keeps_the_blocks_before_it() {
    let mut chain = Chain::start(5, |upkeep, _| upkeep.segment = ByteSize::mib(64));
    let [holder, one, other, lost @ ..] =
        [0, 1, 2, 3, 4].map(|it| (chain.devnet.leader() + it) % 5);
    [one, other].into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.grow(10, 0);
    let damaged = chain.head();
    chain.grow(10, 0);
    chain.save_store(holder);
    lost.into_iter().for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    chain.devnet.end_node(holder, Signal::TERM);
    chain.spoil_block(holder, damaged);
    [holder, one, other].into_iter().for_each(|id| chain.devnet.start_node(id));
    let said = eventually("it has advice", || {
        Some(harness::fails(&mut chain.resume(lost))).filter(|it| it.contains("in no member's log"))
    });
    assert!(said.contains("move `data/store` aside"), "{said}");
    chain.devnet.end_node(holder, Signal::KILL);
    fs::rename(chain.data(holder).join("store"), chain.devnet.scratch().join("aside")).unwrap();
    chain.devnet.start_node(holder);
    assert_eq!(chain.force(lost, &[]), damaged - 1);
    chain.all_pay(&[holder, one, other]);
}
