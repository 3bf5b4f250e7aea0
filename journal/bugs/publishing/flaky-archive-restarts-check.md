# An archive that failed now and then kept a rewind's check from ending

Found by a model that made 4% of S3 requests fail. One rewind had not begun after 100 s.

**Cause.** A check remembers the blocks that it has read back. But one error made it read the settled log again, list the parity again and write the plan again, which takes tens of calls in a row.

**Fix.** Each of those calls is tried three times.

**Test.** `FeedNodeTest.aRewindsCheckEndsThoughEveryTenthReadOfTheArchiveFails`.
