# A test of a crashed import sometimes saw no crash

Found by the full CI on a busy machine: `BulkImportTest.aRepeatGoesOnWhereACrashStoppedIt` failed at 99%, since the import ended well.

**Cause.** The test counted the writes of a whole import, and crashed a second one at a share of that count. The count included heartbeats, which go by time. If the first import was the slower, the second never reached the count.

**Fix.** The test counts the other writes only. Its shares and assertions are as they were.
