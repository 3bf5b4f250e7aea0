# Imports do not guess at starting states

**Problem.** A starting state with no mark [has the bytes of a plain block](bugs/history/unmarked-state-revives-account.md). Release 0.8.0 read back blocks that looked like one, and refused those that repeated most recent accounts. It missed small states and states in parts, and an expected failure showed a dropped account keeping its balance.

**Decision.** A file's first block must say whether a state begins there, which shows that its writer marks states. Every block of an export says so. `--trust-marks` is the operator's word for any other file.

| Option | Verdict |
| --- | --- |
| Guess better | No rule can: two fleets of 0.7.0 exported the same bytes for different ledgers |
| Require `"stateBegins": true` on each file's first block, as the trial did | Every split export would need the option, so operators would always give it |
| Require the member on every block | It would also catch a marked and an unmarked file that were joined with `cat`. But a user's own writer would have to change every line, and not one |
| **Require `true` or `false` on the first block** | Split exports need nothing. The check comes before that file's first upload |

**Two changes from the trial.** It refused every `stateAssumed` above older blocks. But a fleet with two unmarked imports exports just that, so the exact check stays (`AssumedStates`): it refuses only where the two meanings give different balances.
And `false` gave a new way to a wrong answer, which the trial could not have: the later half of a split export, imported alone, would have had its first block taken for a state. That is refused, with or without the option.

**Cost.** About 20 bytes a line, or 30 a binary block. Each file's first block is encoded twice. An import no longer lists each block's accounts that no transaction names.

**Scripts of earlier bugs.** About 24 import unmarked files. Of those, these were run with `--trust-marks`, and passed: `answers-older-import-revives-deleted-account`, `ops-backup-forgets-finished-import`, `ops-backup-refuses-operators-file`, `ops-corrected-import-is-ignored`,
`ops-export-hides-imported-balances`, `ops-import-into-backup-stops-queries`, `second-killed-backup-spoils-good-copy` and `store-put-back-loses-imported-past`. The rest were not run with it.

**Tests.** In `StartingStatesTest`: `aFileWhoseFirstBlockHasNoMarkIsRefusedUnlessItsMarksAreTrusted` and `anExportThatIsSplitAtEveryBlockNeedsNoOption`. Three tests of the guess went with it.
