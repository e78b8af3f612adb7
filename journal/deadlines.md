# Deadlines and final answers

## The problem

A follower was frozen for 30 s with a payment unread. Its client gave up at 10 s, and the payment was made at 30 s. Nothing let a payer say "not paid".

## Where the rule begins

Old blocks may hold an entry for the deadline's address that meant nothing then, and must replay.

| Option | Verdict |
|---|---|
| An order in the cluster's state, dated by its next block | The first plan. Checkers run before they apply, so they would need the log's commands too, and `replay` the state. A new chain would refuse deadlines for its first moments |
| The rule holds in every block that has shares | Chosen. No earlier release makes such a block, or can run after one. So the first is a logged point, each block says which side it is on, and no program ever has to refuse a deadline for being early |

The second works only because this upgrade is a full stop. A later rule needs the first.

## A refusal needs a block

Other verdicts wait for any later entry, and on an idle chain that is a blank one. For lateness that would be wrong: the next leader's clock may be a second behind, and only a block's time binds it.
It could then apply what was refused for good. So the leader cuts an empty block, unless its last is already past the deadline.

The check comes after that of a used nonce, so a resent payment gets its receipt. It comes before that of an early one, and held jobs are looked at twice a second.
So are parked jobs, which are still bytes. Each is searched for the deadline's address once, at its first review, and decoded only if it has that. At first they were left out, and were refused with the gap after 5 s.
Sending the deadline with every forward was rejected by reasoning: all payments would pay for what few need.

## The status

It takes the signed bytes, since a hash has no sender, nonce or deadline. It reads only the chain, so a final answer needs no leader, and the leader is asked only before `pending`.
`pending` does not mean that a node holds the transaction: no node can know that nobody does, and the payer's next step is the same.

A rival that takes the nonce after the deadline leaves the answer `expired`, or a final status would change. An authorisation uses a nonce with no transaction, so there the nonce is read at the deadline's block.

## What was seen

- On an idle chain `expired` came 19 to 929 ms after the deadline, in ten tries.
- 0.4.0 applied a transaction past its deadline. After the upgrade it was `applied`, a resend got its hash, a new late one was refused, and the chain replayed.
- In a fault run with wrong clocks, kills, pauses and lost messages, final answers held in 9,309 checks, with 908 refusals for lateness.
- A leader with the planted bug `ignore-deadlines` has its block found wrong, and nobody sees it. That test failed while blocks were still applied before their check.
- The fault run's first payers gave plain transfers 21,000 gas, and were refused: a deadline costs 4,300. web3.js makes the same mistake in its trial call.

## Cost

Not measured apart. Without a deadline it is one look at an empty list, on the leader and on the checker. Programs cover transactions with a short access list.
