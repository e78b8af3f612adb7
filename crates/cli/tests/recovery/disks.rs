//! What can be done to a node's disk.

use forewarn_log::{LogReader, LogWriter};
use rustix::process::{Resource, Rlimit, prlimit};

use super::*;

pub const SEGMENT: &str = "log/0000000000000001-0000000000000001.log";
pub const HEADER_BYTES: usize = 16;

pub fn copy(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-a").args([from, to]));
}

/// Of the record that starts at `offset`.
pub fn header_checksum(header: &[u8], offset: usize) -> [u8; 4] {
    crc32fast::hash(&[&header[..12], &(offset as u64).to_le_bytes()].concat()).to_le_bytes()
}

impl Cluster {
    pub fn data(&self, id: u8) -> PathBuf {
        self.nodes.node_dir(id).join("data")
    }

    pub fn saved(&self, id: u8) -> PathBuf {
        self.nodes.scratch().join(format!("saved{id}"))
    }

    /// For a node that is stopped.
    pub fn save_data(&self, id: u8) {
        copy(&self.data(id), &self.saved(id));
    }

    pub fn save(&mut self, id: u8) {
        self.kill([id]);
        self.save_data(id);
        self.run([id]);
        self.nodes.wait_until_serving(id);
    }

    pub fn note(&self, id: u8) -> PathBuf {
        NodeFolder::new(self.nodes.node_dir(id)).remembered_file()
    }

    /// As if the whole folder went back, so that nothing shows it.
    pub fn roll_back(&self, id: u8) {
        self.roll_back_data(id);
        fs::write(self.note(id), "").unwrap();
    }

    pub fn roll_back_data(&self, id: u8) {
        fs::remove_dir_all(self.data(id)).unwrap();
        fs::rename(self.saved(id), self.data(id)).unwrap();
    }

    /// Flips a bit in a stopped node's copy of the block that gave the `nth` receipt.
    pub fn damage(&self, ids: impl IntoIterator<Item = u8>, nth: impl Fn(u8) -> usize) {
        self.damage_at(5, ids, nth);
    }

    /// The same, `offset` bytes from the block's start.
    pub fn damage_at(
        &self,
        offset: isize,
        ids: impl IntoIterator<Item = u8>,
        nth: impl Fn(u8) -> usize,
    ) {
        for id in ids {
            let dir = self.data(id).join("log");
            let number = self.receipts[nth(id)]["blockNumber"].as_str().unwrap();
            let log = Log::read_only(&dir, Disk::cached().unwrap()).unwrap();
            let block = log.block(u64::from_str_radix(&number[2..], 16).unwrap()).unwrap();
            let path = dir.join("0000000000000001-0000000000000001.log");
            let mut bytes = fs::read(&path).unwrap();
            let at = bytes.windows(block.len()).position(|it| it == block).unwrap();
            bytes[at.strict_add_signed(offset)] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }

    pub fn log(&self, id: u8) -> LogReader {
        Log::read_only(&self.data(id).join("log"), Disk::cached().unwrap()).unwrap()
    }

    pub fn writer(&self, id: u8) -> LogWriter {
        Log::open(&self.data(id).join("log"), Disk::cached().unwrap()).unwrap().0
    }

    pub fn said(&self, id: u8) -> String {
        fs::read_to_string(self.nodes.node_dir(id).join("node.log")).unwrap()
    }

    /// Waits until node `id` either serves, or has an alarm with these words.
    pub fn starts_without(&self, id: u8, words: &str) -> bool {
        eventually("it starts, or says why not", || self.has_started_without(id, words))
    }

    /// `None` until one of those.
    pub fn has_started_without(&self, id: u8, words: &str) -> Option<bool> {
        let status = self.nodes.client(id).try_call("forewarn_status", json!([])).ok()?;
        let waits = status["alarm"].as_str().is_some_and(|alarm| alarm.contains(words));
        (waits || status["role"] != "recovering").then_some(!waits)
    }

    /// The index of the entry that gave the `nth` receipt.
    pub fn index_of(&self, id: u8, nth: usize) -> u64 {
        let number = self.receipts[nth]["blockNumber"].as_str().unwrap();
        self.log(id).index_of_block(u64::from_str_radix(&number[2..], 16).unwrap()).unwrap()
    }

    /// As if a stopped node had never had the entries after `index`.
    pub fn cut_back(&self, id: u8, index: u64) {
        fs::remove_file(self.data(id).join("log/committed")).unwrap();
        fs::write(self.note(id), "").unwrap();
        self.writer(id).truncate_after(index).unwrap();
    }

    /// Hands `harm` the record of each of these entries, in a stopped node's log.
    pub fn harm(&self, id: u8, indexes: &[u64], harm: impl Fn(&mut [u8])) {
        let path = self.data(id).join(SEGMENT);
        let (mut bytes, mut start) = (fs::read(&path).unwrap(), 8);
        for index in 1..=*indexes.iter().max().unwrap() {
            let body = u32::from_le_bytes(*bytes[start..].first_chunk().unwrap());
            let end = start + HEADER_BYTES + body as usize;
            if indexes.contains(&index) {
                harm(&mut bytes[start..end]);
            }
            start = end;
        }
        fs::write(path, bytes).unwrap();
    }

    /// Makes the records of a stopped node's segment at `path` say nothing of the entries before them.
    pub fn as_of_earlier_release(path: &Path) {
        let (mut bytes, mut start) = (fs::read(path).unwrap(), 8);
        while let Some(header) = bytes.get_mut(start..start + HEADER_BYTES)
            && header[12..] == header_checksum(header, start)
        {
            header[6..8].fill(0);
            let checksum = header_checksum(header, start);
            header[12..].copy_from_slice(&checksum);
            start += HEADER_BYTES + u32::from_le_bytes(*header.first_chunk().unwrap()) as usize;
        }
        fs::write(path, bytes).unwrap();
    }

    /// No file of a running node can be written past its first byte, as on a full disk.
    pub fn set_full(&self, id: u8, is_full: bool) {
        let limit = Rlimit { current: is_full.then_some(1), maximum: None };
        prlimit(Some(self.nodes.pid(id)), Resource::Fsize, limit).unwrap();
    }

    /// Starts a node whose disk is full from the first.
    pub fn run_full(&mut self, id: u8) {
        // Each has its own, since another node's shell may have yet to open that.
        let path = |name| self.nodes.scratch().join(format!("{name}-{id}"));
        let [draft, script] = ["draft", "full"].map(path);
        let executable = harness::executable();
        let text = format!("#!/bin/sh\ntrap '' XFSZ\nulimit -S -f 0\nexec {executable:?} \"$@\"\n");
        fs::write(&draft, text).unwrap();
        // A file that this process has had open for writing may be too busy to run.
        succeeds(Command::new("install").args([&draft, &script]));
        self.nodes.start_node_as(id, &script, &[]);
    }

    /// Makes a stopped node's store hold all that its log has marked as committed.
    pub fn flush_store(&self, id: u8) {
        let (disk, log) = (Disk::cached().unwrap(), self.log(id));
        let ledger =
            forewarn_ledger::Ledger::open(&self.data(id), disk, log.clone(), Default::default());
        let ledger = ledger.unwrap();
        for index in ledger.position().index + 1..=log.commit_mark().unwrap().index {
            ledger.apply(&log.entries(index, 1).unwrap()[0], None).unwrap();
        }
        ledger.store().flush().unwrap();
    }
}
