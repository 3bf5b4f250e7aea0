# Publishing

**Invariant:** The head follows the ledger whatever the order, delay and repetition of posts, and an accepted block is not lost.

**Usual causes:** The ledger's state was inferred from a post that did not state it, and a late post looked like a new one.

- [A silent pipe left a dead branch served, unless its fork was new and shallow](silent-pipe-serves-dead-branch.md)
- [A repeated line made `publish` serve half a fork](repeat-on-a-pipe-ends-fork.md)
- [A post just after `rewind` got `fork_too_deep`](post-overtakes-permit.md)
- [A feed's bad disk hid some forks, and revived the warning of another](bad-disk-and-fork-warnings.md)
- [A feed with a slow link to the leader split a burst](slow-link-splits-burst.md)
- [The fleet asked for the repeat that split a burst](asked-for-repeat-splits-burst.md)
- [The tip stood while no replica reached the feed in use](unreachable-feed-stops-tip.md)
- [An operator's permit took a branch that the ledger had left](permit-takes-left-branch.md)
- [A rewind's last post could get the 409 of an old check](stale-check-refuses-branch.md)
- [Polls at one feed hid a burst's next post there](polls-hide-next-post.md)
- [A rewind's first 2 s were refused as `coordinator_unreachable`](rewind-begins-with-wrong-refusal.md)
- [A return to the tip that a rewind left was not followed, or lost its marks](return-to-left-tip.md)
- [A block that had got 202 was lost with its feed's disk, and `publish` did not post it again](accepted-block-lost.md)
- [`publish -` ended a branch while its next block was half read](branch-cut-while-block-arrives.md)
- [`finalized` fell at a fork, and the shorter deposit recipe credited deposits twice](finalized-goes-back.md)
- [A fork of a young fleet's first block raised no alarm, unless the post had `current=true`](first-block-fork-no-alarm.md)
- [A fork that replaced the fleet's first block stopped the follower, with no alarm](first-block-fork-unnoticed.md)
- [A late post of a losing block replaced blocks that had been served as finalized](fork-replaces-finalized-block.md)
- [A report on the head counted as a copy of it](head-report-counts-as-copy.md)
- [A known block's post got 202 with a mark above the block](known-block-takes-impossible-mark.md)
- [A late post with an old `after` made a healthy fleet say `Ledger-Lost`](late-post-false-ledger-lost.md)
- [A late repeat of a spent block made the whole fleet say that it had lost the ledger](late-post-ledger-lost.md)
- [A late report on the head raised a false `Ledger-Lost`, or ended a true one](late-report-on-the-head.md)
- [`Ledger-Lost` went missing in four ways while the head was still dead](ledger-lost-goes-missing.md)
- [After a follower's restart, a false `Ledger-Lost` stayed until the next block](ledger-lost-outlives-restart.md)
- [Once a fleet had evicted old headers, an outage of the archive stopped its tip at some block](old-fleet-stops-without-archive.md)
- [A repeat by the last release's `publish` made an upgraded fleet say `Ledger-Lost`](old-publish-replay-says-ledger-lost.md)
- [A payment that is on both branches vanishes while a fork is posted block by block](payment-vanishes.md)
- [A running feed deleted a block right after its 202, while other posts were being refused](publish-feed-deletes-accepted-block.md)
- [`publish` got 413 for a block whose JSON was just under the limit](publish-json-grows-past-limit.md)
- [A late repeat of a block that had got 202 was refused, and every answer then said `Ledger-Lost`](publish-late-repeat-raises-ledger-lost.md)
- [A block whose file had vanished from a running feed was never listed as `missing`](publish-lost-file-never-missing.md)
- [`publish` posted nothing if the temporary folder was read-only](publish-needs-temporary-folder.md)
- [`publish` could end with `head_moved` when a feed's view was one block old](publish-old-view-ends-stream.md)
- [After one fork, `publish -` on a live ledger moved the tip only every 33rd block, for good](publish-pipe-holds-tip-after-fork.md)
- [A new fleet's first branch got 409, yet its last block was served without its first ones](publish-refused-first-branch-starts-midway.md)
- [While one feed was silent, a publisher did not ask the other again](publish-silent-feed-blocks-retries.md)
- [Unfinished staged branches filled the replicas' disk budget, and the tip stopped for good](publish-staged-branches-stop-the-tip.md)
- [One post that got 202 crashed most coordinator nodes for good](publish-staged-first-block-kills-coordinators.md)
- [While no replica served, a staged run could be of any size, and the tip then stopped for good](publish-staging-unlimited-while-replicas-down.md)
- [`?wait=tip` answered `tip` before the block was served](publish-wait-answers-before-served.md)
- [`?wait=tip` answered `abandoned` for a final block of a ledger that never forked](publish-wait-says-abandoned.md)
- [After the coordinators were restored, `Ledger-Lost` was gone for good](recovery-forgets-ledger-lost.md)
- [A block was served though every post of it had got 409](refused-post-is-served.md)
- [A restart of the feed forgot that a post was to mend the archive](restart-forgets-mending.md)
- [After the ledger returned to an abandoned block, the fleet served the other branch without a warning](return-not-served.md)
- [When the ledger returned to a block that had settled as abandoned, the alarm was never raised](return-to-settled-no-alarm.md)
- [While the archive hung, a new block could take a settled block's hash](reused-hash.md)
- [The follower could raise `Ledger-Lost` only if it could post some block's exact content](revert-to-first-block-no-alarm.md)
- [When a served block's copies were gone, the fleet stood still and never asked for it](served-block-gone-not-missing.md)
- [A publisher that vanished in the middle of a post kept its share of the feed's memory for two minutes](vanished-publisher-keeps-reservation.md)
- [`?wait=tip` answered `abandoned` for a final block after its feed had been cut off](wait-tip-false-abandoned.md)
- [After 257 rivals at one height, a dead branch was served for good](rivals-at-one-height.md)
- [A staged rival, or an ancestor of the first block, raised `Ledger-Lost` on a healthy fleet](staged-rival-raises-ledger-lost.md)
- [A feed could call the hash of an imported block new](index-ignores-imported-past.md)
- [A pause of the coordinator served half of a burst](burst-split-by-fault.md)
- [While no replica served, a post's second copy could be in the feed's own zone](second-copy-in-the-same-zone.md)
- [One feed's trouble served half of a burst](feed-trouble-splits-burst.md)
- [A fork with no room to be staged was served in part](lack-of-room-splits-fork.md)
- [A fork that the fleet could not follow raised no warning](unfollowed-fork-is-silent.md)
- [An earlier provisional block ended a lost ledger](old-rival-ends-lost-ledger.md)
- [`publish` raised `Ledger-Lost` for a fork that it then followed](publish-raises-ledger-lost.md)
- [A deep block's 202 had one copy](deep-block-has-one-copy.md)
- [A deep post went round the rules of an ordinary one](deep-post-skips-rules.md)
- [Two publishers cancelled each other's rewind](rewinds-cancel-each-other.md)
- [One damaged object blocked a rewind](bad-object-blocks-rewind.md)
- [A head that was overtaken unserved lost its second copy](overtaken-head-has-one-copy.md)
- [A refused file counted as a 202's second copy](refused-file-counts-as-copy.md)
- [A return to the branch that a rewind left raised no alarm](return-gets-unknown-parent.md)
- [During a rewind, a report of a lost ledger got 200 and was ignored](report-ignored-in-rewind.md)
- [A repeated post got the wrong status](repeat-gets-wrong-status.md)
- [A hung replica made the feed call abandoned blocks `tip`](hung-replica-calls-dead-block-tip.md)
- [On a pipe that never rests, `publish` could hold or cut a fork](busy-pipe-holds-or-cuts-fork.md)
- [A slow repeat split a burst, and overlapping repeats held one](repeats-split-or-hold-burst.md)
- [The warning of a waiting fork was missed, or false](fork-warning-missed-or-false.md)
- [Under a permit, posts sent ahead were slow, and then refused for good](deep-posts-ahead-are-refused.md)
- [`publish` could post a second starting state](publish-takes-second-state.md)
- [`publish` can post a second starting state](publish-takes-second-state.md)
- [A repeat made up for a refused block, and split its burst](repeat-forgives-refusal.md)
- [A burst was split when its blocks shared requests](shared-request-splits-burst.md)
- [A feed that could take no post vouched for the publisher's silence](deaf-feed-vouches-for-silence.md)
- [A fork that got a 409, or met a restart, raised no warning](rejected-fork-is-silent.md)
- [A return by rewind lowered the marks, or waited for the next block](return-lowers-marks.md)
- [A late block of the old branch ended a lost ledger](late-post-ends-loss.md)
- [A post that was cut off in mid-body held a fork for 19 s or more](half-sent-post-holds-fork.md)
- [A deep block that did not fit its parent was stored, and spoiled its branch](misfit-deep-block-is-stored.md)
- [An archive that failed now and then kept a rewind's check from ending](flaky-archive-restarts-check.md)
- [The tip stood though a block had two copies](second-copy-out-of-reach.md)
- [A late report of a fork could undo the word that the ledger was found](late-fork-report-warns.md)
- [A return to a branch that was left long ago lowered the marks](return-finds-marks-forgotten.md)
- [A repeat splits a burst if the leader has not heard of a refusal](unheard-refusal-splits-burst.md)
- [A restart of the next leader delays the warning of a fork](restart-delays-fork-warning.md)
- [A deletion on a hung disk stopped a feed's heartbeats](hung-deletion-stops-heartbeats.md)
- [Each deep post with one mark looked up the settled blocks below it again](marked-deep-posts-repeat-look-ups.md)
- [A cut-off feed read a whole block before it refused it, and split a burst](cut-off-feed-reads-first.md)
- [A recovery from a replica's chain forgets which feeds a burst waits for](recovery-forgets-burst-feeds.md)
- [A shallow fork back to blocks that a rewind had left needs an operator](shallow-return-needs-rewind.md)
