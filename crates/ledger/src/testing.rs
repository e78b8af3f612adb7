//! A small real chain in a temporary node folder, for tests: a real store, log and EVM, with no
//! consensus. Everything here panics on failure.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{Address, B256, Signature, TxKind, U256, address, hex, keccak256};
use bytes::Bytes;
use forewarn_block::{Block, Body, Genesis, GenesisHeader, Lattice, Tip, Unsealed};
use forewarn_disk::{Disk, DiskModel};
use forewarn_evm::{Checks, Executed, Machine};
use forewarn_log::{Log, LogReader, LogWriter};
use forewarn_store::{Importer, Salt};
use forewarn_types::{
    Account, BlockEnv, BlockSpec, ChainSpec, Entry, Fork, Key, LogId, Member, Members, Payload,
    Transaction, Value, Write,
};
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, PublicKey, SecretKey};
use tempfile::TempDir;

use crate::{Folders, Ledger, Options, Overlay, create};

pub const SPEC: ChainSpec = BlockSpec {
    chain_id: 1337,
    fork: Fork::Osaka,
    base_fee: 7,
    block_gas_limit: 1 << 32,
    coinbase: address!("c01bba5e00000000000000000000000000000001"),
}
.into_chain();

/// The wallets `0..WALLETS` start with [`BALANCE`] wei.
pub const WALLETS: u64 = 64;
pub const BALANCE: u128 = 10u128.pow(24);

/// A contract in the genesis. Called with two words, it stores the second in the slot that the
/// first names, and logs it with the topics caller and slot.
pub const REGISTER: Address = address!("5107000000000000000000000000000000000001");
const REGISTER_CODE: [u8; 18] = hex!("602035 80 5f52 5f35 55 5f35 33 6020 5f a2 5f00");

/// Signs EIP-1559 transactions for [`SPEC`], with consecutive nonces.
#[derive(Clone)]
pub struct Wallet {
    key: SecretKey,
    pub address: Address,
    pub nonce: u64,
    pub gas_limit: u64,
    pub access_list: AccessList,
}

impl Wallet {
    pub fn new(index: u64) -> Self {
        let key = SecretKey::from_secret_bytes(keccak256(index.to_be_bytes()).0).unwrap();
        let public = PublicKey::from_secret_key(&key).serialize_uncompressed();
        Self {
            key,
            address: Address::from_raw_public_key(&public[1..]),
            nonce: 0,
            gas_limit: 5_000_000,
            access_list: AccessList::default(),
        }
    }

    /// For all that it signs from now on.
    pub fn set_deadline(&mut self, unix_ms: u64) -> &mut Self {
        let (address, storage_keys) =
            (forewarn_types::DEADLINE_ADDRESS, vec![U256::from(unix_ms).into()]);
        self.access_list = vec![AccessListItem { address, storage_keys }].into();
        self
    }

    pub fn pay(&mut self, to: Address, wei: u64) -> Bytes {
        self.sign(to.into(), U256::from(wei), &[])
    }

    /// Calls [`REGISTER`].
    pub fn register(&mut self, slot: u64, value: u64) -> Bytes {
        let words = [slot, value].map(|number| U256::from(number).to_be_bytes::<32>());
        self.sign(REGISTER.into(), U256::ZERO, words.as_flattened())
    }

    pub fn sign(&mut self, to: TxKind, value: U256, input: &[u8]) -> Bytes {
        let transaction = TxEip1559 {
            chain_id: SPEC.chain_id,
            nonce: self.nonce,
            gas_limit: self.gas_limit,
            max_fee_per_gas: 100,
            max_priority_fee_per_gas: 1,
            to,
            value,
            access_list: self.access_list.clone(),
            input: input.to_vec().into(),
        };
        self.nonce += 1;
        let signature = self.sign_hash(transaction.signature_hash());
        TxEnvelope::from(transaction.into_signed(signature)).encoded_2718().into()
    }

    pub fn sign_hash(&self, hash: B256) -> Signature {
        let message = Message::from_digest(hash.0);
        let (id, compact) =
            RecoverableSignature::sign_ecdsa_recoverable(message, &self.key).serialize_compact();
        Signature::from_bytes_and_parity(&compact, id.to_u8() == 1)
    }
}

/// The key of one of [`REGISTER`]'s slots.
pub fn register_slot(slot: u64) -> Key {
    Key::Slot(REGISTER, B256::from(U256::from(slot)))
}

/// The entries of a contract with no storage.
pub fn contract(address: Address, code: &[u8]) -> [(Key, Value); 2] {
    let code_hash = keccak256(code);
    [
        (
            Key::Account(address),
            Value::Account(Account { nonce: 1, code_hash, ..Account::default() }),
        ),
        (Key::Code(code_hash), Value::code(code.to_vec().into())),
    ]
}

/// The wallets and [`REGISTER`].
pub fn genesis_state() -> impl Iterator<Item = (Key, Value)> {
    let funded = Value::Account(Account { balance: U256::from(BALANCE), ..Account::default() });
    let wallets =
        (0..WALLETS).map(move |index| (Key::Account(Wallet::new(index).address), funded.clone()));
    wallets.chain(contract(REGISTER, &REGISTER_CODE))
}

/// A [`TestChain`]'s node folder, with nothing open in it. It is deleted when dropped.
pub struct StoppedChain(TempDir);

impl StoppedChain {
    /// With no data yet.
    pub fn empty() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn new(spec: ChainSpec, state: impl IntoIterator<Item = (Key, Value)>) -> Self {
        Self::salted(spec, Salt::random(), state)
    }

    pub fn salted(
        spec: ChainSpec,
        salt: Salt,
        state: impl IntoIterator<Item = (Key, Value)>,
    ) -> Self {
        let stopped = Self::empty();
        let genesis_dir = Folders::new(&stopped.data_dir()).genesis;
        std::fs::create_dir_all(&genesis_dir).unwrap();
        let importer = Importer::new(&genesis_dir, salt, 64 << 20).unwrap();
        let mut lattice = Lattice::default();
        let mut writer = importer.writer();
        for (key, value) in state {
            writer.put(&key, &value).unwrap();
            lattice.add(&key, &value);
        }
        drop(writer);
        importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
        let genesis = Genesis { spec, header: GenesisHeader::default(), lattice };
        let members = (0..5).map(|id| Member::new(id, format!("node{id}.invalid:1")));
        create(&stopped.data_dir(), &genesis, &Members(members.collect())).unwrap();
        stopped
    }

    pub fn node_dir(&self) -> &Path {
        self.0.path()
    }

    pub fn data_dir(&self) -> PathBuf {
        self.0.path().join("data")
    }

    /// Opens the ledger, and applies what the log holds beyond the store.
    pub fn start(self, options: Options) -> TestChain {
        let disk = Disk::new(DiskModel::None).unwrap();
        let (log, reader) = Log::open(&Folders::new(&self.data_dir()).log, disk.clone()).unwrap();
        let ledger = Ledger::open(&self.data_dir(), disk, reader.clone(), options).unwrap();
        while ledger.position().index < reader.end().index {
            for entry in reader.entries(ledger.position().index + 1, 1 << 20).unwrap() {
                ledger.apply(&entry, None).unwrap();
            }
        }
        while !ledger.state().has_sums() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        TestChain { tip: ledger.tip().unwrap(), ledger, log, folder: self }
    }
}

pub struct TestChain {
    pub ledger: Ledger,
    pub tip: Tip,
    pub log: LogWriter,
    folder: StoppedChain,
}

impl Default for TestChain {
    fn default() -> Self {
        Self::new([], Self::OPTIONS)
    }
}

impl TestChain {
    pub const OPTIONS: Options = Options {
        cache_bytes: 48 << 20,
        sums_bytes_max: 0,
        blocks_bytes: 16 << 20,
        hash_span: std::time::Duration::MAX,
    };

    pub const WITH_SUMS: Options = Options { sums_bytes_max: 1 << 16, ..Self::OPTIONS };

    /// A chain of [`SPEC`] whose genesis holds [`genesis_state`] and `state`.
    pub fn new(state: impl IntoIterator<Item = (Key, Value)>, options: Options) -> Self {
        StoppedChain::new(SPEC, genesis_state().chain(state)).start(options)
    }

    /// Executes signed transactions as the next block, and commits it.
    pub fn commit(&mut self, transactions: impl IntoIterator<Item = Bytes>) -> Arc<Block> {
        let (transactions, writes) = self.execute(transactions);
        self.commit_results(transactions, writes)
    }

    /// What the next block would hold.
    pub fn execute(&self, raw: impl IntoIterator<Item = Bytes>) -> (Vec<Unsealed>, Vec<Write>) {
        let mut machine = Machine::new(self.ledger.spec());
        let mut overlay = Overlay::new(self.ledger.at(self.tip.header.number).unwrap());
        let env = self.next_env();
        let transactions = raw.into_iter().map(|raw| {
            let decoded = Transaction::decode(raw.clone()).unwrap();
            let sender = decoded.recover_sender().unwrap();
            let Executed { outcome, writes } =
                machine.execute(&mut overlay, &env, &decoded, sender, Checks::All).unwrap();
            overlay.apply(writes);
            Unsealed { raw, hash: decoded.hash, sender, outcome }
        });
        (transactions.collect(), overlay.into_writes())
    }

    /// Commits a block with these results, right or not.
    pub fn commit_results(
        &mut self,
        transactions: Vec<Unsealed>,
        writes: Vec<Write>,
    ) -> Arc<Block> {
        let entry = self.seal(transactions, writes);
        self.commit_entries(&[entry]);
        self.ledger.head()
    }

    /// Seals the next block, and returns its entry without committing it.
    pub fn seal(&mut self, transactions: Vec<Unsealed>, writes: Vec<Write>) -> Entry {
        let env = self.next_env();
        let (_, bytes) = self.tip.seal(Body::new(env, 1000 * env.timestamp, transactions, writes));
        let applied = self.ledger.position();
        let id = LogId { term: 1, index: applied.index + env.number - applied.block };
        Entry { id, payload: Payload::Block { number: env.number, bytes } }
    }

    /// Appends entries to the log, with one fsync, and applies them.
    pub fn commit_entries(&mut self, entries: &[Entry]) {
        self.append(entries);
        for entry in entries {
            self.ledger.apply(entry, None).unwrap();
        }
    }

    /// Appends entries to the log, as a node does before it knows them to be committed.
    pub fn append(&mut self, entries: &[Entry]) {
        self.log.append(entries).unwrap();
    }

    /// Moves the log's sealed segments to an archive, which calls `wait` for each block that it gives.
    pub fn archive(&self, wait: impl Fn() + Send + Sync + 'static) {
        let (log, numbers) = (&self.ledger.0.log, 1..=self.ledger.head_number());
        let blocks = Vec::from_iter(numbers.map(|it| log.block(it).unwrap()));
        log.trim(*log.starts().last().unwrap()).unwrap();
        self.ledger.read_archive_with(move |number| {
            crate::Leave::check()?;
            wait();
            Ok(blocks[number as usize - 1].clone())
        });
    }

    pub fn reader(&self) -> LogReader {
        self.ledger.0.log.clone()
    }

    /// Closes everything without flushing the store.
    pub fn stop(self) -> StoppedChain {
        self.folder
    }

    pub fn data_dir(&self) -> PathBuf {
        self.folder.data_dir()
    }

    fn next_env(&self) -> BlockEnv {
        BlockEnv {
            number: self.tip.header.number + 1,
            timestamp: self.tip.header.timestamp + 1,
            rules: None,
        }
    }
}
