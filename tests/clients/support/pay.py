"""Pays one wei with web3.py, as in `pay.py URL KEY PAYEE [confirm]`."""

import sys

from eth_account import Account
from web3 import Web3
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.types import Wei

url, key, payee, *confirms = sys.argv[1:]
account = Account.from_key(key)
w3 = Web3(Web3.HTTPProvider(url, request_kwargs={"timeout": 90}))
w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)
sent = w3.eth.send_transaction({"from": account.address, "to": payee, "value": Wei(1)})
if confirms:
    print(w3.eth.wait_for_transaction_receipt(sent)["status"])
