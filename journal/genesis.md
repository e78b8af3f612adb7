# What a genesis may say

## The problem

A genesis is permanent, and the first reader ignored what it did not know. Besu's `zeroBaseFee` gave a chain that charged 1 gwei. A
dump made with `--nocode` gave contracts with no code. Balances that summed past 2^256 let a payment destroy its value.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Other clients' settings | A list of those that are honoured or harmless. The rest are refused | A list of the harmful ones is out of date with each client's next release |
| Missing slots and code | Each account's own `root` and `codeHash` are checked | |
| Missing accounts | The root on a dump's first line is checked, by sorting 160 bytes an account on disk | Skipping that line loads a dump that was cut short. Relying on geth's order would refuse reth's files |
| System contracts that need a call in each block | Refused, or left out on request | Making the call costs a write in every block, and a second rule for existing chains, which must replay as they ran. Leaving them out unasked changes the state in silence |
| A genesis that names no fork | Cancun | Refusing it: it asks for nothing that is not given. One that stops at an older fork does, and is refused |

Only a new import is checked. A node reads its chain's rules from `data/genesis/chain`, so existing chains start as before.
