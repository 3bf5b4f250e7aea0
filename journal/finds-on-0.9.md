# The scripts of earlier bugs, on 0.9.0

Each of 251 scripts shows a bug of an earlier release. A model ran them all, and found no regression: 246 pass, and five show stated limits.

They ran up to nine at a time on seven cores of a busy machine, most with only the quick compiler. All ran on `8721fe39`, and most again on later commits. Their controls did not run.

| The newest commit that a script ran on | Passed | Stated limit |
| --- | --- | --- |
| `3833f832`, the release candidate | 96 | 4 |
| `7482bbda` | 104 | 0 |
| `8721fe39` | 46 | 1 |

Those that ran only on `8721fe39` are mostly about backups, growth, overload and other projects' bug reports.

## Stated limits

| Script | What it shows | Stated in |
| --- | --- | --- |
| `backup-k12-everything-goes-back` | The tip goes back when every disk and the archive do. | [The limits](../docs/promises.md#disks-backups-and-operators) |
| `record-k21-answers-after-cut` | A replica behind a gateway answered for up to 0.59 s after it was cut off. | [P3](../docs/promises.md) |
| `record-k26-tip-stops-without-archive` | The tip waits when the disks are full of history that the archive lacks. | [P4](../docs/promises.md) |
| `record-k27-quorum-stays-down` | With the archive away, a coordinator that has lost its quorum needs every node. | [Recovery](../docs/recovery.md) |
| `ethereum-k29-client-failures` | A send to a paused node gets -32603. The script's other half, ethers at a shortening fork, passes. | [An upstream node](../docs/ethereum.md#an-upstream-node) |

## Failed among others, and passed with more of the cores

| Script | Among others | With more of the cores |
| --- | --- | --- |
| `record-k3-costly-call-waits` | On `3833f832`, a refusal took 9.6 s, where the script allows 5. On `8721fe39` it took 2.3 s. | 1.7 s on `3833f832`, and 1.8 s on 0.8.0. The wait is a [known issue](../docs/known-issues.md), whose row gives shorter times. |
| `faults-unreachable-feed-stops-tip` | On `3833f832`, no node named a leader within the script's 0.4 s, so it gave no verdict. It passed on `8721fe39`. | Passes on `3833f832`. |
| `overload-one-address-in-32-is-starved` | On `8721fe39`, beside four other overload scripts, every address was refused about half of the time. | Passes on `8721fe39`, `7482bbda` and 0.8.0. |
| `overload-k4-overload-outlasts-surge` | In the same company, a replica was not ready in 120 s. The script needs seven idle cores. | Passes alone on `7482bbda`. |
| `history-headers-fill-budget` | On `8721fe39`, it was stopped after 15 minutes. | It got more time, and no more cores: it passes on `7482bbda` in about 25 minutes. Release 0.8.0 took the first 16,000 blocks at the same pace. |

## How the scripts were adapted

No script's verdict was changed, only its way to the scene. That touched 39 files.

| What changed in the product | Adaptation |
| --- | --- |
| `import` needs `stateBegins`. | Files that a script makes get `--trust-marks`. An export is imported without it. |
| `restore` needs a word. | It gets `--force`. |
| A backup in the archive's place must be claimed. | Three scripts run `restore` after they put one back. |
| No timer ends a fork. | Two scripts post with `head=true`. |
| A return needs its marks. | One script gives them. |
| Nodes before 0.8.0 are refused. | The upgrade from 0.6.0 stops the whole fleet. |
| Links are at feature level 3. | The script that speaks a gateway's link sends today's frames. |
| `TOTALS` took the place of `COUNTS`, and merges later. | That script waits for the new index, on a chain that is 260 blocks longer. |
| Blocks have an index of their logs. | The costly search has both topics in each transaction, so that it still lasts until its fault. |

Scripts about stored data ran with builds of 0.4.0, 0.5.0 and 0.6.0.

Two scripts now pass without reaching their old scene. Results from anvil name no block, so `ethereum-pinned-call-sees-next-block` has none to compare.
In `overload-k4-overload-outlasts-surge`, the surge kept the hosts only 30% busy.
