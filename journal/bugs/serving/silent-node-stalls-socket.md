# A silent upstream node still stalled a busy WebSocket

Listed by a model that read the journal, as what [the lane](node-lane.md) had left. Each of a socket's calls for the node waited its own 10 s, and behind 16 KiB of them the replicas' calls were not read.

**Fix.** A lane that has not moved for a second refuses what does not fit, so reading goes on. The calls that sat through one wait of 10 s are refused unbegun. A lane that moves still holds its client back, and refuses nothing.

**Rejected.** A deadline from each call's arrival would refuse the end of a long run of sends to a healthy node.

**Test.** `SocketLimitsTest.aSilentNodeCostsASocketOneWaitAndKeepsNoCallFromTheReplicas`.
