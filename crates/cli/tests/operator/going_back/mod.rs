//! Restores and checks of places that have several periods.

mod checks;
mod damage;
mod halts;
mod orders;
mod places;
mod rot;
mod spoilt;

use alloy_primitives::{B256, TxKind, keccak256};
use forewarn_config::{ByteSize, Upkeep};

use crate::harness::{fails, forewarn};
use crate::*;

const NODES: std::ops::Range<u8> = 0..5;

/// A cluster with periods of 256 KiB, and a shared archive.
struct Old {
    devnet: Devnet,
    wallet: Wallet,
    archive: PathBuf,
    receipts: Vec<Value>,
}

impl Old {
    fn start() -> Self {
        Self::with(|_, _| {})
    }

    fn with(change: impl Fn(&mut Upkeep, &Path)) -> Self {
        let mut devnet = Devnet::start(NODES.end, &[]);
        devnet.stop();
        let archive = devnet.scratch().join("archive");
        fs::create_dir(&archive).unwrap();
        configure(&devnet, |it| {
            (it.segment, it.archive_after) = (ByteSize::kib(64), ByteSize::kib(256));
            (it.archive, it.archive_is_durable) = (vec![archive.clone().into()], true);
            change(it, devnet.scratch());
        });
        devnet.open(&[]);
        eventually("periods are small", || run(&devnet, "orders").find("end periods"));
        Self { devnet, wallet: Wallet::new(0), archive, receipts: Vec::new() }
    }

    fn fill(&mut self, periods: usize) {
        let noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it))).flatten();
        let input = Vec::from_iter(noise.take(32 << 10));
        for _ in 0..8 * periods {
            let raw = self.wallet.sign(TxKind::Call(PAYEE), U256::ONE, &input);
            self.receipts.push(self.devnet.client(0).send_unrefused(&raw));
        }
    }

    fn pay(&mut self, blocks: usize) {
        for _ in 0..blocks {
            self.receipts.push(self.devnet.client(0).send_unrefused(&self.wallet.pay(PAYEE, 1)));
        }
    }

    /// Goes on until every node shows at least that much.
    fn grow_until(&mut self, metric: &str, least: u64) {
        let has = |devnet: &Devnet, id| {
            let all = devnet.client(id).metrics();
            let line = all.lines().find(|it| it.split([' ', '{']).next() == Some(metric));
            line.is_some_and(|it| last_number(it) >= least)
        };
        eventually(metric, || {
            self.fill(1);
            NODES.into_iter().all(|id| has(&self.devnet, id)).then_some(())
        });
    }

    fn await_head(&self) {
        let passes = || check("verify", &self.archive).output().unwrap().status.success();
        eventually("the archive can be restored", || passes().then_some(()));
    }

    fn back_up(&self) -> PathBuf {
        succeeds(&mut backup(&self.devnet, &[]));
        backup_dir(&self.devnet)
    }

    fn tag(&self) -> String {
        files(&self.archive, Path::is_dir)[0].file_name().unwrap().to_str().unwrap().into()
    }

    #[track_caller]
    fn assert_kept(&self, new: &Devnet, nth: usize) {
        let (receipt, client) = (&self.receipts[nth], new.client(0));
        let hash = json!([receipt["transactionHash"]]);
        let ask = || client.try_call("eth_getTransactionReceipt", hash.clone()).ok();
        assert_eq!(&eventually("it gives a receipt", ask), receipt);
    }
}

fn configure(devnet: &Devnet, change: impl Fn(&mut Upkeep)) {
    for folder in NODES.map(|id| NodeFolder::new(devnet.node_dir(id))) {
        let mut config = folder.load_config().unwrap();
        change(&mut config.upkeep);
        folder.save_config(&config).unwrap();
    }
}

fn upkeep(devnet: &Devnet) -> Upkeep {
    NodeFolder::new(devnet.node_dir(0)).load_config().unwrap().upkeep
}

#[track_caller]
fn run(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut devnet.command(&Vec::from_iter(line.split_whitespace())))
}

fn check(line: &str, place: &Path) -> Command {
    let mut command = forewarn(line.split_whitespace());
    command.arg("--dir").arg(place);
    command
}

fn restoring(new: &Devnet, from: &Path, flags: &str) -> Command {
    let hosts = Vec::from_iter(NODES.map(|id| new.host(id))).join(",");
    let mut command = new.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
    command.args(["--cache=64MiB", "--worker-threads=2"]);
    command.args(flags.split_whitespace()).arg("--from").arg(from);
    command
}

#[track_caller]
fn restored(from: &Path, flags: &str) -> Devnet {
    let new = Devnet::unstarted();
    succeeds(&mut restoring(&new, from, flags));
    new
}

#[track_caller]
fn refusal(from: &Path, flags: &str) -> String {
    fails(&mut restoring(&Devnet::unstarted(), from, flags))
}

fn started(mut new: Devnet) -> Devnet {
    NODES.for_each(|id| new.start_node(id));
    NODES.for_each(|id| new.wait_until_serving(id));
    new
}

/// One of that period's objects.
fn object(place: &Path, period: u64, kind: &str) -> PathBuf {
    let folder = format!("periods/0000/{period:03}");
    let mut all = harness::objects(place, kind).into_iter();
    all.find(|it| it.parent().unwrap().ends_with(&folder)).expect(kind)
}

fn write_key(path: PathBuf, digits: &str) -> PathBuf {
    fs::write(&path, digits.repeat(32)).unwrap();
    path
}
