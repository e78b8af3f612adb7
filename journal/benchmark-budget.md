# A benchmark that shows the wait, pays as libraries do, and tries again

**Problem.** 0.6.0 was measured from outside with scripts of its own, because `bench` could not say three things. Its budget was a mean by stage, with no limit, no tail and nothing of the machines. It signed without asking,
and stock clients stopped at a tenth of its rate. And its main traffic never sent a refused payment again, which is what keeps an overload going. [The manual](../docs/benchmark.md) has what was built.

Options were reasoned, unless they have figures.

## A payment's tail, with nodes that keep only sums

Two releases are compared with one generator, so nothing may need a new metric.

| Option | Against |
|---|---|
| A histogram for each stage, in the nodes | 0.6.0 has none. A stage's p99 also does not say whether it was the slow payments that waited there |
| Scrape every 100 ms, and take quantiles of the means | A scrape reads each of 200 threads' times, so it would make part of the tail |
| Divide each wait at its block's timestamp | It compares two machines' clocks, which differ by more than the stages last |
| **Divide it at its block's last sending and first answer** | Chosen. It is exact, by one clock, and tells a late follower or hint from a slow commit. It cannot look inside the commit |

So the stages have quantiles by second and by node, and not by payment. That is the miss.

## The machines' times

| Option | Against |
|---|---|
| New metrics in the node | Not in 0.6.0, and a starved node answers late |
| Logs of `mpstat`, joined afterwards | Clocks again, and another tool on each machine |
| **A sampler in `bench`, asked with each second's scrape** | Chosen. It finds the node by the port that it listens on, so several may share a machine |

The first limit took its round trip from `eth_blockNumber`. Between sites that came out as 31 ms even at the leader, which proves that it leads before it answers, and the limit as 159 ms. `eth_chainId` asks nobody.

## Noise and distance

`tc netem` needs root and a namespace for each site. The proxies of `--outage cut` already knew each connection's two nodes, so they got a delay line. With 30 ms, a block reached its last checker and the vote came back in 32.3 ms.
On four full cores, pauses of 10 ms in every 50 came to 25% of the time and not 20%, so the budget prints the share that it really stopped each node for.

## Libraries

The generator signs the gas and the fee cap that it is told, as the libraries do. Its workloads' own generous limits would have hidden an estimate that is too low.

- **A reverting estimate is an answer too.** 3.5% of `checkout`s revert, and a library never sends those. Taking the node's word would let it decline anything that it found slow. An estimate names no block, so the model tries the payment at each block
  between the last that had a receipt when it was asked and the first that holds a payment sent after its answer.
- **Running out of an estimate is counted, and not judged.** Another payment can raise a cost in between, and the model knows no gas.
- **Each step goes out as soon as the last is answered.** On the generator's 1 ms tick, ethers' seven steps would have added several ms.
- Senders that sign ahead keep their own calls. A library asks for its nonce, so two of its payments at once take the same one.

A request costs the generator 20-25 µs on loopback, two thirds of it in the kernel. 40,000 a second could not be tried: the stub that answered shared its four cores, and they ran out.

## Senders that try until they are taken

With open arrivals and no bound, ten times the capacity for 30 s leaves 270 s of work with the senders, and their resends grow without end. No cluster could have its usual p99 in 5 s.

| Option | Against |
|---|---|
| A resend takes the place of a new payment | The load never grows, so the loop that keeps an overload going cannot form |
| Bound it by the wallets alone | The load then depends on the state's size, and not on the flag |
| **Senders hold one second's worth of the peak** | Chosen. The recovery is allowed the time that this backlog needs of the spare capacity, and no more. With three tries it is allowed nothing |

Four nodes of 0.6.0 and the generator on four cores, taken to carry 3,000 a second, were offered 30,000 for 6 s. Receipts had p99 10 and 11 s with the two kinds of sender, 83 and 187 calls timed out, and neither run recovered in the 9 s
that followed. The generator was itself 1.2 and 3.0 s late, so that shows only that the scenario finds the collapse.
