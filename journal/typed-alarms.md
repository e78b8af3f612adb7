# Alarms as a set of typed conditions

**Problem.** A review counted 33 kinds of alarm in one string, of three groups, where the first group that had anything hid the others. `clear-halt` took any alarm that stops payments for a halt. `resume` looked for words in a sentence.
Folders were cut from the finished sentence word by word, which misses the middle of a path that has spaces.

**Chosen.** Each part says which `Alarm`s hold now, and one function gathers them (`node/src/alarms.rs`). A code has one effect, and refusals, health, fitness to lead, status and metrics go by that.

| Question | Options | Why |
|---|---|---|
| Who keeps the set | Sources raise and clear on a shared board; **or the node asks them** | An alarm that is asked for cannot be left up, and a state machine with no I/O can give one. It costs a thread that looks every 50 ms, and so up to 50 ms before an effect. A halt does not wait for that: the router has it at once. A payment now reads one flag, where it read five things |
| Keeping paths private | Cut words, or clauses, that have a slash; replace the node's known folders; show only a fixed sentence for each code; **or allow only literals and marked types** | The first two guess from text, and pass host names. The third drops the members and blocks that operators act on. `alarm!` does not compile with a `String`, a path or an error. Those go in the cause, for the log and `forewarn status` |
| `forewarn_halted` | Narrow it to halts; **or keep it as an older name** | Narrowing it would silently turn off users' critical alert for a full disk |

**Cost.** `forewarn_status` no longer gives the cause of a failing job of upkeep, or of a start's rarer waits.

**Not derived from the set.** A clock that is not yet agreed keeps a node from leading with no alarm, since that is every start's first moment. A leader with a full or hung disk is replaced by consensus and the applier, as before.
Inside `consensus`, "halted" still names a core that met another history. No user sees that word.
