//! The model kept in a folder between runs, so that each run on a long-lived chain is checked whole.
//!
//! `chain.json` names the state and the last block checked. The other files are 64-bit
//! little-endian words. `wallets` has four for each wallet: its nonce, its balance in two, and 1 if it
//! is retired. Each workload's file has, for each table, a count, and then that many rows, each as
//! its number and four fields.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Account, Model};
use crate::client::Client;
use crate::world::{Part, World, name_of};

const CHAIN: &str = "chain.json";
const WALLETS: &str = "wallets";

#[derive(Serialize, Deserialize)]
struct Chain {
    /// The wallets, the slots and the seed.
    state: (u32, u64, u64),
    block: u64,
    hash: B256,
    /// The files that belong to this chain.
    workloads: Vec<String>,
}

pub struct Saved {
    dir: PathBuf,
    workloads: Vec<String>,
    /// By wallet, with whether it is retired.
    wallets: Vec<(Account, bool)>,
}

impl Saved {
    /// For a chain that nobody has sent to. It replaces whatever `dir` holds.
    pub fn empty(dir: &Path, world: &World) -> Self {
        let wallets = vec![(Account::INITIAL, false); world.wallets.count() as usize];
        Self { dir: dir.into(), workloads: Vec::new(), wallets }
    }

    /// `None` if `dir` holds no model, or another chain's.
    pub fn open(dir: &Path, world: &World, client: &mut Client) -> Result<Option<Self>> {
        let chain: Chain = match fs::read(dir.join(CHAIN)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => serde_json::from_slice(&bytes?).context("the saved model is damaged")?,
        };
        let head = client.head()?;
        if chain.state != state_of(world)
            || chain.block > head
            || chain.hash != client.header(chain.block)?.hash
        {
            return Ok(None);
        }
        if let Some(block) = client.first_used(chain.block + 1..=head)? {
            bail!(
                "block {block} has transactions that the model in {} has not seen: start a new \
                 chain, or leave out --model to check nonces only",
                dir.display()
            );
        }
        let mut file = BufReader::new(File::open(dir.join(WALLETS))?);
        let wallets = (0..world.wallets.count()).map(|_| {
            let [nonce, low, high, retired] = read_words(&mut file)?;
            Ok((Account { nonce, balance: u128::from(high) << 64 | u128::from(low) }, retired == 1))
        });
        let wallets = wallets.collect::<io::Result<_>>().context("the saved model is damaged")?;
        Ok(Some(Self { dir: dir.into(), workloads: chain.workloads, wallets }))
    }

    /// Each wallet's next nonce, or `None` if it must not send again.
    pub fn nonces(&self) -> Vec<Option<u32>> {
        let nonce =
            |&(account, retired): &(Account, bool)| (!retired).then_some(account.nonce as u32);
        self.wallets.iter().map(nonce).collect()
    }

    pub fn restore<'a>(&self, world: &'a World) -> Result<Model<'a>> {
        let mut model = Model::new(world);
        model.accounts = self.wallets.iter().map(|(account, _)| *account).collect();
        let parts = world.parts.par_iter().zip(&mut model.written);
        let restored = parts.try_for_each(|(part, tables)| {
            if self.workloads.contains(&name_of(&part.kind)) {
                let mut file = BufReader::new(File::open(self.path_of(part))?);
                for rows in tables {
                    let [count] = read_words(&mut file)?;
                    for _ in 0..count {
                        let [row, fields @ ..] = read_words::<5>(&mut file)?;
                        rows.insert(row, fields);
                    }
                }
            }
            io::Result::Ok(())
        });
        restored.context("the saved model is damaged").map(|()| model)
    }

    /// Keeps the model as it is at that block.
    pub fn save(&self, model: &Model, retired: &[u32], block: u64, hash: B256) -> Result<()> {
        // Half a model must never be taken for a whole one.
        let _ = fs::remove_file(self.dir.join(CHAIN));
        let write = || {
            fs::create_dir_all(&self.dir)?;
            let mut is_retired = vec![false; model.accounts.len()];
            retired.iter().for_each(|&wallet| is_retired[wallet as usize] = true);
            let mut file = BufWriter::new(File::create(self.dir.join(WALLETS))?);
            for (&Account { nonce, balance }, retired) in model.accounts.iter().zip(is_retired) {
                let words = [nonce, balance as u64, (balance >> 64) as u64, retired.into()];
                write_words(&mut file, words)?;
            }
            file.flush()?;
            model.world.parts.par_iter().zip(&model.written).try_for_each(|(part, tables)| {
                let mut file = BufWriter::new(File::create(self.path_of(part))?);
                for rows in tables {
                    write_words(&mut file, [rows.len() as u64])?;
                    for (&row, &[a, b, c, d]) in rows {
                        write_words(&mut file, [row, a, b, c, d])?;
                    }
                }
                file.flush()
            })?;
            let mut workloads = self.workloads.clone();
            workloads.extend(model.world.parts.iter().map(|part| name_of(&part.kind)));
            workloads.sort();
            workloads.dedup();
            let chain = Chain { state: state_of(model.world), block, hash, workloads };
            fs::write(self.dir.join(CHAIN), serde_json::to_vec(&chain)?)
        };
        write().with_context(|| format!("cannot save the model in {}", self.dir.display()))
    }

    fn path_of(&self, part: &Part) -> PathBuf {
        self.dir.join(name_of(&part.kind))
    }
}

fn state_of(world: &World) -> (u32, u64, u64) {
    (world.recipe.wallets, world.recipe.slots, world.recipe.seed)
}

fn read_words<const N: usize>(file: &mut impl Read) -> io::Result<[u64; N]> {
    let mut words = [[0; 8]; N];
    file.read_exact(words.as_flattened_mut())?;
    Ok(words.map(u64::from_le_bytes))
}

fn write_words<const N: usize>(file: &mut impl Write, words: [u64; N]) -> io::Result<()> {
    file.write_all(words.map(u64::to_le_bytes).as_flattened())
}
