# The second catalog

**Problem.** Release 0.6.0 cannot decode a catalog that names a sixth kind of run, and takes every kind to cover every height. Three coming features each change the catalog:
a base for old history, imports below the first block, and rewinds. All must keep the rule that any two catalogs can be joined, since that is why publishing needs no lock.

## Built

| Need | Design | What lost |
| --- | --- | --- |
| Covered heights | They are those of the index's runs, gaps included. Searches and merges go only from a run to the one that touches it | A stored range for each kind says the same twice, and cannot describe the gap that an older release leaves when it seals a segment |
| Unknown kinds | They join like any others. `Catalog.runs()` hides them, so only code that asks for `allRuns()` meets them | Opaque bytes for each kind cannot be joined by a reader that lacks the kind |
| Numbers of a kind's own | A list on each run, so a base's numbers are replaced with the base | A list on the kind needs a rule for joining |
| A lower first block | A join takes the lower | |
| Order of names | Covered heights come before the count of runs | In format 1 fewer runs list first, so on a quiet ledger a catalog that fills in an index would sort behind the few that are read |
| Changing format | Format 1 fills up the newest few. There is no switch to crash in | Always listing both costs a request for ever, and walks a versioned bucket's delete markers |

Runs stay under `runs/1/`, since their format has not changed. A kind with other files can use its run's folder as it likes: backups copy that folder unread.

## Designed for later features

Each was to be a component added to `StoredCatalog`. An older reader ignores and drops such a component, so one that ships after 0.7.0 needs the next feature level.

**A run that is valid only up to a height** has [since been built](truncated-runs.md).

**Retiring a kind's old runs**, when another kind takes over, as a hash index would from `TRANSACTIONS`. Leaving them out does nothing, since a join brings them back. Store a floor for each kind's name,
join floors by their maximum, and drop runs that end below. Count the retired heights as covered in the name, and let the collector treat such runs as replaced. [The hash index](bases.md) turned out not to need this.

**Imports below the first block** were [built another way](bulk-import.md#below-a-running-fleet). In this design, the importer publishes the lower `first` with runs of every kind. Today reads take their bottom from the catalog, so that would turn a 404 into a 200 at one tip.
The bottom must first come from a mark on the snapshot's block. Imported records need negative sequences, which the log hash leaves out. `BALANCES` is left alone, so its searches must stop at the old first height.

**Filling in an index.** Cut runs for its gaps and publish them. Two replicas that saw different gaps may seal merges that overlap in part. Searches clip those, but they are never merged again, so a loader
should publish a whole gap at once.
