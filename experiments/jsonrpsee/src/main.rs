//! The API server that lost: jsonrpsee, answering `eth_getTransactionReceipt` with one receipt.
//! See journal/rpc-server.md.
//!
//! `jsonrpsee-receipts PORT typed|text < receipt.json`. `typed` serialises alloy's receipt, as a
//! node built on jsonrpsee would. `text` copies finished JSON, which leaves the framework's own
//! cost. Neither looks anything up or computes a bloom, as the real server must.

use std::io::{read_to_string, stdin};

use alloy_primitives::B256;
use alloy_rpc_types_eth::TransactionReceipt;
use anyhow::{Result, bail};
use jsonrpsee::RpcModule;
use jsonrpsee::core::RpcResult;
use jsonrpsee::server::{Server, ServerConfig};
use serde_json::value::RawValue;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const METHOD: &str = "eth_getTransactionReceipt";

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [port, mode] = &arguments[..] else { bail!("give a port, and typed or text") };
    let text = RawValue::from_string(read_to_string(stdin())?)?;
    let typed: TransactionReceipt = serde_json::from_str(text.get())?;
    let mut module = RpcModule::new(());
    if mode == "typed" {
        module.register_method(METHOD, move |params, _, _| -> RpcResult<_> {
            params.one::<B256>().map(|_| typed.clone())
        })?;
    } else {
        module.register_method(METHOD, move |params, _, _| -> RpcResult<_> {
            params.one::<B256>().map(|_| text.clone())
        })?;
    }
    let config = ServerConfig::builder().max_connections(16_384).build();
    let server = Server::builder().set_config(config).build(format!("127.0.0.1:{port}")).await?;
    server.start(module).stopped().await;
    Ok(())
}
