//! A world's state as the files that a ledger loads: a geth `genesis.json`, and JSON Lines.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use alloy_primitives::{Address, U256, hex};
use anyhow::{Context, Result};
use foldhash::HashMap;
use rayon::prelude::*;
use serde_json::json;

use crate::wallets::{BASE_FEE, CHAIN_ID};
use crate::workload::Table;
use crate::world::{WALLET_BALANCE, World};

/// Never the limit on a block.
const BLOCK_GAS_LIMIT: u64 = 10_000_000_000;
/// About 100 KB a line.
const ROWS_PER_LINE: u64 = 1_024;

/// Writes `genesis.json` and `state.jsonl` into `dir`. With `inline`, the state goes in the
/// genesis's `alloc` instead, for a ledger that reads only that.
pub fn write_files(world: &World, dir: &Path, inline: bool) -> Result<()> {
    let create = |name| {
        let path = dir.join(name);
        let file = fs::create_dir_all(dir).and_then(|()| File::create(&path));
        file.with_context(|| format!("cannot create {}", path.display()))
    };
    write_genesis(inline.then_some(world), create("genesis.json")?)?;
    if !inline {
        write_state(world, create("state.jsonl")?)?;
    }
    Ok(())
}

/// Writes a `genesis.json` with every fork up to Osaka active, and `alloc` holding the given state.
pub fn write_genesis(alloc: Option<&World>, out: impl Write) -> io::Result<()> {
    let mut config = json!({"chainId": CHAIN_ID, "terminalTotalDifficulty": 0});
    let by_block = "homestead eip150 eip155 eip158 byzantium constantinople petersburg istanbul \
                    berlin london";
    by_block.split(' ').for_each(|fork| config[format!("{fork}Block")] = 0.into());
    for fork in ["shanghai", "cancun", "prague", "osaka"] {
        config[format!("{fork}Time")] = 0.into();
    }
    let mut out = BufWriter::new(out);
    write!(
        out,
        r#"{{"config":{config},"difficulty":"0x0","gasLimit":"{BLOCK_GAS_LIMIT:#x}","baseFeePerGas":"{BASE_FEE:#x}","alloc":{{"#
    )?;
    if let Some(world) = alloc {
        write_alloc(world, &mut out)?;
    }
    writeln!(out, "}}}}")?;
    out.flush()
}

fn write_alloc(world: &World, out: &mut impl Write) -> io::Result<()> {
    let mut holdings: HashMap<_, Vec<_>> = HashMap::default();
    for table in world.tables() {
        for (contract, rows) in table.by_contract(0..table.rows) {
            holdings.entry(contract).or_default().push((table, rows));
        }
    }
    each_contract(world, |contract, code, balance| {
        let mut storage = Vec::new();
        for (table, rows) in holdings.remove(&contract).unwrap_or_default() {
            put_rows(&mut storage, table, rows, true);
        }
        storage.pop();
        write!(
            out,
            r#""{contract:#x}":{{"balance":"{balance:#x}","code":"0x{code}","storage":{{"#
        )?;
        out.write_all(&storage)?;
        writeln!(out, "}}}},")
    })?;
    for wallet in 0..world.wallets.count() {
        let (comma, address) = (if wallet == 0 { "" } else { "," }, world.wallets.address(wallet));
        writeln!(out, r#"{comma}"{address:#x}":{{"balance":"{WALLET_BALANCE:#x}"}}"#)?;
    }
    Ok(())
}

/// Visits each contract's address, code and balance.
fn each_contract(
    world: &World,
    mut visit: impl FnMut(Address, &str, u128) -> io::Result<()>,
) -> io::Result<()> {
    world.contracts().try_for_each(|(contract, code)| visit(contract, code, 0))?;
    let mut made = world.parts.iter().flat_map(|part| part.workload.made_contracts());
    made.try_for_each(|(contract, code)| visit(contract, &code, 0))?;
    world.published().try_for_each(|it| it.each(|contract, code| visit(contract, code, it.balance)))
}

/// Streams the state as JSON Lines, made on all cores and in no fixed order.
pub fn write_state(world: &World, mut out: impl Write + Send) -> io::Result<()> {
    let mut buffered = BufWriter::new(&mut out);
    each_contract(world, |contract, code, balance| {
        let balance =
            if balance > 0 { format!(r#","balance":"{balance:#x}""#) } else { String::new() };
        writeln!(buffered, r#"{{"address":"{contract:#x}","code":"0x{code}"{balance}}}"#)
    })?;
    buffered.into_inner()?;
    let out = Mutex::new(out);
    in_parallel(&out, world.wallets.count().into(), |text, mut wallets| {
        wallets.try_for_each(|wallet| {
            let address = world.wallets.address(wallet as u32);
            writeln!(text, r#"{{"address":"{address:#x}","balance":"{WALLET_BALANCE:#x}"}}"#)
        })
    })?;
    world.tables().try_for_each(|table| {
        in_parallel(&out, table.rows, |text, rows| {
            table.by_contract(rows).try_for_each(|(contract, rows)| {
                write!(text, r#"{{"address":"{contract:#x}","storage":{{"#)?;
                put_rows(text, table, rows, false);
                text.pop_if(|last| *last == b',');
                writeln!(text, "}}}}")
            })
        })
    })
}

/// Has `put` make whole lines for each stretch of `rows`, and writes them.
fn in_parallel(
    out: &Mutex<impl Write + Send>,
    rows: u64,
    put: impl Fn(&mut Vec<u8>, Range<u64>) -> io::Result<()> + Sync,
) -> io::Result<()> {
    (0..rows.div_ceil(ROWS_PER_LINE)).into_par_iter().try_for_each_init(Vec::new, |text, line| {
        text.clear();
        put(text, line * ROWS_PER_LINE..rows.min((line + 1) * ROWS_PER_LINE))?;
        out.lock().expect("writers do not panic").write_all(text)
    })
}

/// Appends `"slot":"value",` for each row that is not zero. Values are whole words if `padded`.
fn put_rows(text: &mut Vec<u8>, table: &Table, rows: Range<u64>, padded: bool) {
    let mut digits = hex::Buffer::<32, false>::new();
    for row in rows {
        let value = U256::from_limbs((table.initial)(row));
        if value.is_zero() {
            continue;
        }
        text.extend_from_slice(b"\"0x");
        text.extend_from_slice(digits.format(&(table.slot)(row).0).as_bytes());
        text.extend_from_slice(b"\":\"0x");
        let skipped = if padded { 0 } else { 64 - 2 * value.byte_len() };
        text.extend_from_slice(&digits.format(&value.to_be_bytes()).as_bytes()[skipped..]);
        text.extend_from_slice(b"\",");
    }
}
