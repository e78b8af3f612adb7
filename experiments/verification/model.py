#!/usr/bin/env python3
"""Four ways to show a block only once it is checked, each tried on every short history of three nodes.

  votes      A block commits only once the leader has heard it pass. What is committed is shown.
  announced  Blocks commit as before. The leader shows a committed block once it has heard it pass.
  logged     The leader appends a pass. A block is shown once that commits. This is the product's.
  early      The same, but shown once the pass is appended: a planted bug.

In each, a leader that hears two checkers call the block wrong appends a withdrawal. With `halt`, it does so
only for its own block, and halts for an inherited one.

Checkers are `sound`, or may be `mistaken`: a pair may call a right block wrong. Raft is reduced to its result: a
node that a majority finds up to date leads, and overwrites the others' logs. A node may lose any tail of its log,
and then has no vote until a leader has refilled it. A deposed leader acts on until it hears of its successor.
"""

import itertools
import random
from collections import deque, namedtuple
from collections.abc import Iterator
from typing import Any

NODES, TERMS = range(3), 3
# `heard` is a leader's, and dies with its term: None, "pass" or "wrong".
Node = namedtuple("Node", "term log leads commit heard votes")
World = namedtuple("World", "nodes shown withdrawn halted lost")
History = tuple[str, ...]
kinds = lambda log: [kind for _, kind in log]
rank = lambda log: (log[-1][0] if log else 0, len(log))


def steps(world: World, design: str, halts: bool, verdicts: list[str]) -> Iterator[tuple[str, World]]:
    nodes = world.nodes

    def put(changes: dict[int, dict[str, Any]], **rest: Any) -> World:
        return world._replace(nodes=tuple(it._replace(**changes.get(i, {})) for i, it in enumerate(nodes)), **rest)

    follower = lambda term: {"term": term, "leads": False, "commit": 0, "heard": None}
    newest = max(it.term for it in nodes)
    for i, node in enumerate(nodes):
        others = [j for j in NODES if j != i]
        for length in range(0 if world.lost else len(node.log)):
            yield (
                f"{i} loses its log after {length}",
                put({i: dict(follower(node.term), log=node.log[:length], votes=False)}, lost=True),
            )
        for j in others:
            if newest < TERMS and node.votes and nodes[j].votes and rank(node.log) >= rank(nodes[j].log):
                won = dict(follower(newest + 1), leads=True, log=node.log + ((newest + 1, "blank"),))
                yield f"{i} is elected by {j}", put({i: won, j: follower(newest + 1)})
        if not node.leads:
            continue
        log, append = kinds(node.log), lambda kind, i=i, node=node: put({i: {"log": node.log + ((node.term, kind),)}})
        for j in others:
            if nodes[j].term <= node.term:
                yield (
                    f"{i} sends to {j}",
                    put({j: dict(follower(node.term), log=node.log, votes=nodes[j].votes or node.term == newest)}),
                )
                length = len(nodes[j].log)
                is_stored = nodes[j].votes and length > node.commit and nodes[j].log[-1][0] == node.term
                is_free = "block" not in log or "withdraw" in log[:length] or node.heard == "pass"
                if is_stored and (design != "votes" or is_free):
                    yield (
                        f"{i} commits {length}",
                        put({i: {"commit": length}}, withdrawn=world.withdrawn or "withdraw" in log[:length]),
                    )
        if "block" not in log:
            continue
        in_office = node.commit > 0 or design == "votes" or node.term == 1
        is_open = in_office and "pass" not in log and "withdraw" not in log
        if is_open and not node.heard:
            for verdict in verdicts:
                yield f"{i} hears {verdict}", put({i: {"heard": verdict}})
        if is_open and node.heard == "pass" and design in ("logged", "early"):
            yield f"{i} appends a pass", append("pass")
        if is_open and node.heard == "wrong":
            yield (
                (f"{i} halts", world._replace(halted=True))
                if halts and node.term > 1
                else (f"{i} withdraws", append("withdraw"))
            )
        committed = log[: node.commit]
        if {"logged": "pass" in committed, "early": "pass" in log and "block" in committed}.get(
            design, "block" in committed and node.heard == "pass"
        ):
            yield f"{i} shows it", world._replace(shown=True)


def explore(design: str, halts: bool, verdicts: list[str]) -> tuple[int, dict[str, History]]:
    """Returns how many states there are, and the shortest history with each outcome."""
    idle = Node(1, (), False, 0, None, True)
    start = World((idle._replace(log=((1, "block"),), leads=True), idle, idle), False, False, False, False)
    paths: dict[World, History] = {start: ()}
    found: dict[str, History] = {}
    queue = deque([start])
    while queue:
        world = queue.popleft()
        for outcome, holds in {
            "shown": world.shown,
            "withdrawn": world.withdrawn,
            "both": world.shown and world.withdrawn,
            "halted": world.halted,
        }.items():
            if holds:
                found.setdefault(outcome, paths[world])
        for step, after in steps(world, design, halts, verdicts):
            if after not in paths:
                paths[after] = paths[world] + (step,)
                queue.append(after)
    return len(paths), found


def delays(hop: float, sync: float) -> list[str]:
    """From a block's proposal to its receipt, in ms. Each of eight followers takes about 1.8 ms for its share."""
    draw, rows = random.Random(1).lognormvariate, []
    commit = lambda: max(sync * draw(0, 0.3), sorted(2 * hop * draw(0, 0.3) + sync * draw(0, 0.3) for _ in range(8))[3])
    for _ in range(20_000):
        first, votes = commit(), max(2 * hop * draw(0, 0.3) + 1.8 * draw(0, 0.5) for _ in range(8))
        rows.append((first + hop, max(first, votes) + hop, max(first, votes + commit()) + hop))
    return [f"{it[10_000]:.1f} / {it[19_800]:.1f}" for it in map(sorted, zip(*rows))]


for design, halts in [*itertools.product(["votes", "announced"], [False, True]), ("logged", False), ("early", False)]:
    (few, sound), (many, mistaken) = explore(design, halts, ["wrong"]), explore(design, halts, ["pass", "wrong"])
    assert "shown" not in sound and "withdrawn" in sound and "shown" in mistaken
    print(f"{design}{', halt' * halts}: {few + many} states")
    for what, history in [
        ("withdraws what was shown", mistaken.get("both")),
        ("halts with sound checkers", sound.get("halted")),
    ]:
        print(f"  {what}: {'; '.join(history) if history else 'never'}")
print("p50 / p99 in ms: unchecked; votes or announced; logged")
for hop, sync in [(0.15, 1), (0.5, 1), (2, 2)]:
    print(f"  a hop of {hop} ms and a sync of {sync}:", "; ".join(delays(hop, sync)))
