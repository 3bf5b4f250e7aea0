# Stores that are versioned, distant or busy

## Delete markers

**Problem.** A versioned bucket keeps a marker for each deleted key, and a listing passes all those before its last result. A server looks one key ahead, and a listing
that finds too few keys goes to the end of its prefix. The fleet deletes 1,350 catalogs, 43,200 records and up to two million parts a day. After about 200 days' worth,
a busy MinIO took over 5 s to list the catalogs, and nothing more was sealed.

| Option | Verdict |
| --- | --- |
| A lifecycle rule that expires markers | Advised, but a fleet must not stop for want of it. |
| Longer timeouts | The markers grow without bound. |
| A lasting key now and then, for listings to stop at | Those grow without bound instead. |
| Never running out of live keys in a routine listing | **Chosen.** |

- **Catalogs.** Ten stay, and six are read, which is fewer than a fleet of 0.6.0 that has stopped still has. The collector lists older ones by key prefix, 4,096 entries of the log at a time, until a span is empty.
- **Records.** 128 stay. The leader lists the newest 96, and remembers them until they are old. It lists them all once, for what its predecessor left, and goes on if that fails.
- **Runs.** Old catalogs name the replaced runs, so the collector lists only their folders. A sweep of all runs, for those that no catalog names, may fail, and takes a thousandth of the time at most. A daily sweep came first, and left late uploads lying for a day even where listing costs nothing.

`DeleteMarkersTest` counts the markers that each listing would pass, since a quiet machine lists too fast for a timed test.

## Round trips

With the store 100 ms away, three blocks a second were sealed: a segment took about 100 requests in a row. Its blocks were read back and looked up four at a time, which
suits 20 MB blocks. Now about 64 MB of them are read at once, and all look-ups and the listings of a segment's runs go side by side.
In one run of five blocks a second for 270 s, the tip ended 0.2 s behind, with 1,279 of 1,350 blocks sealed. Earlier runs had ended 43 to 51 s behind.

## Throttling

Each request had three attempts. With a third throttled, one in 27 failed, and a step of sealing needs hundreds to succeed. Remembering each step's progress would touch every
job. Ten attempts, for 429 and 503 alone, leave one failure in 59,000. Queries' reads have [a budget](bucket-client.md) as well.

## Refusals

An object that kept failing while the marker answered counted as damaged, even with the 403 of cold storage. Treating that as an outage would stop sealing or the scrub at
one object for ever, and some stores do report damage with 500. So such an object is still replaced when a sound copy can be made, which does no harm. What changed is the
conclusion where none can: it is not called lost, its parity is not deleted, and a restore does not pass over it to an older record.
