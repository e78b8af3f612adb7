//! Runs a call that its client may make. `table` says who may make which.

mod blocks;
mod claims;
mod copies;
mod cursors;
mod execute;
mod fate;
mod feed;
mod fees;
mod fill;
mod filters;
pub(crate) mod handover;
pub(crate) mod holders;
mod keeper;
mod logs;
mod marks;
mod matcher;
mod node;
mod seams;
mod simulate;
mod state;
mod statements;
mod submit;
mod subscribe;
pub(crate) mod table;
mod unapplied;

use alloy_eips::BlockId;
use alloy_primitives::{Bytes, keccak256};

pub(crate) use self::claims::Claims;
#[cfg(feature = "fuzzing")]
pub use self::claims::live_claims;
pub(crate) use self::copies::Filters;
pub(crate) use self::cursors::not_found as filter_not_found;
pub(crate) use self::feed::{Feeds, Notice};
pub(crate) use self::fill::{is_the_nodes_failure, not_filled};
pub(crate) use self::filters::{filter_read_by, recall};
pub(crate) use self::marks::Marks;
pub(crate) use self::state::read as read_state;
pub(crate) use self::submit::{SubmitMetrics, unknown_outcome};
pub(crate) use self::subscribe::{Subscriber, Subscriptions};
pub(crate) use self::unapplied::Unapplied;
use crate::args::{LogsQuery, TransfersQuery};
use crate::budget::Claim;
use crate::clients::usage;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::protocol::Params;
use crate::request::Request;

pub(crate) const FILL: &str = "eth_fillTransaction";
const CLIENT_VERSION: &str = concat!("forewarn/v", env!("CARGO_PKG_VERSION"));

pub(crate) async fn dispatch(
    request: &Request<'_>,
    method: &str,
    params: &Params<'_>,
) -> Result<Json> {
    // The rest are boxed, or every payment would carry a future the size of the largest method's.
    match method {
        // Not held to a read's limits: their errors must not stand in for a payment's outcome.
        "eth_sendRawTransactionSync" => submit::send_and_wait(request, params).await,
        "eth_sendRawTransaction" => submit::send(request, params).await,
        // Libraries send these with a payment or after it, and call the payment failed if one fails.
        // So they have the room that a payment has.
        "eth_getTransactionReceipt" => {
            beside_payments(request, || blocks::receipt(request, params)).await
        }
        "eth_blockNumber" => {
            params.at_most(0)?;
            beside_payments(request, || request.block_number()).await.map(Json::of_quantity)
        }
        "eth_chainId" => {
            params.at_most(0)?;
            Ok(Json::of_quantity(request.ledger()?.spec().chain_id))
        }
        filters::ORDER => Box::pin(filters::obey(request.api, params)).await,
        claims::NOTE => claims::note(request.api, params),
        handover::ARBITRATE => Box::pin(handover::arbitrate(request, params)).await,
        keeper::ASK => keeper::answer(request.api, params),
        holders::GREET => Ok(holders::greet(request.api)),
        holders::stock::ASK => holders::stock::answer(request.api, params),
        usage::NOTE => usage::note(request.api, params),
        FILL => admitted(request, method, params).await.inspect_err(|error| {
            if is_the_nodes_failure(error) {
                request.hand_back();
            }
        }),
        _ => admitted(request, method, params).await,
    }
}

/// A read that may have the room of a payment's receipt.
async fn beside_payments<T, F: Future<Output = Result<T>>>(
    request: &Request<'_>,
    read: impl FnOnce() -> F,
) -> Result<T> {
    let mut room = request.client.budget.hold();
    if !room.grow(size_of::<F>(), Claim::Receipt) {
        return Err(Error::out_of_memory());
    }
    Box::pin(read()).await
}

/// A read, within the limits on memory.
async fn admitted(request: &Request<'_>, method: &str, params: &Params<'_>) -> Result<Json> {
    let read = Box::pin(read(request, method, params));
    let _room = request.reserve(size_of_val(&*read) + params.memory_bytes())?;
    let result = read.await?;
    // These admit their own results, before they move a cursor.
    let is_admitted =
        matches!(method, "eth_getFilterChanges" | "eth_getFilterLogs" | "eth_getLogs");
    if is_admitted { Ok(result) } else { request.admit(result) }
}

async fn read(request: &Request<'_>, method: &str, params: &Params<'_>) -> Result<Json> {
    if method.starts_with("eth_") {
        request.ledger()?;
    }
    let spec = || request.ledger().map(|ledger| ledger.spec_now());
    let constant = |json: Json| params.at_most(0).map(|_| json);
    let id = || match method.contains("Hash") {
        true => params.required(0).map(BlockId::hash),
        false => params.required(0).map(BlockId::Number),
    };
    match method {
        "forewarn_status" => constant(node::status(request)),
        "forewarn_report" => node::report(request, params).await,
        "forewarn_transactionStatus" => Box::pin(fate::status(request, params)).await,
        "web3_clientVersion" => constant(Json::of(CLIENT_VERSION)),
        "web3_sha3" => Ok(Json::of(keccak256(params.at_most(1)?.required::<Bytes>(0)?))),
        "net_version" => constant(Json::of(spec()?.chain_id.to_string())),
        "net_listening" => constant(Json::of(true)),
        // Ethereum's peer-to-peer network is not spoken here.
        "net_peerCount" => constant(Json::of_quantity(0u8)),

        "eth_coinbase" => constant(Json::of(spec()?.coinbase)),
        "eth_accounts" => constant(Json::of([(); 0].as_slice())),
        // A node that is catching up answers with an error.
        "eth_syncing" => constant(Json::of(false)),

        // The base fee is fixed and order is not for sale, so a tip buys nothing.
        "eth_gasPrice" | "eth_baseFee" => constant(Json::of_quantity(spec()?.base_fee)),
        "eth_maxPriorityFeePerGas" => constant(Json::of_quantity(0u8)),
        "eth_blobBaseFee" => constant(Json::of_quantity(fees::BLOB_BASE_FEE)),
        "eth_feeHistory" => fees::history(request, params).await,

        "eth_getBalance" => state::balance(request, params).await,
        "eth_getTransactionCount" => state::nonce(request, params).await,
        "eth_getCode" => state::code(request, params).await,
        "eth_getStorageAt" => state::slot(request, params).await,
        "eth_getStorageValues" => state::slots(request, params).await,

        "eth_getBlockByNumber" | "eth_getBlockByHash" => {
            blocks::block(request, id()?, params).await
        }
        "forewarn_getBlockByTime" => Box::pin(blocks::at_time(request, params)).await,
        "eth_getBlockReceipts" => blocks::receipts(request, params).await,
        "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => {
            blocks::count(request, id()?, params, |block| block.transactions.len()).await
        }
        "eth_getUncleCountByBlockNumber" | "eth_getUncleCountByBlockHash" => {
            blocks::count(request, id()?, params, |_| 0).await
        }
        "eth_getUncleByBlockNumberAndIndex" | "eth_getUncleByBlockHashAndIndex" => {
            id().and(params.at_most(2)?.required::<u64>(1)).map(|_| Json::null())
        }
        "eth_getTransactionByHash" => blocks::transaction(request, params).await,
        "eth_getTransactionBySenderAndNonce" => blocks::by_nonce(request, params).await,
        "eth_getRawTransactionByHash" => blocks::raw_transaction(request, params).await,
        "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => {
            blocks::transaction_at(request, id()?, params).await
        }

        "eth_call" => execute::call(request, params).await,
        "eth_estimateGas" => execute::estimate_gas(request, params).await,
        FILL => Box::pin(fill::fill(request, params)).await,
        "eth_createAccessList" => execute::access_list(request, params).await,
        "eth_simulateV1" => simulate::simulate(request, params).await,
        "debug_traceCall" => execute::trace_call(request, params).await,
        "debug_traceTransaction" => execute::trace_transaction(request, params).await,
        "debug_traceBlockByNumber" | "debug_traceBlockByHash" => {
            execute::trace_block(request, id()?, params).await
        }

        "eth_getLogs" => logs::get(request, params.at_most(1)?.required(0)?).await,
        "forewarn_getLogs" => {
            let LogsQuery(query) = params.at_most(1)?.required(0)?;
            Box::pin(statements::page(request, query)).await
        }
        "forewarn_getTransfers" => {
            let TransfersQuery(query) = params.at_most(1)?.required(0)?;
            Box::pin(statements::page(request, query)).await
        }
        "eth_newFilter" => filters::new_logs(request, params).await,
        "eth_newBlockFilter" => filters::new_blocks(request, params).await,
        "eth_newPendingTransactionFilter" => filters::new_transactions(request, params).await,
        "eth_getFilterChanges" => Box::pin(filters::changes(request, params)).await,
        "eth_getFilterLogs" => filters::all_logs(request, params).await,
        "eth_uninstallFilter" => filters::uninstall(request, params).await,
        "eth_subscribe" => subscribe::subscribe(request, params).await,
        "eth_unsubscribe" => subscribe::unsubscribe(request, params),

        "eth_sendTransaction" | "eth_sign" | "eth_signTransaction" => Err(Error::failed(
            "unknown account: a node holds no keys; sign locally and use eth_sendRawTransaction",
        )),
        _ => Err(Error::no_such_method(method)),
    }
}
