# The formats of 0.9.0

Release 0.8.0 is `4c771d62`. This entry says which commit brought each format since. [The manual](../docs/formats.md#versions) has their versions and definitions.

`597cc83d` added feature level 3 before any of them, so that all could wait for one rise. Formats still changed within that level, so a fleet that ran a commit between the two releases is not promised to open.
`c2c810e7` stores a fleet that 0.8.0 wrote, which `StoredFleetIT` opens. `RollingUpgradeIT` builds 0.8.0 and runs it beside this release.

## Stored

All but the export's marks wait for level 3.

| Format | Commit | Why |
| --- | --- | --- |
| The folder's label and the archive's records of level 3 | `597cc83d` | [Older releases must refuse them](feature-level.md) |
| Block file 3, with an index of logs and transfers | `2add89df` | [A block's own index](block-events.md) |
| An imported past's `formatThreeBelow` | `2add89df`; `c4b956b0` keeps one import in one format | the same |
| The index `TOPICS`, and the order `indexing/1/TOPICS` | `07aa2f85` | the same |
| Bases of lists with fewer parts | `0e7893fe` | [Reads in a row](reads-in-a-row.md) |
| The archive's marker 3, with the line `copy`; the chain's fingerprint of old imports | `9f6889a8` | [Binding the archive](binding-the-archive.md) |
| The chain's salt, in `RaiseLevel` and `BeginTerm` | `056bbcea` | [Tokens](ledger-token.md) |
| A warning of a fork that refuses queries | `47f0ed78` | [Silence never moves the head](no-timer.md) |
| A waiting fork's newest block | `b126d937` | the same |
| A chain and a rewind's plan without the marks of served blocks | `8fee52cf` | [A return gives its own marks](marks-of-a-return.md) |
| An export's `stateBegins` on every block, and its frame `TFPS` 2 | `105d9ee0` | [Imports do not guess](marked-imports.md) |

## Sent

| Format | Commit | Beside 0.8.0 |
| --- | --- | --- |
| `Ledger-Token`, and a polled tip's issuer | `50b1904a` | No issuer until level 3 |
| A link's turns, receipts, searches and results | `b950b71a`; `0ef904b8` adds that a host is full, and `057b2adb` a turn's wait | Only if both ends support level 3 |
| Needs and their supplies | `5247a171`; `eb1387e9` adds a base's head | the same |
| Numbered searches between replicas | `33cd72fc` | the same |
| A link's status "ready, but without its shards" | `66dda534` | Not tied to the level |
| An unended branch in a grant, and its message in a link's status | `47f0ed78`, `b126d937` | Only level 3 refuses for one |
| A feed's news without the timer's fields | `47f0ed78` | One flag stays, to stop an old leader's timer |
| A grant's `mostHaveFiles` | `dece295b` | An old leader never sends it, so nobody borrows |
| A handshake that refuses levels below 2, and polls' replies without a clock | `5f94ed26` | Only older releases are refused, or read that clock |
| The call that watches accounts | `aa300045` | An old replica refuses it |
| The number of gateways in a zone | `9c6af581` | An old node leaves it 0, so no slice is taken |
| A gateway's report, and that it is starved | `9daa92e2`, `af04ead4` | Ignored |

The file of quotas came with `9daa92e2`.
