# Commands that must not stop the cluster

## Who can be spared

With four of nine followers on full disks or cut off from the leader, 0.1.0's `restart` and `remove-node` took a fifth
away, and the cluster stopped. Both asked the wrong question: `restart` whether a node answers the operator and is not
recovering, and consensus whether it answers the leader. The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Leave out nodes with an alarm | A full disk raises none until a write fails, and a cut-off node has none. An audit's halt gives all nodes one, and would forbid the very upgrade that mends it |
| Use each follower's lag | A full disk on a quiet chain does not lag, and a busy healthy follower does |
| **Append an entry, and count who stores it** | It is what a commit needs, whatever the fault. It costs one blank entry, and 5 s when it refuses |

It shows the present only. A disk with room for a blank and none for a block passes.

## What a restart becomes

`exec` cannot be undone, and 0.1.0 ran whatever file had the program's name. It checked the settings with the *old*
program, which both misses the new one's objections and refuses its new keys. Now the new program is run as a child, and
checks the settings, keys, ports and peer protocol itself. It must print a set phrase, because an empty script also
succeeds. A file that lacks only its last pages can pass any trial, so its length is compared with its ELF header too. A
byte changed in the middle is not caught; that needs a checksum from the release.

A damaged store restarts the node with no operator, perhaps while a new program is half copied. So the trial is repeated
just before every `exec`, and on failure the node runs `/proc/self/exe`.

## Nodes that could not find a donor

An emptied node asked only the members in its settings, and turned away the members that dialled it as "still starting".
It now remembers the address in every authenticated hello.

The same cause was suspected in a cluster that never came back from a power cut during `replace-node`. To confirm it, a
five-node cluster went through thirty replacements. About half had a power cut (every process killed) at a random moment,
and most cuts one emptied node. 0.1.0 stuck for good with two seeds of three, at the 13th and 15th replacement, each time
with the emptied node at block 0 and "no peer answers". With the fix, the same three seeds passed all 40 cuts,
and three more, on six and nine nodes, another 47.
