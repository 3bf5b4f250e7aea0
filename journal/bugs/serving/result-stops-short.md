# A large JSON-RPC result ended short, and cleanly, when a fork took its block

Found by a model that checked a record of requests against the promises. The manual admitted it. The body had no length, so HTTP showed
nothing.

**Cause.** A later part gave up once its block had left the chain, and the response ended with its connection.

**Fix.** Later parts read the abandoned block, which is still stored. The body is chunked, so a cut shows, and for HTTP/1.0 the
connection is reset. A refused part is asked for again for 60 s, where it was ten times.

**What stays.** A body is still cut, visibly, if no replica gives the next part for those 60 s, or a transaction of over 48 MiB of JSON
comes after the first part. While replicas of 0.5.0 serve, one of them may still give up at a fork.

The first cut cannot be avoided: the status has gone, and waiting for ever would be a hang. The second is a stated limit. Lifting it takes parts that end inside a transaction, or reading the whole block
before the first byte. A transaction's data and member are 16 MiB each at most, so only one at both limits, or with over 100,000 logs, is so large.

**Tests.** In `LargeAnswersTest`, `aResultWhoseBlockIsAbandonedMidwayIsFinished` and `aResultThatCannotBeFinishedCannotPassForWhole`.
They replace a test that demanded the cut.
