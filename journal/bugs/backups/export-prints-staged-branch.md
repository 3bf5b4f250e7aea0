# `export` printed blocks that were staged for a rewind, and never served

Found by a model that tested rewinds, before any release had them. It posted one block with `rewind=true&head=false`, and `export` printed it as if it had been a tip.

**Cause.** A deep branch goes straight to its final keys. `export` prints a file that the log does not name, since a recovery can take a tip out of the log. It could not tell the two apart.

**Fix.** Before it stores such a file, the feed writes an empty mark under `staged/1/`, which backups copy. `export` refuses a marked file unless the log, a running rewind's plan, a replica's folder or a spare vouches for it.
My first version printed the file if the record or the log could not be read, which took a failure to read for an answer. That is an error too. The refusal names the mark, since a sealed block of a history that a restore gave up may have none of these.

| Lost | Why |
| --- | --- |
| Refusing whatever the log lacks | Tips that a recovery took out of the log would no longer export |
| Deleting the marks at the commit | The feed may die first, and a staged block can also be served by a plain post, so the log must be asked anyway |

**Tests.** `BlockExportTest.aBlockThatWasStagedForARewindIsPrintedOnlyOnceItHasBeenServed` and the three after it; `DeepForkIT`.
