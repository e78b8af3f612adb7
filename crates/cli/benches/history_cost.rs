//! What a node's disk, start, rejoin and backup cost as history grows, and how fast a new node copies.
//!
//! ```text
//! cargo bench -p forewarn --bench history_cost [-- growth|copying]
//! ```

#[path = "../tests/harness/mod.rs"]
mod harness;

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, TxKind, U256, hex, keccak256};
use forewarn_config::{ByteSize, NodeFolder, Upkeep};
use harness::{Devnet, Signal, Wallet, eventually, succeeds};
use serde_json::json;

const NODES: u8 = 4;
const WALLETS: u64 = 20;
/// More periods than the index keeps, and than the 32 that each run of `backup` scrubs.
const PAYMENTS: usize = 60_000;
/// Segments and pieces come and go, so each figure is the mean of so many.
const SAMPLES: usize = 6;
/// Where `/proc/PID/stat` has user and system time, in fields after the program's name.
const OWN_TIMES: usize = 11;
const CHILDRENS_TIMES: usize = 13;

fn main() {
    let wants =
        |name| std::env::args().all(|it| it == name || !["growth", "copying"].contains(&&*it));
    wants("growth").then(growth);
    wants("copying").then(copying);
}

/// Transfers add no state, and no hash is searched for outside the node.
fn growth() {
    let mut devnet = start(&[], |upkeep, scratch| {
        let archive = scratch.join("archive");
        fs::create_dir_all(&archive).unwrap();
        (upkeep.archive, upkeep.archive_is_durable) = (vec![archive.into()], true);
        (upkeep.segment, upkeep.archive_after) = (ByteSize::kib(64), ByteSize::mib(2));
        upkeep.hash_span = Duration::ZERO;
    });
    let mut wallets = Vec::from_iter((0..WALLETS).map(Wallet::new));
    let [short, long] = [1, 11].map(|times| {
        pay(&devnet, &mut wallets, times * PAYMENTS, &[]);
        Vec::from_iter((0..SAMPLES).map(|_| {
            pay(&devnet, &mut wallets, PAYMENTS / 20, &[]);
            sample(&mut devnet)
        }))
    });
    println!("| | Short | Over ten times as long | Ratio |\n|---|---|---|---|");
    for (row, (name, _)) in short[0].iter().enumerate() {
        let mean =
            |all: &Vec<Vec<(_, f64)>>| all.iter().map(|it| it[row].1).sum::<f64>() / SAMPLES as f64;
        let [short, long] = [&short, &long].map(mean);
        println!("| {name} | {short:.0} | {long:.0} | {:.2} |", long / short);
    }
}

/// Node 0 is only looked at, node 1 is restarted, and node 2 is emptied.
fn sample(devnet: &mut Devnet) -> Vec<(String, f64)> {
    let periods = |name| devnet.client(0).metric(&format!("forewarn_archive_{name}_periods"));
    eventually("all is safe", || (periods("safe") >= periods("ready")).then_some(()));
    std::thread::sleep(Duration::from_secs(1));
    let mut rows = vec![("Archive, KB".into(), size(&devnet.scratch().join("archive")).0 / 1e3)];
    for dir in ["data", "data/log", "data/index", "data/store"] {
        let (bytes, files) = size(&devnet.node_dir(0).join(dir));
        rows.extend([(format!("`{dir}`, KB"), bytes / 1e3), (format!("`{dir}`, files"), files)]);
    }
    for (id, what) in [(1, "Start"), (2, "Rejoin")] {
        devnet.end_node(id, Signal::KILL);
        if id == 2 {
            fs::remove_dir_all(devnet.node_dir(id).join("data")).unwrap();
        }
        let began = Instant::now();
        devnet.start_node(id);
        devnet.wait_until_serving(id);
        let figures = [
            ("ms", began.elapsed().as_secs_f64() * 1e3),
            ("CPU ms", cpu_ms(devnet, id)),
            ("peak memory, KB", proc_field(devnet, id, "status", "VmHWM:")),
            ("KB read", proc_field(devnet, id, "io", "rchar:") / 1e3),
            ("KB from peers", devnet.client(id).metric("forewarn_copied_bytes_total") / 1e3),
        ];
        rows.extend(figures.map(|(unit, figure)| (format!("{what}, {unit}"), figure)));
    }
    rows.extend(backup_of_nothing_new(devnet).map(|(unit, it)| (format!("Backup, {unit}"), it)));
    rows
}

/// A process's counts take in those of each child that it has waited for.
fn backup_of_nothing_new(devnet: &Devnet) -> [(&'static str, f64); 3] {
    let mut backup = devnet.command(&["backup"]);
    succeeds(backup.arg("--to").arg(devnet.scratch().join("backup")));
    let own = |name| fs::read_to_string(format!("/proc/self/{name}")).unwrap();
    let used = || (stat_ms(&own("stat"), CHILDRENS_TIMES), field(&own("io"), "rchar:"));
    let (before, began) = (used(), Instant::now());
    succeeds(&mut backup);
    let (ms, after) = (began.elapsed().as_secs_f64() * 1e3, used());
    [("ms", ms), ("CPU ms", after.0 - before.0), ("KB read", (after.1 - before.1) / 1e3)]
}

fn copying() {
    let noise = |seed: usize, bytes| {
        let words =
            std::iter::successors(Some(B256::from(U256::from(seed))), |it| Some(keccak256(it)));
        Vec::from_iter(words.skip(1).flatten().take(bytes))
    };
    let account = |seed| {
        let code = noise(seed, 24_000);
        let address = Address::from_slice(&code[..20]);
        format!("{}\n", json!({"address": address, "code": format!("0x00{}", hex::encode(code))}))
    };
    let state = tempfile::NamedTempFile::new().unwrap();
    fs::write(&state, String::from_iter((0..16_000).map(account))).unwrap();
    let mut devnet = start(&["--state", state.path().to_str().unwrap()], |upkeep, _| {
        (upkeep.copy_rate, upkeep.segment) = (ByteSize::gib(10), ByteSize::mib(64));
    });
    let mut wallets = Vec::from_iter((0..WALLETS).map(Wallet::new));
    pay(&devnet, &mut wallets, 16_000, &noise(0, WALLETS as usize * (32 << 10)));
    pay(&devnet, &mut wallets[..1], 300, &[]);
    println!("| Copy | MB | MB/s | MB for each second of the node's CPU |\n|---|---|---|---|");
    for _ in 0..3 {
        let id = devnet.follower();
        let data = devnet.node_dir(id).join("data");
        devnet.end_node(id, Signal::KILL);
        fs::remove_dir_all(&data).unwrap();
        devnet.start_node(id);
        let time = |what, begins: &str, has_ended: &dyn Fn() -> bool, dir| {
            let wait = |is_so: &dyn Fn() -> bool| {
                while !is_so() {
                    std::thread::sleep(Duration::from_millis(2));
                }
            };
            wait(&|| data.join(begins).exists());
            let (began, cpu) = (Instant::now(), cpu_ms(&devnet, id));
            wait(has_ended);
            let (seconds, cpu) = (began.elapsed().as_secs_f64(), cpu_ms(&devnet, id) - cpu);
            let mb = size(&data.join::<&str>(dir)).0 / 1e6;
            println!("| {what} | {mb:.0} | {:.0} | {:.0} |", mb / seconds, mb / cpu * 1e3);
        };
        time("State", "rejoin/parts", &|| data.join("genesis/manifest").exists(), "genesis");
        time("History", "log/earlier.new", &|| !data.join("log/base").exists(), "log");
    }
}

fn start(flags: &[&str], adjust: impl Fn(&mut Upkeep, &Path)) -> Devnet {
    let mut devnet = Devnet::start(NODES, flags);
    devnet.stop();
    for id in 0..NODES {
        let folder = NodeFolder::new(devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        adjust(&mut config.upkeep, devnet.scratch());
        folder.save_config(&config).unwrap();
    }
    devnet.open(&[]);
    devnet
}

/// Each wallet has a share of `input`, or blocks would compress.
fn pay(devnet: &Devnet, wallets: &mut [Wallet], count: usize, input: &[u8]) {
    let (each, payee) = (count / wallets.len(), TxKind::Call(Address::repeat_byte(7)));
    std::thread::scope(|scope| {
        let share = input.len() / wallets.len();
        for (nth, wallet) in wallets.iter_mut().enumerate() {
            let input = &input[nth * share..][..share];
            let client = devnet.client(NODES - 1);
            let pay = move |_| drop(client.send_unrefused(&wallet.sign(payee, U256::ONE, input)));
            scope.spawn(move || (0..each).for_each(pay));
        }
    });
}

/// Bytes and files.
fn size(path: &Path) -> (f64, f64) {
    let Ok(entries) = fs::read_dir(path) else {
        return (path.metadata().map_or(0, |it| it.len()) as f64, 1.0);
    };
    entries.flatten().map(|it| size(&it.path())).fold((0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1))
}

fn proc_file(devnet: &Devnet, id: u8, name: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{name}", devnet.pid(id).as_raw_nonzero())).unwrap()
}

fn proc_field(devnet: &Devnet, id: u8, file: &str, label: &str) -> f64 {
    field(&proc_file(devnet, id, file), label)
}

fn field(text: &str, label: &str) -> f64 {
    text.split_whitespace().skip_while(|it| *it != label).nth(1).unwrap().parse().unwrap()
}

fn cpu_ms(devnet: &Devnet, id: u8) -> f64 {
    stat_ms(&proc_file(devnet, id, "stat"), OWN_TIMES)
}

fn stat_ms(stat: &str, times: usize) -> f64 {
    let ticks = stat.rsplit(')').next().unwrap().split_whitespace().skip(times).take(2);
    10.0 * ticks.map(|it| it.parse::<f64>().unwrap()).sum::<f64>()
}
