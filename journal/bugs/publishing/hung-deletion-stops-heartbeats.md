# A deletion on a hung disk stopped a feed's heartbeats

Found by reading, and shown by a unit test. A feed whose heartbeats stop cannot tell the leader of a fork that hangs there, so no warning comes.

**Cause.** `Spool` deleted files, and looked for them, under the lock that each heartbeat needs for its list of files.

**Fix.** Under that lock a block is only marked for deletion. A second lock covers the deletion, and a new file of the same name waits for it.

**Test.** `SpoolTest.aDeletionThatHangsHoldsUpNoHeartbeatAndTakesNoFileThatIsPostedMeanwhile`.
