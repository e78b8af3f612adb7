//! Real nodes that lose or damage their data, and get it back from their peers.

mod archive;
mod bad_sectors;
mod bases;
mod damage;
mod donors;
mod forced;
mod grafts;
#[path = "../harness/mod.rs"]
mod harness;
mod history;
mod holders;
mod holes;
mod last_copies;
mod leaps;
mod links;
mod members;
mod missing;
mod moves;
mod own_volumes;
mod periods;
#[path = "../harness/read_faults.rs"]
mod read_faults;
mod shaped;
mod trimmed_state;
mod uneven;
mod unread;
mod volume_crashes;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use alloy_primitives::{Address, U256, hex, keccak256};
use forewarn_config::{ByteSize, NodeFolder, Upkeep};
use forewarn_disk::Disk;
use forewarn_log::Log;
use forewarn_store::Store;
use forewarn_types::{Entry, Key, LogId, Payload, Value, Write};
use harness::{Devnet, Signal, Wallet, eventually, succeeds};
use read_faults::ReadFaults;
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);

/// A cluster whose log has several segments, and whose stores have parts of their own.
struct Cluster {
    devnet: Devnet,
    wallet: Wallet,
    paid: u64,
    /// The block of the third payment.
    third: serde_json::Value,
}

impl Cluster {
    fn start(adjust: impl Fn(&mut Upkeep, &Path)) -> Self {
        let mut devnet = Devnet::start(5, &["--cache", "256KiB"]);
        devnet.stop();
        for id in 0..5 {
            configure(&devnet, id, |upkeep| {
                upkeep.segment = ByteSize::kib(4);
                adjust(upkeep, devnet.scratch());
            });
            // A devnet's nodes share the genesis files, and one flipped bit must not hit them all.
            for part in parts(&devnet.node_dir(id).join("data/genesis")) {
                let in_store =
                    devnet.node_dir(id).join("data/store").join(part.file_name().unwrap());
                let bytes = fs::read(&part).unwrap();
                fs::remove_file(&part).and_then(|()| fs::write(&part, bytes)).unwrap();
                if fs::remove_file(&in_store).is_ok() {
                    fs::hard_link(&part, &in_store).unwrap();
                }
            }
        }
        devnet.open(&[]);
        let mut cluster = Self { devnet, wallet: Wallet::new(0), paid: 0, third: json!(null) };
        // A node that fell behind would store many blocks with one write, and so in few segments.
        for _ in 0..30 {
            cluster.pay(5);
            cluster.await_payments();
        }
        cluster
    }

    fn pay(&mut self, count: u64) {
        let client = self.devnet.client(self.devnet.leader());
        for _ in 0..count {
            let mut receipt = client.send(&self.wallet.pay(PAYEE, 1));
            assert_eq!(receipt["status"], "0x1");
            self.paid += 1;
            if self.paid == 3 {
                self.third = receipt["blockNumber"].take();
            }
        }
    }

    fn data(&self, id: u8) -> PathBuf {
        self.devnet.node_dir(id).join("data")
    }

    fn log(&self, id: u8) -> String {
        fs::read_to_string(self.devnet.node_dir(id).join("node.log")).unwrap()
    }

    fn await_log(&self, id: u8, words: &str) {
        eventually(&format!("node {id} logs '{words}'"), || {
            self.log(id).contains(words).then_some(())
        });
    }

    fn shows_every_payment(&self, id: u8) -> bool {
        let balance = self.devnet.client(id).try_call("eth_getBalance", json!([PAYEE, "latest"]));
        balance == Ok(json!(U256::from(self.paid)))
    }

    fn await_payments(&self) {
        let all_have_them = || self.devnet.ids().into_iter().all(|id| self.shows_every_payment(id));
        eventually("all have every payment", || all_have_them().then_some(()));
    }

    fn stop_follower(&mut self) -> u8 {
        let id = self.devnet.follower();
        self.devnet.end_node(id, Signal::KILL);
        id
    }

    fn wipe(&mut self, id: u8) {
        self.devnet.end_node(id, Signal::KILL);
        fs::remove_dir_all(self.data(id)).unwrap();
    }

    /// The node takes a payment, serves the present and the past, and passes `verify`.
    fn check(&mut self, id: u8) {
        self.devnet.wait_until_serving(id);
        let client = self.devnet.client(id);
        client.send(&self.wallet.pay(PAYEE, 1));
        self.paid += 1;
        assert_eq!(client.balance(PAYEE, &json!("latest")), U256::from(self.paid));
        assert_eq!(client.balance(PAYEE, &self.third), U256::from(3));
        self.devnet.end_node(id, Signal::TERM);
        succeeds(&mut self.devnet.node_command(id, &["verify"]));
        for leftover in ["rejoin", "damaged", "copied", "log/record"] {
            assert!(!self.data(id).join(leftover).exists(), "{leftover} is still there");
        }
    }
}

fn configure(devnet: &Devnet, id: u8, change: impl FnOnce(&mut Upkeep)) {
    let folder = NodeFolder::new(devnet.node_dir(id));
    let mut config = folder.load_config().unwrap();
    change(&mut config.upkeep);
    folder.save_config(&config).unwrap();
}

fn files(dir: &Path, wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|file| file.unwrap().path());
    let has_extension =
        |path: &PathBuf| path.extension().is_some_and(|it| wanted(it.to_str().unwrap()));
    let mut paths: Vec<_> = paths.filter(has_extension).collect();
    paths.sort();
    paths
}

fn parts(dir: &Path) -> Vec<PathBuf> {
    files(dir, |extension| !["tmp", "partial"].contains(&extension))
}

fn segments(data: &Path) -> Vec<PathBuf> {
    files(&data.join("log"), |extension| extension == "log")
}

fn flip(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
}

/// Leaves a stopped node's store with sound checksums, and one slot too many.
fn add_wrong_slot(data: &Path) {
    let store =
        Store::open(&data.join("store"), Disk::cached().unwrap(), Default::default()).unwrap();
    let (key, new) = (Key::Slot(PAYEE, Default::default()), Value::slot(U256::ONE));
    store.apply(store.position(), &[Write { key, old: Value::Absent, new }]).unwrap();
    store.flush().unwrap();
}

#[test]
fn an_emptied_node_rejoins_from_a_follower_and_resumes_after_a_crash() {
    let mut cluster = Cluster::start(|_, _| {});
    let (leader, id) = (cluster.devnet.leader(), cluster.devnet.follower());
    cluster.wipe(id);
    configure(&cluster.devnet, id, |upkeep| upkeep.copy_rate = ByteSize::kib(8));
    cluster.devnet.start_node(id);
    let pool = cluster.data(id).join("rejoin/parts");
    let first = eventually("a part has been copied", || parts(&pool).pop());
    let client = cluster.devnet.client(id);
    assert_eq!(client.role().unwrap(), "recovering");
    assert!(client.try_call("eth_blockNumber", json!([])).is_err());
    cluster.pay(5);

    cluster.devnet.end_node(id, Signal::KILL);
    let original = cluster.devnet.scratch().join("original");
    fs::hard_link(&first, &original).unwrap();
    configure(&cluster.devnet, id, |upkeep| upkeep.copy_rate = ByteSize::mib(100));
    cluster.devnet.start_node(id);
    cluster.check(id);
    assert!(!cluster.log(leader).contains("offering a checkpoint"));
    succeeds(&mut cluster.devnet.node_command(id, &["replay"]));
    for dir in ["genesis", "store"] {
        // A part that is still in use is the very file that the first attempt fetched.
        if let Ok(kept) = fs::metadata(cluster.data(id).join(dir).join(first.file_name().unwrap()))
        {
            assert_eq!(kept.ino(), fs::metadata(&original).unwrap().ino());
        }
    }
}

/// Code that imports as four parts of about 16 MiB, one for each donor that a copy may use.
fn write_large_state(path: &Path) {
    let account = |number: u32| {
        let hash = keccak256(number.to_le_bytes());
        let code = format!("0x00{}", hex::encode(hash).repeat(750));
        format!("{}\n", json!({"address": Address::from_word(hash), "code": code}))
    };
    fs::write(path, (0..2_800).map(account).collect::<String>()).unwrap();
}

#[test]
fn donors_share_a_long_copy_and_it_goes_on_when_one_dies() {
    const MIB: u64 = 1 << 20;
    let state = tempfile::NamedTempFile::new().unwrap();
    write_large_state(state.path());
    let devnet = Devnet::start(5, &["--state", state.path().to_str().unwrap()]);
    let mut cluster = Cluster { devnet, wallet: Wallet::new(0), paid: 0, third: json!(null) };
    cluster.pay(5);
    let length = |path: &PathBuf| fs::metadata(path).map_or(0, |file| file.len());
    let genesis_bytes: u64 = parts(&cluster.data(0).join("genesis")).iter().map(length).sum();

    for first_donor_dies in [false, true] {
        let id = cluster.devnet.follower();
        cluster.wipe(id);
        configure(&cluster.devnet, id, |upkeep| upkeep.copy_rate = ByteSize::mib(2));
        (0..5).for_each(|id| fs::write(cluster.devnet.node_dir(id).join("node.log"), "").unwrap());
        cluster.devnet.start_node(id);

        // A donor sends one part at a time, so each of these is under way from another.
        let pool = cluster.data(id).join("rejoin/parts");
        let donors = eventually("several donors are each well into a part", || {
            let offers = |other: &u8| cluster.log(*other).contains("offering a checkpoint");
            let donors: Vec<u8> = (0..5).filter(offers).collect();
            let partial = files(&pool, |extension| extension == "partial");
            let begun = partial.iter().filter(|path| length(path) >= 2 * MIB).count();
            (begun > 1 && begun == donors.len()).then_some(donors)
        });
        let log = cluster.log(id);
        let is_first = |donor: &u8| log.contains(&format!("donor={donor}"));
        let dead = donors.into_iter().find(|it| is_first(it) == first_donor_dies).unwrap();
        cluster.devnet.end_node(dead, Signal::KILL);

        cluster.devnet.wait_until_serving(id);
        let noticed = if first_donor_dies { "not whole yet: cannot copy from" } else { "without" };
        assert!(cluster.log(id).contains(&format!("{noticed} node {dead}")));
        // Less than a chunk is left for the log and the store, so none was fetched twice.
        let copied = cluster.devnet.client(id).metric("forewarn_copied_bytes_total") as u64;
        assert!((genesis_bytes..genesis_bytes + MIB).contains(&copied), "{copied} bytes");
        cluster.check(id);
        [id, dead].into_iter().for_each(|id| cluster.devnet.start_node(id));
        (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    }
}

#[test]
fn a_cluster_starts_cold_with_a_minority_emptied_but_not_with_a_majority() {
    let mut cluster = Cluster::start(|_, _| {});
    for emptied in [2, 3] {
        (0..emptied).for_each(|id| cluster.wipe(id));
        (emptied..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
        (0..5).for_each(|id| cluster.devnet.start_node(id));
        if emptied == 2 {
            (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
            cluster.pay(1);
            let balance = cluster.devnet.client(0).balance(PAYEE, &json!("pending"));
            assert_eq!(balance, U256::from(cluster.paid));
        }
    }
    // The three may have been a commit's only holders, however well they copy the other two.
    let copied = |id| cluster.data(id).join("store/manifest").exists();
    eventually("all three have copied", || (0..3).all(copied).then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(3));
    (0..5).for_each(|id| assert_eq!(cluster.devnet.client(id).role().unwrap(), "recovering"));
}

#[test]
fn an_emptied_node_joins_a_cold_start_before_any_store_has_flushed() {
    let mut devnet = Devnet::start(5, &[]);
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(1).join("data")).unwrap();
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
}

#[test]
fn damage_found_at_the_start_is_repaired() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.stop_follower();
    type Fault = fn(&Path);
    let faults: [(&str, Fault); 7] = [
        ("a sealed segment", |data| flip(&segments(data)[1], 100)),
        ("the open segment", |data| flip(segments(data).last().unwrap(), 2)),
        ("the log's end, behind the store", |data| {
            segments(data)[2..].iter().for_each(|path| fs::remove_file(path).unwrap());
        }),
        ("the term", |data| fs::write(data.join("log/term"), "torn").unwrap()),
        ("the store's manifest", |data| flip(&data.join("store/manifest"), 30)),
        ("every part of the store", |data| {
            parts(&data.join("store")).iter().for_each(|path| fs::write(path, "cut").unwrap());
        }),
        ("the genesis record", |data| flip(&data.join("genesis/chain"), 30)),
    ];
    for (what, fault) in faults {
        eprintln!("damaging {what}");
        fault(&cluster.data(id));
        cluster.devnet.start_node(id);
        cluster.check(id);
    }
}

#[test]
fn damage_to_a_running_leader_is_found_and_repaired() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.devnet.leader();
    let segment = segments(&cluster.data(id)).remove(0);
    let sound = fs::read(&segment).unwrap();
    flip(&segment, 200);
    flip(&parts(&cluster.data(id).join("genesis"))[0], 100);
    cluster.await_log(id, "it will be replaced from a peer");
    // The restart for the store may come between the log's repair and the line that reports it.
    eventually("the log is repaired", || {
        (fs::read(&segment).unwrap()[200] != sound[200] ^ 0x10).then_some(())
    });
    eventually("the node is back", || {
        cluster.log(id).rsplit("will be replaced").next()?.find("caught up")
    });
    cluster.check(id);
}

#[test]
fn a_node_far_behind_copies_a_followers_store() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.stop_follower();
    let client = cluster.devnet.client(cluster.devnet.leader());
    let mut bulky = Wallet::new(1);
    for _ in 0..20 {
        let noise: Vec<u8> =
            (0..1250).flat_map(|at| keccak256(format!("{} {at}", bulky.nonce)).0).collect();
        client.send(&bulky.sign(Address::ZERO.into(), U256::ZERO, &noise));
    }
    let before = cluster.log(id).len();
    cluster.devnet.start_node(id);
    cluster.check(id);
    let log = &cluster.log(id)[before..];
    assert!(log.contains("the copy matches its state root"));
}

#[test]
fn a_copy_replaces_an_uncommitted_end_of_the_log() {
    let mut cluster = Cluster::start(|_, _| {});
    let (leader, id) = (cluster.devnet.leader(), cluster.devnet.follower());
    assert_eq!(
        cluster.devnet.client(id).balance(PAYEE, &json!("pending")),
        U256::from(cluster.paid)
    );
    cluster.devnet.signal(id, Signal::STOP);
    [leader, id].into_iter().for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    // As if the leader had sent this node alone a few more entries, and died.
    let open = |id| Log::open(&cluster.data(id).join("log"), Disk::cached().unwrap()).unwrap();
    let ((mut writer, reader), (_, leaders)) = (open(id), open(leader));
    while let next = reader.shape().last().index + 1
        && next <= leaders.shape().last().index
    {
        writer.append(&leaders.entries(next, 1).unwrap()).unwrap();
    }
    let LogId { term, index } = reader.shape().last();
    let no_op = |index| Entry { id: LogId { term, index }, payload: Payload::NoOp };
    writer.append(&(index + 1..index + 4).map(no_op).collect::<Vec<_>>()).unwrap();
    cluster.pay(10);

    fs::remove_dir_all(cluster.data(id).join("store")).unwrap();
    cluster.devnet.start_node(id);
    cluster.await_log(id, "the copy matches its state root");
    cluster.check(id);
}

#[test]
fn a_copy_that_does_not_match_its_state_root_is_never_used() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.devnet.follower();
    cluster.devnet.stop();
    fs::remove_dir_all(cluster.data(id)).unwrap();
    // The only donor.
    let donor = (id + 1) % 5;
    add_wrong_slot(&cluster.data(donor));
    [donor, id].into_iter().for_each(|id| cluster.devnet.start_node(id));
    cluster.await_log(id, "does not match its state root");
    assert!(!cluster.data(id).join("store/manifest").exists());

    cluster.wipe(donor);
    (0..5).filter(|&other| other != id).for_each(|other| cluster.devnet.start_node(other));
    cluster.check(id);
}

/// A limit on file sizes stands in for a full disk: writes fail, some of them half done.
#[test]
fn a_leader_with_a_full_disk_steps_down_and_carries_on_once_there_is_room() {
    use rustix::process::{Resource, Rlimit, prlimit};
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.devnet.leader();
    let limit = |cluster: &Cluster, current| {
        prlimit(Some(cluster.devnet.pid(id)), Resource::Fsize, Rlimit { current, maximum: None })
    };
    let client = cluster.devnet.client(cluster.devnet.follower());
    limit(&cluster, Some(1000)).unwrap();
    for _ in 0..100 {
        client.send_unrefused(&cluster.wallet.pay(PAYEE, 1));
    }
    cluster.paid += 100;
    assert_ne!(cluster.devnet.leader(), id);
    let alarm = || cluster.devnet.client(id).call("forewarn_status", json!([]))["alarm"].take();
    assert!(alarm().as_str().unwrap().contains("disk is full"));
    limit(&cluster, None).unwrap();
    eventually("the alarm ends", || alarm().is_null().then_some(()));
    cluster.check(id);
}
