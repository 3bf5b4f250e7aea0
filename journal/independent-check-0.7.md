# The independent check of 0.7.0

A model that wrote none of the code recorded what clients sent and got, and compared each reply with its own model of the ledger. The results are model-checked.
**The check is incomplete.** It ran on `18fa91a0b`, before the last fixes, with small blocks and on four overloaded cores, so it proves no deadline.

| Run of about seven minutes | Answers | Faults | Rewinds |
| --- | --- | --- | --- |
| An upgrade from 0.6.0, one node at a time, then two floods of requests | 25,978, of which 16,305 during the upgrade | 14 | 3 |
| Three zones, five coordinator nodes and six replicas | 20,326 | 13, of which 4 took a zone | 6 |

No answer differed from the model or from another at its block, and none came from an older tip. A time limit cut off both runs' checks of `export`.

## What it flagged

- In the upgrade, the checker reported 361 times that a block in the middle of a burst was the tip. At least 200 were at feature level 0; the others' times were not logged. The run with zones had none.
- Five refusals took over 2 s, and a gateway refused three requests with no fault to excuse it. The overloaded cores may explain these.
- A replica folder from a restored clone stops the real fleet at its next restart, with an alarm that asks for `tipfleet restore`. The clone's block is not served, but a stray folder should only stay out. [No design can do that](bugs/recovery/rehearsal-folder-erases-tips.md).

Of 142 scripts that show earlier bugs, 77 ran, on `ca388567`. Of those, 63 passed, two showed stated limits, and 12 gave no verdict. Repaired copies of two scripts passed later.

## Not checked

The deposit recipe through rewinds, since the checking client had a bug; P4's times; power loss that drops unsynced writes; and, under load, imports, an S3 archive and the folders of 0.4.0 and 0.5.0.
