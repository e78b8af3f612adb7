//! alloy's provider, with its recommended fillers, behind the load balancer.

use alloy_primitives::{Address, Bytes, U256};
use alloy_provider::network::TransactionBuilder;
use alloy_provider::{Provider, ProviderBuilder};
use alloy_rpc_types_eth::{Filter, Log, TransactionRequest};
use alloy_signer_local::PrivateKeySigner;
use alloy_sol_types::{SolCall, SolEvent, SolValue, sol};
use anyhow::{Context, Result};
use serde_json::Value;

sol! {
    function transfer(address to, uint256 value) returns (bool);
    function balanceOf(address owner) returns (uint256);
    event Transfer(address indexed from, address indexed to, uint256 value);
    error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed);
}

#[tokio::test]
#[ignore = "needs the cluster that scripts/test-clients starts"]
async fn deploys_a_token_pays_and_reads_its_events_and_history() -> Result<()> {
    let setting: Value = serde_json::from_str(&std::env::var("FOREWARN_CLIENTS")?)?;
    let text = |path| setting.pointer(path).and_then(Value::as_str).context(path);
    let signer: PrivateKeySigner = text("/key")?.parse()?;
    let provider = ProviderBuilder::new().wallet(signer).connect_http(text("/balancer")?.parse()?);

    let code = [text("/token/bytecode")?.parse::<Bytes>()?.into(), 1000u64.abi_encode()].concat();
    let deployment =
        provider.send_transaction(TransactionRequest::default().with_deploy_code(code));
    let token = deployment.await?.get_receipt().await?.contract_address.context("no contract")?;
    let to_token = |input: Vec<u8>| TransactionRequest::default().to(token).with_input(input);
    let payee = Address::repeat_byte(0xa1);
    let pay =
        |value: u64| to_token(transferCall { to: payee, value: U256::from(value) }.abi_encode());
    let filter =
        Filter::new().address(token).event(Transfer::SIGNATURE).topic2(payee).from_block(0);
    let changes = provider.new_filter(&filter).await?;

    let receipts = [
        provider.send_transaction(pay(1)).await?.get_receipt().await?,
        provider.send_transaction_sync(pay(2)).await?,
    ];
    for (receipt, expected) in receipts.iter().zip([1, 3]) {
        let number = receipt.block_number.context("no block")?;
        let balance = provider.call(to_token(balanceOfCall { owner: payee }.abi_encode()));
        assert_eq!(u64::abi_decode(&balance.block(number.into()).await?)?, expected);
        let block = provider.get_block(number.into()).full().await?.context("no block")?;
        assert_eq!(Some(block.header.hash_slow()), receipt.block_hash);
    }
    let logs: Vec<Log> = receipts.iter().flat_map(|receipt| receipt.logs()).cloned().collect();
    assert_eq!(logs[1].log_decode::<Transfer>()?.data().value, U256::from(2));
    assert_eq!(provider.get_logs(&filter).await?, logs);
    assert_eq!(provider.get_filter_changes::<Log>(changes).await?, logs);

    let error = provider.call(pay(1000)).await.unwrap_err();
    let revert =
        error.as_error_resp().and_then(|e| e.as_decoded_error::<ERC20InsufficientBalance>());
    assert_eq!(revert.context("not the token's error")?.balance, U256::from(997));
    Ok(())
}
