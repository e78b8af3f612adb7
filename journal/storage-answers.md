# Storage answers has, lacks or unknown

0.5.0 used `object_store` for folders and buckets, and believed it. Six losses came from its turning an error into "none", or from our turning one into "damaged".

| Answer | Evidence | May justify |
|---|---|---|
| Has | The bytes, or the name in a listing | |
| Lacks | `NoSuchKey`, or `ENOENT` under a root that is still in place. To give anything up, a listing must agree | A repair, an alarm, giving up a checkpoint |
| Unreadable | One object fails twice, while the marker answers after each | Writing it again |
| Unknown | All else | Trying again |

| Choice | Why |
|---|---|
| Folders go through `forewarn_disk::Volume` | It already works by descriptor, and passes every error on |
| Buckets keep the library, behind a filter on its HTTP replies | Signing and paging are worth keeping. The filter is the only place that sees a status and a body |
| Retries are ours | The library's do not cover a conditional put. A bucket that has never answered gets few, so a mistyped address fails at once |
| A read is retried for an eighth of its deadline | Another archive may have the object, and a bad object costs two such waits |

Callers still distrust it. A bucket may be briefly inconsistent, so whoever deletes asks twice, and must see something that it knows to be there.
