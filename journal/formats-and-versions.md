# Formats that a later version can change

**Problem.** Every release up to 0.4.0 needed all nodes stopped. One version byte had to be equal, and the codecs were positional and refused extra bytes. Worse, a
record with good checksums and an unknown kind counted as damage, and so did a store's manifest of another version. An older program would have cut, mended or
replaced them. Four planned changes each needed something new in the entry, the shape and the footer.

## Tagged fields

Chosen by reading the libraries' documentation. Nothing was timed, since none of this is on a payment's path.

| Option | For | Against |
|---|---|---|
| `prost` | The best known | Its own types: every nested value is optional, and there is no `u8`, so each message needs a second type and a conversion |
| `serde` with CBOR or JSON | Most types derive it already | Names are the tags, and this code is about to rename a lot |
| **`minicbor`** | Numbered fields on our own types. An unknown variant is an error of its own, which gives "too new" for nothing | Foreign byte types need a small adapter. Its `encode` clashes with ours if the trait is imported |

## The log

| Need | Chosen | Rejected |
|---|---|---|
| Replicas | A kind of entry of their own | One entry with both lists, as etcd has. Consensus infers a finished removal from the *next two* lists of members, so a change of replicas in between would have passed for one |
| Ids above 255 | New formats take any size. The two old kinds keep their byte, and a later version adds kinds | Encoding them anew. A record is mended in place from a peer's entry, so an entry must keep its length for ever |
| Withdrawn blocks | An entry that names the last block kept, listed in the shape. A look-up by number first finds the stretch between two withdrawals | Dropping block numbers from the log. Every reader of a block would have needed a second index |
| A base | A file with the position and the whole shape. Without a sound one, earlier entries count as lost | A field of the shape. The shape is in every footer and is the same on all nodes, but a base is one node's |
| A new footer | It begins with 0, which the old one never does | A new magic for segments. The last segment would have needed sealing at the upgrade, and repairs two layouts |

"Too new" is judged only along the chain of sound headers. The first idea was to judge any sound record that a search finds. But a client can shape a block's bytes
like one, and could then have turned a lost header into a node that never starts. A test holds that case.

Nothing writes replicas, withdrawals or a base yet. The log handles all three. Left to do: the ledger's check that consecutive blocks follow each other, `verify` and
`restore` know of no withdrawal; nothing trims a log; and consensus has no message for a follower that is below the base. Records still have unkeyed checksums.

## Keeping 0.4.0 out

0.4.0 cannot be changed, so the folder needs something at which it already stops. These were read from its source.

| Option | What 0.4.0 does |
|---|---|
| A new version in the store's manifest | This was the first guess. It takes that for damage, and fetches another store |
| A new version in a segment's magic | Refuses, with the best message. But only if its walk gets there, and new footers send it to older segments first, which it sets aside |
| An unknown key in `forewarn.toml` | Refuses. But the file is the operator's, and a backup has none |
| A file where it expects the folder `data/offers` | A node ends, after writing its lock and opening its ports. `backup` goes on |
| `lock` as a symbolic link | Refuses, but a copy that follows links undoes it |
| **`lock` as a folder** | Every command ends at its first step, and no byte changes |

The price is a poor message, `lock: Is a directory`, which the manual explains. It also does not travel with a `data/` that is moved by itself, as
when a system disk is rolled back. So the stamps in `data/unpacked` are now inverted, and 0.4.0 refuses that data as another cluster's.
The released 0.4.0 ran `node`, `verify`, `replay` and `restore` on the migrated folders and backups of all eight samples. Each failed, and changed nothing.

Later programs need no trick: they read the file `version` first.

## The sample of 0.4.0 was not the release's

It was written before the last fixes. It lacks `data/audited` and `data/led`, its `data/unpacked` has 16 bytes for 33, and its `remembered` 297 for 333. So migrations
of those files had no test. It stays, and `0.4.0-archive.tar.gz` is from the released program.
