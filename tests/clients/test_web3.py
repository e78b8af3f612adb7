"""web3.py behind the load balancer."""

import asyncio
import json
import os
import unittest
from typing import Any, cast

from eth_account import Account
from web3 import AsyncWeb3, Web3, WebSocketProvider
from web3.exceptions import ContractCustomError
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.types import Wei

SETTING = json.loads(os.environ["FOREWARN_CLIENTS"])


class Web3Test(unittest.TestCase):
    def setUp(self) -> None:
        account = Account.from_key(SETTING["key"])
        self.w3 = Web3(Web3.HTTPProvider(SETTING["balancer"]))
        self.w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)
        self.w3.eth.default_account = account.address
        self.payee = Account.create().address

    def test_deploys_a_token_pays_and_reads_its_events_and_history(self) -> None:
        wait = self.w3.eth.wait_for_transaction_receipt
        factory = self.w3.eth.contract(**SETTING["token"])
        token = factory(wait(factory.constructor(1000).transact())["contractAddress"])
        to_payee = {"to": self.payee}
        changes = token.events.Transfer.create_filter(from_block="latest", argument_filters=to_payee)
        blocks = []
        for amount in (1, 2, 3):
            receipt = wait(token.functions.transfer(self.payee, amount).transact())
            blocks.append(receipt["blockNumber"])
            self.assertEqual([event.args.value for event in changes.get_new_entries()], [amount])

        balance = token.functions.balanceOf(self.payee)
        self.assertEqual([balance.call(block_identifier=block) for block in blocks], [1, 3, 6])
        events = token.events.Transfer.get_logs(from_block=0, argument_filters=to_payee)
        self.assertEqual([event.blockNumber for event in events], blocks)
        with self.assertRaises(ContractCustomError):
            token.functions.transfer(self.payee, 1000).transact()

    def test_a_filter_from_a_past_block_gives_each_event_once(self) -> None:
        wait = self.w3.eth.wait_for_transaction_receipt
        factory = self.w3.eth.contract(**SETTING["token"])

        def pay(token: Any, amount: int) -> int:
            return wait(token.functions.transfer(self.payee, amount).transact())["blockNumber"]

        for first in ("get_new_entries", "get_all_entries"):
            token = factory(wait(factory.constructor(1000).transact())["contractAddress"])
            blocks = [pay(token, amount) for amount in (1, 2, 3)]
            changes = token.events.Transfer.create_filter(from_block=blocks[1])
            pay(token, 4)
            events = getattr(changes, first)()
            pay(token, 5)
            events += changes.get_new_entries()
            self.assertEqual([event.args.value for event in events], [2, 3, 4, 5], first)

    def test_reads_whole_blocks_and_fees_in_a_batch(self) -> None:
        sent = self.w3.eth.send_transaction({"to": self.payee, "value": Wei(9)})
        number = self.w3.eth.wait_for_transaction_receipt(sent)["blockNumber"]
        with self.w3.batch_requests() as batch:
            batch.add(self.w3.eth.get_block(number, full_transactions=True))
            batch.add(self.w3.eth.get_balance(self.payee))
            batch.add(self.w3.eth.fee_history(1, number, [50]))
            block, balance, fees = cast(list[Any], batch.execute())
        self.assertEqual(block["transactions"][0]["hash"], sent)
        self.assertEqual(balance, 9)
        self.assertEqual(fees["baseFeePerGas"][0], block["baseFeePerGas"])

    def test_follows_heads_over_a_websocket(self) -> None:
        async def follow() -> None:
            url = SETTING["nodes"][0]["rpc"].replace("http", "ws")
            async with AsyncWeb3(WebSocketProvider(url)) as watcher:
                await watcher.eth.subscribe("newHeads")
                sent = self.w3.eth.send_transaction({"to": self.payee, "value": Wei(1)})
                block_hash = self.w3.eth.wait_for_transaction_receipt(sent)["blockHash"]
                async for notice in watcher.socket.process_subscriptions():
                    if notice["result"]["hash"] == block_hash:
                        return

        asyncio.run(asyncio.wait_for(follow(), timeout=60))
