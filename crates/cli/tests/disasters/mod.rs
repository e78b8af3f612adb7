//! Every node is gone, and only an archive or a backup is left.

use std::process::{Command, Stdio};

use super::harness::{fails, forewarn, objects, succeeds};
use super::*;

const PAYEE: Address = Address::repeat_byte(0x77);

fn number_after(said: &str, words: &str) -> u64 {
    let rest = said.split_once(words).expect(said).1;
    rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}

fn block_of(receipt: &Value) -> u64 {
    serde_json::from_value::<U256>(receipt["blockNumber"].clone()).unwrap().to()
}

impl Cluster {
    fn tool(&self, args: &[&str], place: &Location) -> Command {
        let mut command = forewarn(args);
        command.arg(place.to_string()).envs(self.devnet.env.clone());
        command
    }

    fn back_up(&self, flags: &[&str], to: &Location) -> Command {
        let mut command = self.tool(&["backup", "--to"], to);
        command.args(flags).arg("--dir").arg(self.devnet.dir());
        command
    }

    fn restore_into(&self, new: &Devnet, from: &Location, flags: &[&str]) -> Command {
        let hosts = Vec::from_iter((0..NODES).map(|id| new.host(id))).join(",");
        let mut command =
            self.tool(&["restore", "--lose-later-blocks", "--hosts", &hosts, "--from"], from);
        command.args(flags).arg("--dir").arg(new.dir());
        command
    }

    /// A running cluster, which gives every receipt up to the block that `restore` named, and no later one.
    fn restored(&self, from: &Location, flags: &[&str]) -> (Self, u64) {
        let mut devnet = Devnet::unstarted();
        devnet.env.clone_from(&self.devnet.env);
        let head = number_after(
            &succeeds(&mut self.restore_into(&devnet, from, flags)),
            "goes on from block ",
        );
        // Only the operator can say that a backup's place is as safe as two.
        for id in (0..NODES).filter(|_| flags.contains(&"--as-archive")) {
            let folder = NodeFolder::new(devnet.node_dir(id));
            let mut config = folder.load_config().unwrap();
            assert!(!std::mem::replace(&mut config.upkeep.archive_is_durable, true));
            folder.save_config(&config).unwrap();
        }
        (0..NODES).for_each(|id| devnet.start_node(id));
        (0..NODES).for_each(|id| devnet.wait_until_serving(id));
        let (client, mut wallet) = (devnet.client(1), Wallet::new(0));
        let sent = Vec::from_iter(self.sent.iter().filter(|it| block_of(&it.1) <= head).cloned());
        for (_, receipt) in sent.iter().step_by(3).chain(sent.last()) {
            let ask = || {
                client.try_call("eth_getTransactionReceipt", json!([receipt["transactionHash"]]))
            };
            assert_eq!(eventually("it gives an old receipt", || ask().ok()), *receipt);
        }
        wallet.nonce = sent.len() as u64;
        let nonce = client.call("eth_getTransactionCount", json!([wallet.address, "latest"]));
        assert_eq!(nonce, json!(U256::from(wallet.nonce)));
        (Self { devnet, wallet, sent, periods: self.periods }, head)
    }

    /// Makes enough blocks that a restored node needs none of the earlier ones.
    fn age(&mut self) {
        let client = self.devnet.client(self.devnet.leader());
        for _ in 0..540 {
            let raw = self.wallet.pay(PAYEE, 1);
            self.sent.push((raw.to_vec(), client.send_unrefused(&raw)));
        }
    }

    fn last_block(&self) -> u64 {
        block_of(&self.sent.last().unwrap().1)
    }

    /// Waits until the archive has a checkpoint after this block, and all periods, and says so in its head.
    fn archive_all(&mut self, place: &Location, flags: &[&str]) {
        let (block, leader) = (self.last_block(), self.devnet.leader());
        let metric =
            |it: &Self, name: &str| it.metric(leader, &format!(r#"{name}{{archive="1"}}"#));
        while metric(self, "checkpoint_block") < block {
            self.fill(2);
            self.await_safe();
        }
        let wanted = metric(self, "last_block").max(metric(self, "checkpoint_block"));
        let (mut has_had_head, mut has_had_one) = (false, false);
        eventually("its head is current", || {
            let mut ask =
                self.tool(&["restore", "--hosts=a,b,c,d", "--dir=unused", "--from"], place);
            let said = fails(ask.args(flags));
            // The first with a checkpoint may be yet to come. Once there is one, there must always be.
            let has_head = !said.contains("heads is empty");
            assert!(has_head || !has_had_head, "{said}");
            has_had_head |= has_head;
            has_had_one |= has_head && !said.contains("no checkpoint yet");
            (has_had_one && number_after(&said, "ends at block ") >= wanted).then_some(())
        });
    }

    fn tag(&self) -> String {
        forewarn_types::certificate_stamp(
            &fs::read(self.devnet.node_dir(0).join("keys/authority.pem")).unwrap(),
        )
    }

    fn lose_all(&mut self) {
        (0..NODES).for_each(|id| self.devnet.end_node(id, Signal::KILL));
        (0..NODES)
            .for_each(|id| fs::remove_dir_all(self.devnet.node_dir(id).join("data")).unwrap());
    }
}

/// Returns the tag of the second cluster, and how many periods it inherited at least.
fn pays_again_twice_from(place: &Location, mut first: Cluster) -> (String, u64, Cluster) {
    succeeds(&mut first.devnet.command(&["add-client", "quillmark", "--role", "pay"]));
    first.fill(3);
    first.age();
    succeeds(&mut first.devnet.command(&["add-client", "leaked", "--role", "pay"]));
    first.archive_all(place, &[]);
    // No period or checkpoint has these orders.
    succeeds(&mut first.devnet.command(&["remove-client", "leaked"]));
    succeeds(&mut first.devnet.command(&["add-client", "newest", "--role", "read"]));
    eventually("its head has them", || {
        let (new, heard) =
            (Devnet::unstarted(), |it: &Devnet| fs::read(it.node_dir(0).join("access")).ok());
        succeeds(&mut first.restore_into(&new, place, &["--no-verify"]));
        (heard(&new).unwrap() == heard(&first.devnet)?).then_some(())
    });
    first.lose_all();
    succeeds(&mut first.tool(&["replay", "--dir"], place));
    let early = block_of(&first.sent[5].1).to_string();
    succeeds(&mut first.restore_into(&Devnet::unstarted(), place, &["--to-block", &early]));

    let (mut second, _) = first.restored(place, &[]);
    let clients = succeeds(&mut second.devnet.command(&["clients"]));
    assert_eq!(
        ["quillmark", "leaked", "newest"].map(|it| clients.contains(it)),
        [true, false, true]
    );
    let (tag, (raw, receipt)) = (second.tag(), second.sent[2].clone());
    let again = || {
        second
            .devnet
            .client(0)
            .try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(&raw), 5000]))
    };
    assert_eq!(eventually("it knows an old transaction", || again().ok()), receipt);
    second.fill(1);
    second.archive_all(place, &["--history", &tag]);
    second.await_calm();
    second.devnet.stop();
    for check in ["verify", "replay"] {
        let said = succeeds(&mut second.devnet.node_command(0, &[check]));
        assert!(number_after(&said, ", from block ") > block_of(&receipt), "{said}");
    }

    let error = fails(&mut second.restore_into(&Devnet::unstarted(), place, &[]));
    assert!(["--history", &tag, &first.tag()].iter().all(|it| error.contains(it)), "{error}");
    let (mut third, head) = second.restored(place, &["--history", &tag]);
    assert!(head > first.last_block());
    third.fill(1);
    let backup = Location::from(third.devnet.scratch().join("backup"));
    succeeds(&mut third.back_up(&[], &backup));
    let said = succeeds(&mut third.tool(&["replay", "--dir"], &backup));
    assert_eq!(number_after(&said, "blocks and "), third.sent.len() as u64);
    (tag, first.periods, first)
}

#[test]
fn a_cluster_whose_nodes_are_all_gone_pays_again_from_a_folder_and_stores_no_period_twice() {
    let (cluster, [folder]) = Cluster::with_folders(["archive"], true);
    let (tag, inherited, _kept) = pays_again_twice_from(&folder.clone().into(), cluster);
    assert!(
        periods(&folder.join(&tag), inherited).is_empty()
            && !objects(&folder.join(tag), "seal").is_empty()
    );
}

fn with_a_key(devnet: &mut Devnet) -> PathBuf {
    let key = devnet.scratch().join("key");
    fs::write(&key, format!("\u{feff}{}\r\n", "5A".repeat(32))).unwrap();
    devnet.env.push(("FOREWARN_KEY_FILE", key.display().to_string().leak()));
    key
}

fn with_a_bucket(devnet: &mut Devnet) -> (S3Server, Location) {
    let server = S3Server::start();
    devnet
        .env
        .extend(server.variables().into_iter().map(|(name, it)| (&*name.leak(), &*it.leak())));
    (server, Location::Bucket { name: S3Server::BUCKET.into(), prefix: "ledger/main".into() })
}

#[test]
#[ignore = "needs SeaweedFS"]
fn s3_that_is_encrypted_is_all_that_a_cluster_needs_to_pay_again() {
    let mut devnet = Devnet::start(NODES, &[]);
    let ((_server, bucket), key) = (with_a_bucket(&mut devnet), with_a_key(&mut devnet));
    for folder in (0..NODES).map(|id| NodeFolder::new(devnet.node_dir(id))) {
        let mut config = folder.load_config().unwrap();
        config.upkeep.archive_key_file = Some(key.clone());
        folder.save_config(&config).unwrap();
    }
    pays_again_twice_from(&bucket, Cluster::start(devnet, std::slice::from_ref(&bucket), true));
}

fn an_encrypted_backup_follows_the_chain(mut devnet: Devnet, place: &Location) {
    let key = with_a_key(&mut devnet);
    let mut cluster = Cluster::start(devnet, &[], false);
    let metric = |it: &Cluster, name: &str| it.devnet.client(it.devnet.leader()).metric(name);
    assert_eq!(metric(&cluster, "forewarn_backup_age_seconds"), -1.0);
    let mut follower =
        cluster.back_up(&["--follow", "100ms"], place).stdout(Stdio::null()).spawn().unwrap();
    let followed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        eventually("it has begun", || {
            (metric(&cluster, "forewarn_backup_age_seconds") >= 0.0).then_some(())
        });
        cluster.fill(2);
        cluster.devnet.end_node(cluster.devnet.leader(), Signal::KILL);
        cluster.fill(2);
        succeeds(&mut cluster.tool(&["verify", "--dir"], place));
        let last = cluster.last_block() as f64;
        eventually("it has all", || {
            (metric(&cluster, "forewarn_backup_block") >= last).then_some(())
        });
    }));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    followed.unwrap();
    assert!(cluster.restored(place, &[]).1 >= cluster.last_block());

    let commands = || [cluster.tool(&["verify", "--dir"], place), cluster.back_up(&[], place)];
    for mut command in commands() {
        assert!(fails(command.env_remove("FOREWARN_KEY_FILE")).contains("no key was given"));
    }
    fs::write(key, "5B".repeat(32)).unwrap();
    commands().iter_mut().for_each(|it| assert!(fails(it).contains("another key")));
}

#[test]
fn a_folder_takes_an_encrypted_backup_that_follows_the_chain() {
    let folder = tempfile::tempdir().unwrap();
    an_encrypted_backup_follows_the_chain(
        Devnet::start(NODES, &[]),
        &folder.path().to_owned().into(),
    );
    let mut files = contents(folder.path())
        .into_iter()
        .filter(|it| it.0.extension().is_some() && !it.1.is_empty());
    assert!(files.all(|it| it.1.starts_with(b"FWCRYPT")));
}

#[test]
#[ignore = "needs SeaweedFS"]
fn s3_takes_an_encrypted_backup_that_follows_the_chain() {
    let mut devnet = Devnet::start(NODES, &[]);
    let (_server, bucket) = with_a_bucket(&mut devnet);
    an_encrypted_backup_follows_the_chain(devnet, &bucket);
}

#[test]
fn a_backups_old_periods_are_repaired_and_it_can_become_an_archive() {
    let mut cluster = Cluster::start(Devnet::start(NODES, &[]), &[], false);
    let dir = cluster.devnet.scratch().join("backup");
    let place = Location::from(dir.clone());
    cluster.fill(4);
    cluster.age();
    cluster.fill(1);
    succeeds(&mut cluster.back_up(&[], &place));
    let early = block_of(&cluster.sent[2].1).to_string();
    let harms: [fn(&PathBuf); 2] =
        [|it| fs::write(it, "rot").unwrap(), |it| fs::remove_file(it).unwrap()];
    for (kind, harm) in
        ["blocks", "index", "seal"].into_iter().flat_map(|it| harms.map(|harm| (it, harm)))
    {
        objects(&dir, kind)
            .iter()
            .filter(|it| !it.parent().unwrap().ends_with("000"))
            .for_each(harm);
        assert!(fails(&mut cluster.tool(&["verify", "--dir"], &place)).contains("damaged"));
        if kind == "blocks" {
            let error = fails(&mut cluster.restore_into(&Devnet::unstarted(), &place, &[]));
            assert!(error.contains("restored only up to block"), "{error}");
            succeeds(&mut cluster.restore_into(
                &Devnet::unstarted(),
                &place,
                &["--to-block", &early],
            ));
        }
        succeeds(&mut cluster.back_up(&["--no-verify"], &place));
        succeeds(&mut cluster.tool(&["replay", "--dir"], &place));
    }

    cluster.lose_all();
    let held = objects(&dir, "blocks").len();
    let (mut heir, head) = cluster.restored(&place, &["--as-archive"]);
    assert!(head >= cluster.last_block());
    heir.fill(1);
    heir.await_calm();
    assert!(objects(&dir, "blocks").len() <= held + 2);
}
