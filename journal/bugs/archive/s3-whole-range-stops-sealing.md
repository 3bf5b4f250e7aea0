# A store that gave 200 for a range over a whole object stopped sealing

Found by a model that tested unusual S3 servers. Sealing failed for good with `the archive does not give back block 0`.

**Cause.** A ranged read demanded `Content-Range`. HTTP lets a server leave it out when it gives the whole object, and a small block is read back in one range.

**Fix.** A 200 counts if the range began at 0, and the body is whole and no longer than was asked for.

**Test.** `S3StoreTest.aWholeObjectAnswersOnlyARangeThatCoversIt`.
