# A deep post went round the rules of an ordinary one

Found by a model that tested 0.7.0 on real processes. Other content replaced a confirmed block. The last block lost the marks of its first post, and a later fork lost those of the others. A plain post at a second feed never ended a staged branch. A permit for one base admitted a deeper one. An end that overtook its parent lost the ledger.

**Cause.** The log judges ordinary posts, and a deep branch is too long for the log. The feed judged those by what its own process remembered.

**Fix.** A block's mark in the archive says how it was first accepted, and every feed judges by that. The plan keeps each block's marks. Plain posts must trace to the permit's base. An end with an unknown ancestor is retryable while an earlier post is arriving, and for 3 s in any case.

**Cost.** A listing of the archive for each deep block.

**Test.** `PostsAtAnyDepthIT`, which runs one table at depths 5 and 50, through one feed and two.
