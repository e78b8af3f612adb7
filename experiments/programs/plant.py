#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the last commit, and says which tests of programs catch it.

Usage: plant.py SCRATCH_FOLDER [WORD...], where words pick bugs by name. Set FOREWARN_CONFORMANCE to
try the state tests too. It fails if a bug survives, or if the code that it replaces has gone.
"""

import os
import pathlib
import subprocess
import sys

LEADER = "../../../leader/src/executor/"

# A name, a file from crates/evm/src/program, the right code and the wrong. Most are right on the
# traced transaction itself, so the check of a new path against revm does not see them.
BUGS = [
    ("keys may alias", "run/pass.rs", "self.may_clash |= index < self.next_key;", ""),
    ("shared keys may part", "run/pass.rs", "self.may_clash = path.shares_keys;", "self.may_clash = false;"),
    ("a key's owner is ignored", "run/keys.rs", "== halves(slot) && is_owner(address)", "== halves(slot)"),
    ("a digest is recalled by its first word", "run/memo.rs", "&& pairs.all(", "&& pairs.by_ref().take(1).all("),
    (
        "a digest's length is ignored",
        "run/memo.rs",
        "(entry.digest, entry.bytes) == (step.digest, step.input.bytes)",
        "entry.digest == step.digest",
    ),
    (
        "constants are not reloaded",
        "run/pass.rs",
        "!= Some(path.serial) {",
        "!= Some(path.serial) && !self.has_switched {",
    ),
    (
        "the worker's time is kept",
        "run/conclude.rs",
        "self.ticket = None;",
        "self.ticket = None; let env = &{ self.env };",
    ),
    (
        "an unknown value counts as known",
        "run/conclude.rs",
        "None if self.unknown.is_empty() =>",
        "None if !self.unknown.has(0) && !self.unknown.has(1) && !self.unknown.has(2) =>",
    ),
    ("the sender need not afford it", "call.rs", "sender.balance >= self.upfront", "true"),
    (
        "an unchanged slot is written",
        "run/tape.rs",
        "!is_equal(&words[0], &word)",
        "!is_equal(&words[0], &word) || word == U256::from(3)",
    ),
    ("an empty account is kept", "path.rs", "!is_empty &&", "(true || is_empty) &&"),
    ("no sentry for a store", "gas.rs", "if left > STIPEND.into() {", "if left >= 0 {"),
    ("the sentry is off by one", "gas.rs", "if left > STIPEND.into() {", "if left >= STIPEND.into() {"),
    (
        "a call gets all the gas",
        "gas.rs",
        "asked.min(left - left / 64)",
        "asked.min(if stipend { left } else { left - left / 64 })",
    ),
    (
        "a callee may overdraw",
        "gas.rs",
        "Charge::Call { .. } | Charge::Return if left < 0",
        "Charge::Call { .. } if left < 0",
    ),
    (
        "the access list's owner is ignored",
        "gas.rs",
        "is_listed(list, word(address), slot.map(word))",
        "is_listed(list, word(address), slot.and(None))",
    ),
    ("a reverted refund is kept", "trace/places.rs", "*refunded = false;", "*refunded = true;"),
    (
        "warmth survives a revert",
        "trace/places.rs",
        "unwrap_or((place.original, false))",
        "unwrap_or((place.original, place.warm))",
    ),
    (
        "a payee's emptiness is not watched",
        "trace/frames.rs",
        "self.charge(Charge::Payee { empty }, cost);",
        "let empty = self.graph.constant(self.graph.value(empty)); self.charge(Charge::Payee { empty }, cost);",
    ),
    (
        "a payer's balance is not guarded",
        "trace/frames.rs",
        "self.graph.guard(Test::Less, self.places[payer].current, value)",
        "self.graph.value(self.places[payer].current) < self.graph.value(value)",
    ),
    (
        "asked gas is taken for all",
        "trace/frames.rs",
        "Some(asked) != parent.gas_seen",
        "parent.gas_seen.is_none() && asked != u32::MAX",
    ),
    (
        "a precompile is not guarded",
        "trace/places.rs",
        "self.graph.branch(low) &&",
        "!self.graph.value(low).is_zero() &&",
    ),
    ("the sender's code is not guarded", "trace/frames.rs", "self.code(view, self.sender)?;", ""),
    (
        "a balance may overflow",
        "trace/places.rs",
        "self.graph.guard(Test::Less, self.places[to].current, amount)",
        "self.graph.value(self.places[to].current) < self.graph.value(amount)",
    ),
    (
        "transient keys may alias",
        "trace/places.rs",
        "graph.guard(Test::Equal, known.slot, slot)",
        "graph.value(known.slot) == graph.value(slot)",
    ),
    (
        "an offset is not fixed",
        "trace/instructions.rs",
        "{ self.graph.fix(offset).saturating_to() }",
        "{ self.graph.value(offset).saturating_to() }",
    ),
    ("a copy's source is not fixed", "trace/instructions.rs", "self.graph.fix(source)", "self.graph.value(source)"),
    (
        "an exponent is not fixed",
        "trace/instructions.rs",
        "self.graph.fix(exponent).bit_len()",
        "self.graph.value(exponent).bit_len()",
    ),
    (
        "a jump is not fixed",
        "trace/instructions.rs",
        "let [target] = self.pop()?;\n                self.graph.fix(target);",
        "self.pop::<1>()?;",
    ),
    (
        "a branch's target is not fixed",
        "trace/instructions.rs",
        "branch(condition) {\n                    self.graph.fix(target);",
        "branch(condition) {\n                    self.graph.value(target);",
    ),
    ("a sum never carries", "trace/rewrite.rs", ".max(y.may.bit_len()) + 1)", ".max(y.may.bit_len()))"),
    (
        "a difference never wraps",
        "trace/rewrite.rs",
        "SUB if self.is_at_least(a, b)",
        "SUB if self.value(a) >= self.value(b)",
    ),
    ("a comparison is decided too soon", "trace/rewrite.rs", "LT if x.may < y.must", "LT if x.may <= y.must"),
    (
        "an inner mask is lost",
        "trace/rewrite.rs",
        "mask &= shifted(self.bits(word).may, shift);",
        "mask &= shifted(U256::MAX, shift); if let Node::Masked(_, [inner, _]) = *self.node(word) && shift == 0 && self.value(inner) == self.value(word) { word = inner; }",
    ),
    ("signs are ignored", "trace/rewrite.rs", "!self.bits(id).may.bit(255)", "!self.value(id).bit(255)"),
    (
        "a bound is too tight",
        "trace/graph.rs",
        "ones(self.bits(greater).may.bit_len())",
        "ones(self.value(greater).bit_len())",
    ),
    ("SIGNEXTEND skips byte 30", "word.rs", "SIGNEXTEND if *a < U256::from(31)", "SIGNEXTEND if *a < U256::from(30)"),
    ("a fee that overflows saturates", "run/tape.rs", ".unwrap_or(*balance)", ".unwrap_or(U256::MAX)"),
    ("a digest is recalled by eight words", "run/memo.rs", "&& pairs.all(", "&& pairs.by_ref().take(8).all("),
    ("a long SAR stops short", "word.rs", "shift(a).unwrap_or(255)", "shift(a).unwrap_or(254)"),
    (
        "a product is a bit narrower",
        "trace/rewrite.rs",
        "ones(x.may.bit_len() + y.may.bit_len())",
        "ones((x.may.bit_len() + y.may.bit_len()).saturating_sub(1))",
    ),
    ("v is read as one byte", "digest.rs", "v == U256::from(known)", "v.byte(0) == known as u8"),
    (
        "signers lose their places",
        "digest.rs",
        ".zip(recover_all(&signed))",
        ".zip({ let mut all = recover_all(&signed); all.sort_by_key(Option::is_none); all })",
    ),
    ("the precompiles end early", "trace/places.rs", "END: usize = 0x200", "END: usize = 0x100"),
    ("an address is listed once", "gas.rs", ".any(|item| slot.is_none_or", ".take(1).any(|item| slot.is_none_or"),
    (
        "join: arms cost the same",
        "gas.rs",
        "word(gas).as_limbs()[0] as u32",
        "word(gas).as_limbs()[0] as u8 as u32",
    ),
    (
        "join: an arm that is not taken may go astray",
        "trace/joins.rs",
        "graph.select(condition, [jumped.astray, passed.astray])",
        "if graph.value(condition).is_zero() { passed.astray } else { jumped.astray }",
    ),
    (
        "join: only the traced arm's stores count",
        "trace/joins.rs",
        "jumped.stores.iter().chain(&passed.stores)",
        "[jumped, passed][usize::from(self.tracer.graph.value(condition).is_zero())].stores.iter()",
    ),
    (
        "join: memories may differ in size",
        "trace/joins.rs",
        "(a.at, a.stack.len(), a.memory_words) == (b.at, b.stack.len(), b.memory_words)",
        "(a.at, a.stack.len()) == (b.at, b.stack.len())",
    ),
    ("join: the stack has no end", "trace/joins.rs", " || arm.stack.len() > STACK_LIMIT", ""),
    ("join: any target will do", "trace/joins.rs", "|it| it.is_valid(at)", "|_| at < 9999"),
    (
        "join: an offset is the traced one",
        "trace/joins.rs",
        "self.tracer.graph.as_constant(id).map(",
        "Some(self.tracer.graph.value(id)).map(",
    ),
    (
        "join: an undecided test is decided",
        "trace/graph.rs",
        "|decision| self.decided.contains(&decision)",
        "|decision| self.decided.contains(&decision) || test == Test::Less",
    ),
    (
        "join: a select has the bits of either",
        "trace/rewrite.rs",
        "x.may | y.may, must: x.must & y.must",
        "x.may | y.may, must: if chosen == a { x.must } else { y.must }",
    ),
    ("join: hashes of two lengths are one", "trace/rewrite.rs", "x.bytes == y.bytes", "x.words.len() == y.words.len()"),
    (
        "join: a short one may assume",
        "trace/joins.rs",
        "return Err(Stop::Stuck);\n        } else if has_jumped &&",
        "return self.take_branch(arm, has_jumped).ok_or(Stop::Stuck);\n        } else if has_jumped &&",
    ),
    ("settled: the time is settled", "trace/compile.rs", "Input::Timestamp | Input::Number", "Input::Number"),
    (
        "settled: another path's words are used",
        "run/pass.rs",
        "if settled.path == Some(path.serial) {",
        "if settled.path.is_some() && settled.words.len() == path.carried.len() {",
    ),
    ("settled: a failed guard is forgotten", "run/pass.rs", " && self.departure.is_none() {", " {"),
    (
        "settled: a later guard's word is not kept",
        "trace/compile.rs",
        "!ids.iter().all(is_settled)",
        "!ids.iter().any(is_settled)",
    ),
    (
        "long: only the first reads can be unknown",
        "set.rs",
        "self.0.iter().zip(other.0)",
        "self.0.iter().take(2).zip(other.0)",
    ),
    ("long: a late read may alias", "run/sheet.rs", "(*first != expected &&", "(at < 256 && *first != expected &&"),
    ("join: a constant has 64 bits", "trace/joins.rs", "it.saturating_to()", "it.wrapping_to()"),
    (
        "join: data has the transaction's length",
        "trace/joins.rs",
        "self.tracer.frame().data.len()",
        "self.tracer.frames[0].data.len()",
    ),
    ("slice: a watched key may change", "run/sliced.rs", "!self.causes.is_empty()", "self.causes.len() > 1"),
    (
        "slice: a watched key may be lacking",
        "run/sliced.rs",
        "return Err(Exit::Other),\n            }\n        }\n        if",
        "{}\n            }\n        }\n        if",
    ),
    ("slice: a pin has 64 bits", "run/sliced.rs", "!is_equal(a, b)", "a.as_limbs()[0] != b.as_limbs()[0]"),
    (
        "slice: only the first pin counts",
        "run/sliced.rs",
        "&slice.pins[stage.pins.clone()]",
        "&slice.pins[stage.pins.start..stage.pins.end.min(1).max(stage.pins.start)]",
    ),
    (
        "slice: later guards are skipped",
        "run/sliced.rs",
        "&slice.guards[stage.guards.clone()]",
        "&slice.guards[if stage.picks.start > 0 { 0..0 } else { stage.guards.clone() }]",
    ),
    (
        "slice: a pick may land on another key",
        "run/sliced.rs",
        "index < known || kit.slice.shares_keys",
        "kit.slice.shares_keys",
    ),
    (
        "slice: picks that share a key may part",
        "run/sliced.rs",
        "index < known || kit.slice.shares_keys",
        "index < known",
    ),
    (
        "slice: a pick is not priced by the access list",
        "run/sliced.rs",
        "listed(transaction)",
        "&listed(transaction)[..0]",
    ),
    (
        "slice: writes are not sorted again",
        "run/sliced.rs",
        "self.has_moved {",
        "(self.has_moved && order.len() < 3) {",
    ),
    (
        "slice: a pick without a value is zero",
        "run/sliced.rs",
        "self.unknown.put(read),",
        "words[usize::from(pick.load.target.word)] = U256::ZERO,",
    ),
    ("slice: another path's kit is used", "run/conclude.rs", "kit.path == path.serial", "kit.path <= path.serial"),
    (
        "slice: the number is still",
        "slice/cut.rs",
        "Operation::Input(Input::Timestamp | Input::Number)",
        "Operation::Input(Input::Timestamp)",
    ),
    (
        "slice: the gas is still",
        "slice/cut.rs",
        "since.map(|it| self.event_motion(it)).fold(metered, Ord::max)",
        "since.map(|it| self.event_motion(it)).fold(Motion::Still, Ord::max)",
    ),
    (
        "slice: a value that is read is not pinned",
        "slice/cut.rs",
        "target.registers().filter_map(|it| self.pin(it))",
        "target.registers().skip(1).filter_map(|it| self.pin(it))",
    ),
    (
        "slice: a guard needs two moving words",
        "slice/cut.rs",
        "self.motion(guard.operands)",
        "self.motion([guard.operands[0]])",
    ),
    (
        "slice: a payee's price is the worker's",
        "slice/cut.rs",
        "self.event_motion(event) == Motion::Still",
        "self.event_motion(event) != Motion::Wild",
    ),
    ("slice: a reading of the gas owes no toll", "slice/cut.rs", "|= word.is_computed", "|= false"),
    (
        "slice: an unread key is pinned",
        "slice/cut.rs",
        "Motion::Wild\n                    } else",
        "Motion::Moving\n                    } else",
    ),
    (
        "slice: accounts are not watched",
        "slice/cut.rs",
        "first == at {",
        "(first == at && (slot.is_some() || at == 0)) {",
    ),
    (
        "slice: tolls ignore the access list",
        "run/kit.rs",
        "charge.toll(list, &sheet.words)",
        "charge.toll(&list[..0], &sheet.words)",
    ),
    ("slice: a guessed nonce is still", "run/kit.rs", "run.nonces.ahead > 0", "false"),
    ("slice: a log has the first entry's words", "run/tape.rs", "entry.first_word as usize", "0"),
    ("slice: a return needs no call", "slice/check.rs", "depth.checked_sub(1)", "Some(depth.saturating_sub(1))"),
    ("stretch: a computed target has 64 bits", "../stretch/run.rs", ".saturating_to();", ".wrapping_to();"),
    ("stretch: a computed target has 32 bits", "../stretch/run.rs", "jump(target)", "jump(target as u32 as usize)"),
    ("stretch: constants have no end", "../stretch/mod.rs", "+ 2 * VALUES_MAX >", "+ VALUES_MAX >"),
    ("a rehearsal ignores the time", "../rehearsal.rs", "timestamp == env.timestamp", "timestamp <= env.timestamp"),
    ("a rehearsal ignores the coinbase", "../rehearsal.rs", "!self.machine.used_coinbase()", "true"),
    (
        "the leader believes a pack one block too old",
        LEADER + "attempt.rs",
        "job.label.seen_at >= self.pending.fresh_from()",
        "job.label.seen_at + 1 >= self.pending.fresh_from()",
    ),
    (
        "the leader keeps a late read",
        LEADER + "pending.rs",
        "&& seen_at >= self.fresh_from &&",
        "&& seen_at < u64::MAX &&",
    ),
    ("the leader skips a rehearsal's old reads", LEADER + "confirm.rs", "view.is_fresh = false;", ""),
]

SUITES = [
    ("random", ["--test", "programs", "random"]),
    ("registers", ["--test", "programs", "registers::"]),
    ("leader", ["--test", "programs", "leader::"]),
    ("contracts", ["--test", "programs", "--", "contracts::", "lists::", "joins::"]),
    ("slices", ["--test", "programs", "--", "slices::", "nonces::"]),
    ("forgeries", ["-p", "forewarn-evm", "--lib", "forgeries"]),
    ("arms and stretches", ["--test", "programs", "--", "arms::", "limits::", "stretches::"]),
    ("state tests", ["--test", "ethereum", "programs"]),
]


def cargo(tree, *arguments):
    command = ["cargo", "test", "-q", "-p", "forewarn-conformance", *arguments]
    return subprocess.run(command, check=False, cwd=tree, capture_output=True, text=True)


def main():
    tree, words = pathlib.Path(sys.argv[1]).resolve(), sys.argv[2:]
    tree.mkdir(parents=True, exist_ok=True)
    root = pathlib.Path(__file__).resolve().parents[2]
    archive = subprocess.run(["git", "archive", "HEAD"], cwd=root, capture_output=True, check=True)
    subprocess.run(["tar", "-xm"], cwd=tree, input=archive.stdout, check=True)
    suites = SUITES if "FOREWARN_CONFORMANCE" in os.environ else SUITES[:-1]
    for name, arguments in suites:
        assert cargo(tree, *arguments).returncode == 0, f"{name} fails without a bug"
    survivors = 0
    for name, file, right, wrong in BUGS:
        if words and not any(word in name for word in words):
            continue
        path = tree / "crates/evm/src/program" / file
        source = path.read_text()
        assert source.count(right) == 1, f"{name}: {file} has changed"
        path.write_text(source.replace(right, wrong))
        built = cargo(tree, "--no-run", "--test", "programs", "--test", "ethereum")
        assert built.returncode == 0, f"{name}: {built.stderr}"
        caught = [suite for suite, arguments in suites if cargo(tree, *arguments).returncode]
        path.write_text(source)
        survivors += not caught
        print(f"{name}: {', '.join(caught) or 'SURVIVED'}", flush=True)
    sys.exit(survivors > 0)


if __name__ == "__main__":
    main()
