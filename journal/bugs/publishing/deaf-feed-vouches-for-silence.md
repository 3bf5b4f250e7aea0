# A feed that could take no post vouched for the publisher's silence

Found twice by a model that tested forks on real processes. One feed had been told to stop, and had closed its port. At another the disk hung, and eight retries took all the carriers of its virtual threads.
Both went on saying that no post was arriving, so a burst was split. The second also read no later fork, and the dead branch was served in silence.

**Cause.** Heartbeats come from the event loop, and said nothing of whether a post would have been noticed.

**Fix.** A feed holds the branch from the moment that it begins to stop, and while a probe on the requests' threads is overdue. Posts write on platform threads, and are refused once a write has hung for 10 s.

**Cost.** Each write of a post changes threads. We did not measure that.

**Tests.** `ArrivalsTest.aFeedThatWouldNotNoticeAPostVouchesForNoSilence` and `DiskCallsTest`.
