# Execution: one function, built once, that can stop at a cold key

## The problem

The leader runs every payment on one thread, so at 120,000 a second a payment has 8 µs for everything, the EVM included. A trial before the design put a token transfer in revm at 5.4-7.8 µs. The same code must also run on followers and scouts, where most reads are cold and nothing may block, and in the audit and replay, where any difference in logic would be a false alarm.

All figures are from `cargo run --release -p forewarn-evm --example costs`, which keeps both sides of each comparison. It was one run, best of many short rounds, on a 32-vCPU EPYC with a load average of 95 from other work. The state is a hash map of 100,000 wallets.

## Why revm

Reasoned, not compared. Quillmark's contracts and tools are Ethereum's, so the choice was among EVMs, and revm is the one that is a library with a pluggable state and has the three forks that we need. Its cost turned out not to be the limit.

## Build the EVM once

| A token transfer | µs |
|---|---|
| On a new EVM, as revm's examples do | 6.2 |
| On one that is kept | 4.0 |

revm's context owns its database, so keeping the EVM means that it cannot hold a borrowed view. The machine holds a raw pointer that is set for the length of one call. That is the crate's only `unsafe`.

What is left, by profile: Keccak 21%, the hash map's cache misses 17%, and no other function above 10%. Not tried: alloy's global Keccak cache, which could save at most that fifth, and would add a table that every thread writes.

The risk of reuse is that an aborted attempt leaves something behind. A test fails each read of a transaction in turn (one that uses memory, transient storage, a nested call, a block hash and a creation), and after each checks that the same machine gives the fresh machine's result.

## Cold reads while speculating: retry, or park

| Every read cold | Run again after each miss | Park in a coroutine |
|---|---|---|
| A token transfer (6 reads) | 12.1 µs | 4.6 µs |
| 1,000 reads | 76,700 µs | 288 µs |

Retrying is quadratic, and a client chooses the number of reads. Parking costs 0.6 µs over a plain run. So speculation uses stackful coroutines (`corosensei`). A thread for each speculation was ruled out on paper: a wake-up costs 5-10 µs here, more than the transaction. The executor itself still aborts and retries, because the state moves on while it would be parked.

Two things that the obvious version gets wrong:

- Dropping a parked coroutine unwinds it with a panic, and release builds abort on panic. A dropped speculation is instead resumed with a failed read, and returns in the ordinary way.
- Each read is handed out of the coroutine to whoever resumed it, even when the value is resident. The switch is cheap, and in return no borrowed closure ever lives on a parked stack.

## What reading revm's source changed

| Assumption | What the source says | What we do |
|---|---|---|
| Turning the balance check off is harmless | It then hits an `expect` on a cost that overflows, so one transaction with a value of 2^256-1 would abort every follower that saw it | Check for the overflow first |
| Turning the nonce check off is enough for an early nonce | A new contract's address still comes from the stored nonce, so the hint would name the wrong account | Set the sender's nonce to the transaction's |
| revm knows each slot's old value | For a new contract it assumes zero without a read. A genesis can put storage at an address with no code, and a wrong old value corrupts the commitment silently | Read those slots |
| EIP-7702 authorities are cheap | They are recovered during execution, hundreds to a transaction, and again on each retry | Recover them once, with the sender, off the executor's thread |

EIP-7610 calls it a collision to create a contract at an address that has only storage, and a flat store cannot say whether an account has any slots. A flag in the account would change every format for a case that only a genesis can make, so the import refuses that genesis instead. Its lines come in any order and in bounded memory, so a line with bare storage puts a mark in the account's code hash, and the sort that merges an account's lines drops the mark when it meets code or a nonce.

## The allocator

mimalloc, without transparent huge pages. Five nodes with a 256 MiB cache, offered 8,000 a second, alternately, with `MIMALLOC_ALLOW_THP`:

| Huge pages | Largest node's peak memory | Leader's CPU a payment, µs |
|---|---|---|
| On | 1.7, 1.3, 1.5 GiB | 198, 204, 188 |
| Off | 518, 391, 484 MiB | 166, 178, 165 |

The machine was swamped, and every run refused over a quarter of its load, so only the memory column is firm. An earlier pair of runs had the leader's CPU 6% higher without them. [memory.md](memory.md) has the later comparison, with jemalloc.
