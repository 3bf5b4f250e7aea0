# An import deleted or overwrote the history of another import, or of a fleet

Found by a model that tested imports in release 0.7.0.

**What happened.** Three ways. A slow import deleted 296 of the 319 run files of one that had overtaken it. Another overwrote the pages of the log, so `export` printed its faulty blocks. Both said "Imported". A third did both to a fleet that was founded beside it.

**Cause.** Nothing owned the archive. An import looked for rivals only at its start and its end, and its passing runs had the same names as anybody else's.

**Fix.** Each import first writes a [manifest](../../import-manifest.md), and a founding writes a mark. An import's runs have names of their own, and it writes pages only after a decision that no other import can undo.

**Cost.** A repeat after a kill waits 6 s. An archive on which `--create` has run takes no first import.

**Test.** `ImportFaultsTest`.
