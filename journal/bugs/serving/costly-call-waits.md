# While the archive hung, a costly call waited 10 s for its refusal

Found by a model that checked a record of requests against the promises. The manual admitted it. Each such call also held one of the
two threads for costly calls.

**Cause.** Every read of the archive inherited the call's deadline.

**Fix.** Each wait has 0.85 s, and more for a large read (`HistoryWait`). A reader that gives up on one source and tries another is
stopped, or two waits would pass 2 s. Refusing from the event loop alone was rejected, since the thread would stay blocked.

**Cost.** An archive that takes over 0.85 s for one small read now fails a costly call, as one that takes 1.25 s fails any other. A
read of 16 MB is refused only after about 1.9 s, and a gateway asks a second replica first.

**What stays.** A batch that works on recent blocks for over a second, and then needs the archive, is refused after over 2 s. Whether a call needs the archive shows only when it runs: a look-up by hash is recent or old by its result.
Refusing costly calls as soon as the archive is known to hang would refuse those that never need it. Skipping the wait would save 0.85 s, but the work alone may take 8 s, and one slow read would then fail other clients' calls. `OffloadTest` expects this to fail.

**Tests.** In `OffloadTest`, `aCostlyCallGivesEachWaitForHistoryASecondAndNotItsWholeTime` and
`aCostlyCallWhoseReadsOfHistoryGoOnIsAnswered`.
