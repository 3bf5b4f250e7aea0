# S3's 409 for a conditional write ended `import` and `up`

Found by a model that read Amazon's reference, and shown with a proxy before MinIO. Shares or coordinators that start together all write the marker with `If-None-Match`, and a race there gives 409.

**Cause.** Only 412 was expected.

**Fix.** A 409 is repeated as a 500 is.

**Test.** `S3StoreTest.aConditionalWriteThatMeetsAConflictIsRepeated`. It first passed without the fix: the tests' proxy looked for the header's name in the wrong case. So the older test of a server without conditional
writes had never met its fault either.
