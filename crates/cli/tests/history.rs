//! Nodes that have dropped old history, and still answer for it.

mod harness;
mod old_history;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alloy_primitives::{Address, B256, TxKind, U256, hex, keccak256};
use forewarn_archive::testing::S3Server;
use forewarn_config::{ByteSize, Location, NodeFolder, Upkeep};
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds};
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};

const NODES: u8 = 4;
/// Code that writes one log, and stops.
const LOGGER: [u8; 6] = hex!("60076000a000");
const REQUESTS: &str = "forewarn_archive_history_requests_total";
/// The first 16 periods have these payments.
const OLD: std::ops::Range<usize> = 0..120;

type Question = (&'static str, Value);

struct Cluster {
    devnet: Devnet,
    wallet: Wallet,
    sent: Vec<(String, Value)>,
    periods: u64,
    /// About one old payment, with the answers of a node that had all history.
    answers: Vec<(Question, Result<Value, Value>)>,
}

fn number(hex: &Value) -> u64 {
    u64::from_str_radix(&hex.as_str().unwrap()[2..], 16).unwrap()
}

impl Cluster {
    /// Its periods are 256 KiB. Every node has dropped the first 16.
    fn start(mut devnet: Devnet, archive: Location) -> Self {
        devnet.stop();
        let (wallet, sent, answers) = (Wallet::new(0), Vec::new(), Vec::new());
        let mut cluster = Self { devnet, wallet, sent, periods: 0, answers };
        for id in 0..NODES {
            cluster.configure(id, |it| {
                (it.segment, it.archive_after) = (ByteSize::kib(64), ByteSize::kib(256));
                (it.archive, it.archive_is_durable) = (vec![archive.clone()], true);
            });
        }
        cluster.devnet.open(&[]);
        let is_ordered = || succeeds(&mut cluster.devnet.command(&["orders"])).find("end periods");
        eventually("periods are small", is_ordered);
        cluster.fill(2);
        let answer = |it: Question| (it.clone(), cluster.ask(0, &it));
        cluster.answers = cluster.questions(12).into_iter().map(answer).collect();
        let (raw, receipt) = cluster.sent[12].clone();
        cluster.answers.push((("eth_sendRawTransactionSync", json!([raw])), Ok(receipt)));
        cluster.fill(32);
        cluster.pay(300);
        cluster.fill(2);
        for id in 0..NODES {
            cluster.await_metric(id, "forewarn_index_first_period", 16);
            cluster.await_metric(id, r#"forewarn_archive_summarised_periods{archive="1"}"#, 32);
        }
        cluster
    }

    fn with_folder() -> (Self, PathBuf) {
        let devnet = Devnet::start(NODES, &[]);
        let folder = devnet.scratch().join("archive");
        fs::create_dir(&folder).unwrap();
        (Self::start(devnet, folder.clone().into()), folder)
    }

    fn configure(&self, id: u8, change: impl FnOnce(&mut Upkeep)) {
        let folder = NodeFolder::new(self.devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        change(&mut config.upkeep);
        folder.save_config(&config).unwrap();
    }

    fn send(&mut self, raw: &[u8]) {
        let receipt = self.devnet.client(0).send_unrefused(raw);
        self.sent.push((hex::encode_prefixed(raw), receipt));
    }

    fn fill(&mut self, periods: u64) {
        let noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it))).flatten();
        let input = Vec::from_iter(LOGGER.into_iter().chain(noise.take(32 << 10)));
        for _ in 0..8 * periods {
            let raw = self.wallet.sign(TxKind::Create, U256::ONE, &input);
            self.send(&raw);
        }
        self.periods += periods;
    }

    fn pay(&mut self, blocks: u64) {
        for _ in 0..blocks {
            let raw = self.wallet.pay(Address::ZERO, 1);
            self.send(&raw);
        }
    }

    fn questions(&self, nth: usize) -> Vec<Question> {
        let ((raw, receipt), mut rival) = (&self.sent[nth], Wallet::new(0));
        let (block, hash) = (&receipt["blockNumber"], &receipt["transactionHash"]);
        let (address, sender) = (&receipt["contractAddress"], self.wallet.address);
        rival.nonce = nth as u64;
        let rival = hex::encode_prefixed(rival.pay(Address::ZERO, 2));
        vec![
            ("eth_getTransactionReceipt", json!([hash])),
            ("eth_getTransactionByHash", json!([hash])),
            ("eth_getBlockByNumber", json!([block, true])),
            ("eth_getBlockByHash", json!([receipt["blockHash"], false])),
            ("eth_getBlockReceipts", json!([block])),
            ("eth_getLogs", json!([{"fromBlock": "0x1", "address": address}])),
            (
                "forewarn_getLogs",
                json!([{"fromBlock": "0x1", "address": address, "order": "desc"}]),
            ),
            ("forewarn_getTransfers", json!([{"account": address, "order": "asc"}])),
            ("eth_getFilterLogs", json!([{"fromBlock": "0x1", "address": address}])),
            ("forewarn_transactionStatus", json!([raw])),
            ("forewarn_transactionStatus", json!([rival])),
            ("eth_sendRawTransaction", json!([rival])),
            ("eth_getBalance", json!([sender, block])),
            ("debug_traceTransaction", json!([hash, {"tracer": "prestateTracer"}])),
        ]
    }

    /// It leaves out what moves with the head: a page's last cursor, and all but an error's first words.
    fn ask(&self, id: u8, (method, params): &Question) -> Result<Value, Value> {
        let client = self.devnet.client(id);
        let params = match *method {
            "eth_getFilterLogs" => {
                client.try_call("eth_newFilter", params.clone()).map(|it| json!([it]))
            }
            _ => Ok(params.clone()),
        };
        let mut answer = params.and_then(|it| client.try_call(method, it));
        if let Ok(Value::Object(page)) = &mut answer {
            page.remove("endCursor");
        }
        answer.map_err(|it| json!(it["message"].as_str().and_then(|it| it.split(':').next())))
    }

    fn unknown_hash(&self, id: u8) -> Result<Value, Value> {
        self.ask(id, &("eth_getTransactionReceipt", json!([keccak256([id])])))
    }

    /// It comes to give each answer, and meanwhile only errors that say nothing of the chain.
    #[track_caller]
    fn await_answers(&self, id: u8) {
        self.await_known_answers(id);
        assert_eq!(eventually("it has its span", || self.unknown_hash(id).ok()), Value::Null);
    }

    #[track_caller]
    fn await_known_answers(&self, id: u8) {
        for (question, expected) in &self.answers {
            let mut last = Value::Null;
            eventually(question.0, || match self.ask(id, question) {
                answer if answer == *expected => Some(()),
                Err(error) if error != "nonce too low" => {
                    if std::mem::replace(&mut last, error) != last {
                        println!("{}: {last}", question.0);
                    }
                    None
                }
                answer => panic!("{}: {answer:?}", question.0),
            });
        }
    }

    fn assert_only_old_history_fails(&mut self) {
        std::thread::scope(|scope| {
            for (question, _) in &self.answers {
                let cluster = &*self;
                scope.spawn(move || {
                    assert_ne!(cluster.ask(0, question).expect_err(question.0), "nonce too low")
                });
            }
        });
        self.pay(1);
        let (_, receipt) = self.sent.last().unwrap();
        let recent = ("eth_getTransactionReceipt", json!([receipt["transactionHash"]]));
        assert_eq!(self.ask(0, &recent).as_ref(), Ok(receipt));
        assert_eq!(self.unknown_hash(0), Ok(Value::Null));
    }

    fn metric(&self, id: u8, name: &str) -> u64 {
        let (metrics, name) = (self.devnet.client(id).metrics(), format!("{name} "));
        metrics.lines().find_map(|it| it.strip_prefix(&name)).map_or(0, |it| it.parse().unwrap())
    }

    #[track_caller]
    fn await_metric(&self, id: u8, name: &str, least: u64) {
        eventually(name, || (self.metric(id, name) >= least).then_some(()));
    }

    #[track_caller]
    fn await_calm(&self) {
        eventually("nothing is wrong", || self.devnet.problems().is_empty().then_some(()));
    }

    /// Node 0 forgets what it has read.
    fn restart(&mut self, meanwhile: impl FnOnce(&Self, &Path)) {
        self.devnet.end_node(0, Signal::TERM);
        meanwhile(self, &self.devnet.node_dir(0).join("data"));
        self.devnet.start_node(0);
        self.devnet.wait_until_serving(0);
    }

    /// The most requests that node 0 makes of the archive for one of these old receipts.
    fn requests_for(&self, first: usize, question: impl Fn(&str, &Value) -> Question) -> u64 {
        let count = |(raw, receipt): &(String, Value)| {
            let before = self.metric(0, REQUESTS);
            let question = question(raw, &receipt["transactionHash"]);
            assert_eq!(&eventually(question.0, || self.ask(0, &question).ok()), receipt);
            self.metric(0, REQUESTS) - before
        };
        let counts = Vec::from_iter(self.sent[OLD].iter().skip(first).step_by(16).map(count));
        println!("requests: {counts:?}");
        counts.into_iter().max().unwrap()
    }

    fn check_reads_and_a_new_node(&mut self) {
        self.restart(|_, _| {});
        let by_hash = self.requests_for(3, |_, hash| ("eth_getTransactionReceipt", json!([hash])));
        assert!((1..=12).contains(&by_hash), "{by_hash}");
        let before = self.metric(0, REQUESTS);
        for seed in 0..200u8 {
            let question = ("eth_getTransactionByHash", json!([keccak256([seed; 2])]));
            assert_eq!(self.ask(0, &question), Ok(Value::Null));
        }
        // The index may meanwhile have read a seal or two for itself.
        assert!(self.metric(0, REQUESTS) <= before + 4);
        self.await_answers(0);

        self.restart(|_, data| fs::remove_dir_all(data).unwrap());
        self.pay(1);
        self.await_answers(0);
        self.fill(9);
        self.await_metric(0, "forewarn_index_periods", self.periods - 1);
        self.await_calm();
        assert!(self.metric(0, "forewarn_index_fetched_pieces_total") > 0);
        assert!(self.metric(0, "forewarn_index_first_period") >= 16);
    }
}

#[test]
fn a_folder_gives_all_that_nodes_have_dropped_and_its_absence_only_errors() {
    let (mut cluster, archive) = Cluster::with_folder();
    let is_empty =
        |it: &Value| [it, &it["logs"], &it["transfers"]].contains(&&json!([])) || it.is_null();
    assert!(
        cluster
            .answers
            .iter()
            .all(|it| it.1.as_ref().map_or_else(|it| it == "nonce too low", |it| !is_empty(it)))
    );
    cluster.check_reads_and_a_new_node();

    let away = archive.with_extension("away");
    cluster.restart(|_, _| fs::rename(&archive, &away).unwrap());
    cluster.assert_only_old_history_fails();
    assert!(!archive.exists(), "the folder was made again");
    fs::rename(&away, &archive).unwrap();
    cluster.await_answers(0);

    cluster.restart(|it, _| it.configure(0, |it| it.hash_span = Duration::ZERO));
    let last_old = number(&cluster.sent[OLD.end - 24].1["blockNumber"]);
    let span = || cluster.devnet.client(0).call("forewarn_status", json!([]))["hashSpan"].clone();
    let span = eventually("old hashes go", || {
        Some(span()).filter(|it| it["fromBlock"].as_u64() > Some(last_old))
    });
    assert!(span["complete"] == true && span["seconds"] == 0, "{span}");
    assert_eq!(cluster.ask(0, &cluster.answers[0].0), Ok(Value::Null));
    cluster.await_calm();
    let resent = cluster.requests_for(5, |raw, _| ("eth_sendRawTransactionSync", json!([raw])));
    assert!((1..=12).contains(&resent), "{resent}");
}

#[test]
#[ignore = "needs SeaweedFS"]
fn so_does_s3_and_when_it_hangs_only_old_reads_wait() {
    let (server, mut devnet) = (S3Server::start(), Devnet::start(NODES, &[]));
    devnet
        .env
        .extend(server.variables().into_iter().map(|(name, it)| (&*name.leak(), &*it.leak())));
    let bucket = Location::Bucket { name: S3Server::BUCKET.into(), prefix: "ledger".into() };
    let mut cluster = Cluster::start(devnet, bucket);
    cluster.check_reads_and_a_new_node();

    let signal =
        |signal| kill_process(Pid::from_raw(server.pid() as i32).unwrap(), signal).unwrap();
    cluster.restart(|_, _| {});
    cluster.requests_for(OLD.end - 1, |_, hash| ("eth_getTransactionReceipt", json!([hash])));
    signal(Signal::STOP);
    cluster.assert_only_old_history_fails();
    cluster.restart(|_, _| {});
    cluster.assert_only_old_history_fails();
    signal(Signal::CONT);
    cluster.await_answers(0);
}

/// Those of a period's objects that have that extension.
fn objects(archive: &Path, period: u64, extension: &str) -> Vec<PathBuf> {
    let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let all =
        list(archive.into()).flat_map(|it| list(it.join(format!("periods/0000/{period:03}"))));
    all.filter(|it| it.extension().is_some_and(|it| it == extension)).collect()
}

/// Drops the write sets of the first `periods`.
fn thin(cluster: &mut Cluster, archive: &Path, periods: u64) {
    let through = number(&cluster.sent[8 * periods as usize + 4].1["blockNumber"]).to_string();
    succeeds(&mut cluster.devnet.command(&["drop-write-sets", "--through", &through]));
    cluster.pay(100);
    while cluster.metric(0, r#"forewarn_archive_thinned_periods{archive="1"}"#) < periods {
        assert!(cluster.periods < 200, "the checkpoints never pass");
        cluster.fill(2);
        cluster.await_metric(0, "forewarn_archive_safe_periods", cluster.periods - 2);
    }
    eventually("they are thin", || objects(archive, periods - 1, "index").is_empty().then_some(()));
}

#[test]
fn an_annex_of_more_periods_than_a_search_asks_is_searched_once_the_archive_may_go() {
    let (mut cluster, archive) = Cluster::with_folder();
    cluster.fill(36);
    cluster.await_metric(0, "forewarn_archive_safe_periods", 70);
    let through = cluster.metric(0, r#"forewarn_archive_last_block{archive="1"}"#).to_string();
    succeeds(&mut cluster.devnet.command(&["drop-write-sets", "--through", &through]));
    cluster.pay(500);
    thin(&mut cluster, &archive, 68);
    cluster.answers.retain(|it| !["eth_getBalance", "debug_traceTransaction"].contains(&it.0.0));
    cluster.devnet.stop();
    let leave = |it: &mut Upkeep| (it.archive, it.archive_is_durable) = Default::default();
    (0..NODES).for_each(|id| cluster.configure(id, leave));
    cluster.devnet.open(&[]);
    cluster.await_calm();
    fs::remove_dir_all(&archive).unwrap();
    cluster.restart(|_, _| {});
    cluster.await_answers(0);
}

#[test]
fn thinning_passes_a_period_that_was_put_back_and_a_thin_archive_can_be_checked() {
    let (mut cluster, archive) = Cluster::with_folder();
    let whole = ["blocks", "index"].into_iter().flat_map(|it| objects(&archive, 3, it));
    let whole = Vec::from_iter(whole.map(|it| (fs::read(&it).unwrap(), it)));
    thin(&mut cluster, &archive, 4);
    cluster.devnet.stop();
    whole.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    objects(&archive, 3, "thin").iter().for_each(|it| fs::remove_file(it).unwrap());

    for check in ["verify", "replay"] {
        let said = succeeds(harness::forewarn([check, "--dir"]).arg(&archive));
        assert!(said.contains("from block"), "{said}");
    }
    let mut restore = harness::forewarn(["restore", "--lose-later-blocks", "--to-block=60"]);
    restore.args(["--hosts=a,b,c,d", "--dir"]).arg(archive.with_file_name("restored"));
    let refusal = fails(restore.arg("--from").arg(&archive));
    assert!(refusal.contains("must also reach a checkpoint"), "{refusal}");

    cluster.devnet.open(&[]);
    thin(&mut cluster, &archive, 6);
    assert!(whole.iter().all(|(_, path)| path.exists()));
}

#[test]
fn an_operator_gives_up_write_sets_and_a_lost_period_and_all_else_stays() {
    let (mut cluster, archive) = Cluster::with_folder();
    let refusal = fails(&mut cluster.devnet.command(&["drop-write-sets", "--through", "9999999"]));
    assert!(refusal.contains("the archives hold blocks 1 to"), "{refusal}");
    thin(&mut cluster, &archive, 4);
    assert!((0..6).all(|it| objects(&archive, it, "blocks").is_empty() == (it < 4)));
    cluster.restart(|_, data| fs::remove_dir_all(data).unwrap());
    let needs_state =
        |it: &mut (Question, _)| ["eth_getBalance", "debug_traceTransaction"].contains(&it.0.0);
    for (question, _) in Vec::from_iter(cluster.answers.extract_if(.., needs_state)) {
        let is_clear =
            |it: &Value| it.as_str().unwrap().starts_with("historical state before block");
        eventually(question.0, || Some(cluster.ask(0, &question).unwrap_err()).filter(is_clear));
    }
    cluster.await_answers(0);
    let later = cluster.questions(60);
    eventually("later state stays", || cluster.ask(0, later.last().unwrap()).ok());

    let accept = || cluster.devnet.command(&["accept-loss", "--period", "7"]);
    assert!(fails(&mut accept()).contains("no damage is known"));
    objects(&archive, 7, "blocks").iter().for_each(|it| fs::remove_file(it).unwrap());
    eventually("it is missed", || cluster.devnet.problems().find("in doubt from period 7"));
    // A node raises the alarm before the log has its finding.
    eventually("the loss is accepted", || {
        let output = accept().output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || said.contains("no damage is known"), "{said}");
        output.status.success().then_some(())
    });
    cluster.await_calm();
    let base = cluster.metric(1, "forewarn_log_base_block");
    cluster.pay(300);
    cluster.fill(4);
    cluster.await_metric(1, "forewarn_log_base_block", base + 1);
    cluster.restart(|_, _| {});
    cluster.await_answers(0);
    for question in &later {
        assert_ne!(cluster.ask(0, question).expect_err(question.0), "nonce too low");
    }

    let backup = cluster.devnet.scratch().join("backup");
    for _ in 0..2 {
        succeeds(cluster.devnet.command(&["backup"]).arg("--to").arg(&backup));
    }
    assert_eq!(objects(&backup, 0, "thin").len(), 2);
    assert_an_earlier_releases_backup_is_not_replaced(&cluster);

    let _old = restore_with_gaps(&mut cluster, &backup);
    cluster.await_answers(0);
    cluster.await_metric(0, r#"forewarn_archive_summarised_periods{archive="1"}"#, 32);
    cluster.await_calm();
}

fn assert_an_earlier_releases_backup_is_not_replaced(cluster: &Cluster) {
    let (earlier, node) = (cluster.devnet.scratch().join("earlier"), cluster.devnet.node_dir(0));
    fs::create_dir_all(earlier.join("data")).unwrap();
    fs::copy(node.join("keys/authority.pem"), earlier.join("cluster.pem")).unwrap();
    assert!(fails(&mut back_up(cluster, "earlier")).contains("may be their only copy"));
    assert!(earlier.join("data").exists());
}

/// Returns the old cluster, in whose folder the backup is.
fn restore_with_gaps(cluster: &mut Cluster, backup: &Path) -> Devnet {
    restore_as_told(cluster, backup, "is restored with --as-archive")
}

fn restore_as_told(cluster: &mut Cluster, backup: &Path, advice: &str) -> Devnet {
    cluster.devnet.stop();
    let old = std::mem::replace(&mut cluster.devnet, Devnet::unstarted());
    let hosts = Vec::from_iter((0..NODES).map(|id| cluster.devnet.host(id))).join(",");
    let mut restore =
        cluster.devnet.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
    let refusal = fails(restore.arg("--from").arg(backup));
    assert!(refusal.contains(advice), "{refusal}");
    succeeds(restore.arg("--as-archive"));
    (0..NODES).for_each(|id| cluster.devnet.start_node(id));
    succeeds(&mut cluster.devnet.command(&["resume"]));
    cluster.devnet.wait_until_serving(0);
    old
}

fn back_up(cluster: &Cluster, name: &str) -> std::process::Command {
    let mut command = cluster.devnet.command(&["backup"]);
    command.arg("--to").arg(cluster.devnet.scratch().join(name));
    command
}

/// Puts an empty folder in its place.
fn lose(cluster: &Cluster, archive: &Path) {
    fs::rename(archive, archive.with_extension("lost")).unwrap();
    fs::create_dir(archive).unwrap();
    let fails = || cluster.devnet.problems().matches("work on archive 1 fails").count();
    eventually("the new one gets no period", || (fails() > 0).then_some(()));
}

/// Returns the last block that is lost.
fn give_up(cluster: &Cluster) -> u64 {
    give_up_with(cluster, &[])
}

fn give_up_with(cluster: &Cluster, flags: &[&str]) -> u64 {
    let accept = |through: &str| {
        cluster.devnet.command(&[&["accept-loss", "--through", through], flags].concat())
    };
    let last = eventually("it says what would go", || {
        let refusal = fails(&mut accept("0"));
        println!("{refusal}");
        Some(refusal.split_once("again with --through ")?.1.trim().to_owned())
    });
    eventually("all have missed it", || {
        accept(&last).output().ok().filter(|it| it.status.success())
    });
    last.parse().unwrap()
}

impl Cluster {
    /// From now on `answers` is about a new payment. Returns the old questions.
    fn ask_afresh(&mut self) -> Vec<Question> {
        self.fill(1);
        let (nth, mut questions) = (self.sent.len() - 1, Vec::new());
        for mut question in self.questions(nth) {
            if question.1[0].is_object() {
                question.1[0]["fromBlock"] = self.sent[nth - 7].1["blockNumber"].clone();
            }
            questions.push((question.clone(), self.ask(0, &question)));
        }
        assert_eq!(questions.iter().filter(|it| it.1.is_err()).count(), 1, "{questions:?}");
        std::mem::replace(&mut self.answers, questions).into_iter().map(|it| it.0).collect()
    }

    #[track_caller]
    fn assert_errors(&self, questions: &[Question]) {
        for question in questions {
            assert_ne!(self.ask(0, question).expect_err(question.0), "nonce too low");
        }
    }

    /// It says `null` only once its span has none of the `lost` blocks.
    fn check_a_new_node_after_a_loss(&mut self, lost: &[Question]) {
        self.restart(|_, data| fs::remove_dir_all(data).unwrap());
        self.await_calm();
        self.await_known_answers(0);
        self.assert_errors(lost);
        self.unknown_hash(0).unwrap_err();
        self.ask_afresh();
        self.restart(|it, _| it.configure(0, |it| it.hash_span = Duration::ZERO));
        self.await_answers(0);
        self.assert_errors(&lost[4..13]);
        self.await_calm();
    }
}

#[test]
fn a_backups_periods_take_the_place_of_the_only_archive() {
    let (mut cluster, archive) = Cluster::with_folder();
    succeeds(&mut back_up(&cluster, "backup"));
    lose(&cluster, &archive);
    let backup = cluster.devnet.scratch().join("backup");
    let home = objects(&backup, 0, "seal")[0].ancestors().nth(4).unwrap().to_owned();
    succeeds(std::process::Command::new("cp").arg("-r").arg(home).arg(&archive));
    let base = cluster.metric(1, "forewarn_log_base_block");
    cluster.pay(300);
    cluster.fill(4);
    cluster.await_metric(1, "forewarn_log_base_block", base + 300);
    cluster.restart(|_, data| fs::remove_dir_all(data).unwrap());
    cluster.await_answers(0);
    cluster.await_calm();
}

#[test]
fn once_the_only_archives_loss_is_accepted_a_new_one_fills_and_nodes_trim_again() {
    let (mut cluster, archive) = Cluster::with_folder();
    let refusal = fails(&mut cluster.devnet.command(&["accept-loss", "--through", "999999"]));
    assert!(refusal.contains("reaches an archive"), "{refusal}");
    succeeds(&mut back_up(&cluster, "old"));
    lose(&cluster, &archive);
    cluster.pay(300);
    let last = give_up(&cluster);
    let lost = cluster.ask_afresh();
    cluster.fill(28);
    cluster.pay(300);
    cluster.fill(2);
    cluster.await_metric(0, "forewarn_log_base_block", last + 400);
    cluster.await_metric(0, "forewarn_index_first_period", 44);
    cluster.await_metric(0, r#"forewarn_archive_summarised_periods{archive="1"}"#, 56);
    cluster.await_calm();
    cluster.await_answers(0);
    cluster.check_a_new_node_after_a_loss(&lost);

    let refusal = fails(&mut back_up(&cluster, "old"));
    assert!(refusal.contains("may have the only copy"), "{refusal}");
    (0..2).for_each(|_| drop(succeeds(back_up(&cluster, "new").args(["--node", "0"]))));
    let backup = cluster.devnet.scratch().join("new");
    let old = restore_with_gaps(&mut cluster, &backup);
    // The restored cluster may have added its own history already.
    let authority = fs::read(old.node_dir(0).join("keys/authority.pem")).unwrap();
    let tag = forewarn_types::certificate_stamp(&authority);
    succeeds(harness::forewarn(["verify", "--history", &tag, "--dir"]).arg(&archive));
    cluster.await_answers(0);
    cluster.assert_errors(&lost[4..13]);
    cluster.await_calm();
}

#[test]
fn with_no_archive_the_loss_of_every_nodes_old_blocks_can_be_accepted() {
    let (mut cluster, archive) = Cluster::with_folder();
    cluster.devnet.stop();
    fs::remove_dir_all(archive).unwrap();
    for id in 0..NODES {
        cluster.configure(id, |it| (it.archive, it.archive_is_durable) = Default::default());
        fs::remove_dir_all(cluster.devnet.node_dir(id).join("data/index")).unwrap();
    }
    cluster.devnet.open(&[]);
    eventually("it is missed", || cluster.devnet.problems().find("lacks blocks up to"));
    cluster.pay(10);
    eventually("a backup names the way on", || {
        fails(&mut back_up(&cluster, "early")).find("accept-loss --through")
    });
    let refusal = fails(&mut cluster.devnet.command(&["accept-loss", "--through", "999999"]));
    assert!(refusal.contains("--unused-are-lost"), "{refusal}");
    give_up_with(&cluster, &["--unused-are-lost"]);
    cluster.await_calm();
    let lost = cluster.ask_afresh();
    cluster.fill(20);
    cluster.await_metric(0, "forewarn_index_periods", 20);
    cluster.check_a_new_node_after_a_loss(&lost);
    succeeds(&mut back_up(&cluster, "backup"));
    cluster.devnet.stop();
    succeeds(&mut cluster.devnet.node_command(0, &["verify"]));
}

#[test]
fn an_archive_that_turns_up_after_its_loss_was_accepted_keeps_its_old_history() {
    let (mut cluster, archive) = Cluster::with_folder();
    lose(&cluster, &archive);
    cluster.pay(300);
    let last = give_up(&cluster);
    cluster.devnet.stop();
    let found = archive.with_extension("lost");
    (0..NODES).for_each(|id| cluster.configure(id, |it| it.archive.push(found.clone().into())));
    cluster.devnet.open(&[]);
    cluster.fill(20);
    cluster.await_metric(0, r#"forewarn_archive_checkpoint_block{archive="2"}"#, last + 400);
    cluster.await_calm();
    cluster.devnet.stop();
    let verify = || harness::forewarn(["verify".as_ref(), "--dir".as_ref(), found.as_os_str()]);
    let listing = fails(&mut verify());
    let names =
        Vec::from_iter(listing.lines().skip(1).filter_map(|it| it.split_whitespace().next()));
    assert_eq!(names.len(), 2, "{listing}");
    names.iter().for_each(|name| drop(succeeds(verify().args(["--history", name]))));
}

#[test]
fn an_accounts_newest_page_needs_no_archive() {
    let (mut cluster, archive) = Cluster::with_folder();
    let shop = Address::repeat_byte(0x54);
    for _ in 0..6 {
        let raw = cluster.wallet.pay(shop, 1);
        cluster.send(&raw);
    }
    cluster.restart(|_, _| fs::rename(&archive, archive.with_extension("away")).unwrap());
    let question = ("forewarn_getTransfers", json!([{"account": shop, "limit": 5}]));
    let page = eventually("the page comes", || cluster.ask(0, &question).ok());
    let given = page["transfers"].as_array().unwrap().iter().map(|it| &it["transactionHash"]);
    assert!(given.eq(cluster.sent.iter().rev().take(5).map(|it| &it.1["transactionHash"])));
}
