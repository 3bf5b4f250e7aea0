# A feed's bad disk hid some forks, and revived the warning of another

Found by models that tried to break [the warning of an unfollowed fork](unfollowed-fork-is-silent.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A return or a deep fork was posted to a feed whose disk failed or hung. After 45 s the dead tip was served with no warning. | Only a new block that could be attached was offered. | `ForkOffers` judges every kind of post before the disk is touched. A block that hangs from nothing counts once the settled log is known to lack it. |
| The same while `publish` staged a branch, or while the archive was away. | A staged block may be a mere rival. | `publish` reports the fork from a thread of its own. If it gives up, it first reads on, to see whether blocks with `"head": false` lead to a head. |
| A fork's post hung, and the publisher reported that the ledger was back. `Ledger-Lost` came 30 s later. | Each heartbeat offered the fork again. | An offer has its post's age, and the leader drops one from before the last such report. |
| A late copy of a rewind's last post got `head_moved`, and raised the warning. | Its check offered the fork without looking at `afterOrder`. | It looks. |

**Rejected.** A new order for the head at each report would make old offers stale too, but would also refuse every other publisher's `afterOrder`. Taking `head=false&after=` for a fork would warn of a rival that is staged early. Our first fix did so for a failed post with `rewind=true`, and a model showed the false warning.

**Tests.** `FeedNodeTest.aFeedWhoseDiskFailsOffersAReturnAndADeepForkButNoOldBlockOrStagedRival` and the test after it, and `CoordinatorTest.aHungForkRaisesNoWarningIfTheLedgerCameBackAfterItWasPosted`.
