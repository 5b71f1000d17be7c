# The structure of a device

**Problem.** `Node` opened 24 services in one constructor, seven classes each answered part of "may this device act yet?", three packages had cycles,
and migrations and local state had grown one bug at a time. None of this was measured; the options were weighed by reading the code.

| Part | Done | Not done, and why |
|---|---|---|
| Acting | `DeviceState` derives one state, and jobs declare a `Capability` | The detectors remain as its evidence. Each has its own fault tests, and merging them would have changed behaviour with no gain for users |
| Starting | Four stages, each a record that receives the earlier ones. The order of opening and closing is unchanged | Three callbacks are still registered afterwards, because each closes a real cycle: the replica refuses edits of a retired device, the session gate waits for the volumes' witnesses, and the matcher asks the comparer for digests |
| Cycles | Removed, and `ArchitectureTest` sees them | |
| Migrations | Those of files are a numbered list in `StateFormat`, and [Formats](../docs/formats.md#earlier-versions) lists the others | Rewriting stored values at the start. A device must start on a full disk, so each reader would still need the old encoding. Old records can also arrive at any time |
| Local state | `LocalKey` registers every key | One store for all of it. See below |
| Test fixtures | The cases' device classes extend one `Device` | One fixture for each language. The Java ones run different layers: a replica, a scanner, a node or a process |

## Why local state is not one store

| Mechanism | Needed because |
|---|---|
| Keys in the store | They commit together with records |
| Replaced files | The key and the identity must survive the loss of both copies of the store, and clients read `api.json` |
| The reserve | RocksDB accepts no write on a full disk, and `api.json` must be written then |
| The revocation log | The reserve can be used up, and XFS then refuses even a rename |
| The length of `paused` | Btrfs needs a free block even to overwrite one |
| The inode of a file | It must not survive a copy, which any stored value would |

A common interface would hide which of these guarantees a value has. One preallocated log could replace the third and fourth, but not on Btrfs, and it was not tried.
