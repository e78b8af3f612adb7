# Importing a genesis that does not fit in memory

## The problem

The Quillmark test starts from 400 million slots, 43 GB of JSON in any order, and set-up has five minutes. An address may repeat. A misread value cannot be mended once the chain has started.

## Parsing on many threads

Threads take turns at the input: each reads a megabyte of whole lines into its own buffer, and parses it while the next reads. The alternative, a reader thread with a queue, was only reasoned about. It needs a byte budget and a pool of buffers, and its memory grows with long lines times threads. With turns, a thread whose chunk is huge keeps its turn while it parses, so there is only ever one.

With 108 bytes of text for each slot, JSON looks like the cost, and a hand-written scanner like the cure. The profile says otherwise. For 20 million slots (2.2 GB from a pipe) on 8 cores of a busy machine: 7.1 s, 27 CPU seconds, and 305 MiB at peak.

| Share of CPU | |
|---|---|
| BLAKE3, for the lattice | 24% |
| Kernel: fresh pages for the spill files and the store | 14% |
| Copying | 11% |
| Sorting and encoding | 12% |
| JSON and hex | 7% |

So serde_json stayed. The whole 400 million took 176 s with the generator on the same, busy machine. That is within the five minutes, and misses my own aim of two. It was not timed on a quiet machine.

## Sum the lattice last

Summing while parsing would overlap the largest cost with reading. But a slot given twice with one value would be counted twice, and a repeated account is not known until its lines are merged. The sum is taken from the entries as the store writes them, so it commits to what the store holds.

## What to refuse

Running the samples through 93 variants of how files get saved and typed found no value misread. It found one silence: an empty `--state`, as a failed producer leaves, gave a chain with no accounts. That now warns.

- A quantity without `0x` is decimal, as in geth. Hex digits without it are refused, not guessed: in a file that wrote hex that way, every value that happened to have no letters would be misread.
- `1e21` and `2.0` are refused. They come from floats, which have already lost digits.
- An unknown field in a state line is refused, because `"balence"` would otherwise mean no money.
- The importer keeps no line numbers, which would add to every entry spilled. On a conflict a file is read again to find them. A pipe gets only the address and the values.
- One conflict is not caught: a balance or nonce given as zero on one line and as something else on another. A merged account has no room to say "left out", so zero says it.
