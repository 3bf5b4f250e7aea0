# Serving clients

**Invariant:** Every request gets a whole, right answer or a prompt refusal, in bounded memory.

**Usual causes:** Queues and buffers without bounds, and deadlines that counted the server's own pauses against the client.

- [One client's pages took old history from every other client](archive-turns-ignore-clients.md)
- [One request for a large account's assets froze each replica that was asked](assets-page-stops-the-loop.md)
- [The shipped balancer files refused a page that took over 2 s](balancers-cut-slow-pages.md)
- [The shipped balancer files ended a browser's stream for good, and refused keys in forms](balancers-end-event-source.md)
- [Behind a buffering filter, `publish -` served a dead branch for 66 s after a fork](buffered-pipe-holds-dead-branch.md)
- [A WebSocket client that read steadily was dropped as silent](busy-websocket-dropped.md)
- [The gateway's cache gave a reply that named no block in the tip's name](cache-names-unnamed-reply.md)
- [ethers' poller threw at a shortening fork, and a send's fate can be unknown](client-failures.md)
- [After a cold start of every node, refusals seemed to take over 2 s, and retried requests failed](cold-start-refuses-late.md)
- [While the archive hung, a costly call waited 10 s for its refusal](costly-call-waits.md)
- [A quiet fleet refused counts until its next block](count-refused-until-next-block.md)
- [A WebSocket's calls got no reply while its server was stopping](draining-websocket-drops-calls.md)
- [An empty line after a body turned an idle connection into a 408](empty-line-brings-false-408.md)
- [The manual overstated what ethers does on a WebSocket](ethers-socket-manual.md)
- [Etherscan's getLogs ignored endblock](etherscan-logs-ignore-endblock.md)
- [A gateway took an idle replica that is far away for an overloaded one](far-replica-seems-overloaded.md)
- [A short page's cursor outlasted a fork that had removed the page's items](cursor-below-its-page.md)
- [The feed ignored a misspelt parameter, so a block that was meant to be staged became the tip](feed-ignores-misspelt-parameters.md)
- [A fork of the fleet's first block stalled subscriptions, and stopped streams with tooOld](first-block-fork-stalls-subscription.md)
- [A fork closed a logs subscription with 1009 though no block was near the limit](fork-closes-logs-subscription.md)
- [A gateway said that the served tip was ahead of the tip](gateway-calls-the-tip-ahead.md)
- [The gateway refused a costly call whose replica died or stalled after its first second](gateway-drops-costly-call.md)
- [One replica without the archive failed a quarter of old JSON-RPC calls at the gateway](gateway-keeps-replica-without-archive.md)
- [With no fault, the gateway refused large pages that every replica would answer](gateway-refuses-large-pages.md)
- [A greedy client starved one address in 32](greedy-client-starves-its-lane.md)
- [A client that closed its sending side got a body that stopped short](half-closed-client-gets-cut-answer.md)
- [A client that pipelined and closed its sending side lost answers](half-closed-loses-answers.md)
- [Histories and counts lacked NFTs, wrapping and creations](history-lacks-nft-transfers.md)
- [While the archive hung, a gateway refused costly calls after up to 3.2 s](hung-archive-gateway-refuses-late.md)
- [Ledger-After could give a rival or a dead branch](ledger-after-and-returns.md)
- [One client's long pages of old history stopped imports, and failed by themselves on a slow archive](long-old-pages-stop-imports.md)
- [A search that was too long for its time was called retryable](long-search-times-out-at-every-try.md)
- [A request's inner calls had deadlines of their own, and other clients' names](inner-calls-start-afresh.md)
- [After a restore, a gateway gave an older block than Ledger-After named](ledger-after-outlives-restore.md)
- [In an overload, a call that changed queues was refused late](moved-call-is-refused-late.md)
- [A hung disk could stop a whole replica, which then refused nothing](hung-disk-stops-replica.md)
- [A silent upstream node stopped a WebSocket's subscriptions and other calls](hung-upstream-stops-websocket.md)
- [One WebSocket frame over 128 KiB broke the connection with no close code](large-message-gets-no-1009.md)
- [A fleet that began late denied history that it never had](late-start-looks-empty.md)
- [A log that was published without `logIndex` was served without one](log-without-index-breaks-ethers.md)
- [`eth_getLogs` said "pruned history" at the last 128 legal heights](logs-fail-at-top-heights.md)
- [With a silent upstream node, look-ups of transactions held up a WebSocket](lookups-stall-websocket.md)
- [Two responses that named one block differed: an error for `eth_call`, and its result](missing-method-names-block.md)
- [The range that `eth_getLogs` told a client to try failed too](named-log-range-fails.md)
- [A replica that had missed a fork told a resumed stream `tooOld`](new-replica-says-too-old.md)
- [Etherscan's newest logs timed out if they had no `logIndex`](newest-logs-never-come.md)
- [The first lane for a WebSocket's upstream calls refused calls, closed sockets and cut sends](node-lane.md)
- [One odd token made all of an account's token balances unanswerable](odd-token-refuses-all-balances.md)
- [Old pages that needed many blocks were refused at every try](old-blocks-read-in-turn.md)
- [While the archive hung, two clients that paged one old history stopped a replica's other queries](old-page-blocks-event-loop.md)
- [A block's receipts could not be had though no transaction of it was too large](one-block-result-too-large.md)
- [One client with no credentials could take service from the rest](one-client-takes-service.md)
- [Requests fail when most replicas are lost and return at once](overload-fails-requests.md)
- [An overload outlasted its surge](overload-outlasts-its-surge.md)
- [A surge under a quota held the tip for 5 to 8 s](surge-holds-the-tip.md)
- [One lost staged block made a busy replica refuse half of its queries](lost-staged-block-throttles-replicas.md)
- [With 400 links, an overload's admitted calls were still late](steering-swings-with-400-links.md)
- [A port that clients flood refuses late](flooded-port-refuses-late.md)
- [Replicas that caught up with a backlog refused most calls until it had ended](backlog-starves-queries.md)
- [A rewind, or a staged block that nobody had, limited queries for 30 s](idle-replica-throttles-queries.md)
- [A very slow replica's calls for old history took so long that clients asked twice](slow-replica-doubles-old-calls.md)
- [After its own pause, a front gave 408 to a request that had arrived whole](paused-front-gives-false-408.md)
- [Behind a balancer, a pinned call still gave a lagging node's error](pinned-call-behind-balancer.md)
- [A pinned call of a method that the node lacks was refused for ever](pinned-call-of-missing-method.md)
- [A pinned call that ran out of gas named no block](pinned-failure-names-no-block.md)
- [A pinned call at an older block read that whole block](pinned-call-reads-whole-block.md)
- [After a restart on a ledger with many logs, histories and counts were refused](restart-refuses-histories.md)
- [A pinned call got the node's "block not found" when the node lagged](pinned-call-error-for-lag.md)
- [On anvil, a pinned call sometimes answered from the next block, and named the tip](pinned-call-sees-next-block.md)
- [A pinned call with a malformed blockHash was answered from another block](pinned-call-takes-any-block-hash.md)
- [A poll for logs up to `finalized` was an error while the mark stood](poll-to-a-mark-is-an-error.md)
- [Etherscan's proxy could not give a block of over 16 MiB](proxy-refuses-large-block.md)
- [A replica that refused every query was ready](ready-while-refusing.md)
- [A large JSON-RPC result ended short, and cleanly, when a fork took its block](result-stops-short.md)
- [A rising cursor could get 409 while its last item was on the chain](rising-cursor-dies-early.md)
- [A rewind closed each replica's port, for 15 s with one slow reader](rewind-closes-the-port.md)
- [With no room for large answers, a batch was told to retry after its transaction had been sent](sent-transaction-refused.md)
- [A stop cut a WebSocket in mid-call](sigterm-cuts-websocket-call.md)
- [A silent upstream node still stalled a busy WebSocket](silent-node-stalls-socket.md)
- [A reader well within its time was dropped just before the end of a large answer](slow-reader-cut-at-end.md)
- [Large mixed batches exhausted a gateway's heap while its upstream node stood still](slow-upstream-exhausts-heap.md)
- [Without a quorum, a WebSocket's call waited 0.7 s for each subscription](socket-call-waits-for-subscriptions.md)
- [A WebSocket gave a dead branch's receipt with no warning](socket-hides-lost-ledger.md)
- [Streams and subscriptions failed at heights with 19 digits](stream-fails-at-19-digit-height.md)
- [A stream opened after a block that was not served yet called that block abandoned](stream-false-fork.md)
- [After a partial return, a stream hid that finalized blocks were undone](stream-hides-undone-finality.md)
- [One plain fork made a stream hide undone finality again](fork-hides-undone-finality.md)
- [Streams misnamed two kinds of fork](streams-misname-forks.md)
- [A logs subscription could not cross a fork that only the archive had](subscription-stalls-on-archived-fork.md)
- [A logs subscription never recovered from a deep fork of full-size blocks](subscription-stuck-after-deep-fork.md)
- [Subscriptions within the documented limits exhausted the heap](subscriptions-exhaust-heap.md)
- [Large answers were cut after status 200 when memory ran short](two-large-results-cut.md)
- [A few WebSockets that sent fragmented messages exhausted the heap](websocket-fragments-exhaust-heap.md)
- [Queries did not give way to imports under a quota, and gave way to a lost block for ever](imports-ignore-the-quota.md)
- [A request could wait for proofs of the tip past its deadline](proof-outlasts-the-deadline.md)
- [One refusal of a shared turn became a call for every client](streams-multiply-an-overload.md)
- [`lost=serve` was ignored beside another parameter](lost-serve-needs-exact-url.md)
- [An Etherscan list of 10,000 rows cost as much as a short first page](long-etherscan-list-costs-a-page.md)
- [A stream sent `finalized` for a branch that the fleet knew to be dead](finalized-sent-while-lost.md)
- [Streams ended because the client whose turn they shared was greedy](shared-turn-waits-behind-greedy-client.md)
- [HAProxy hid a lost ledger, and nginx refused Etherscan's requests in the wrong form](balancers-hide-refusals.md)
- [The example of the deposit recipe left out two of its steps](deposit-example-skips-steps.md)
- [A plain fork that took all of a client's finalized blocks hid their rewind](fork-takes-all-finalized-blocks.md)
- [A long list of old history was refused at every try, with an archive 100 ms away](long-list-reads-run-in-turn.md)
- [A batch with a passed call gave a dead branch's receipt with no warning](unnamed-answer-hides-lost-ledger.md)
- [On anvil, one call gave three results in one block's name](anvil-call-sees-another-header.md)
- [After an edit on anvil, token balances were refused as retryable](anvil-edit-refuses-token-balances.md)
- [A gateway with an upstream node turned "send fewer calls" into "retry"](upstream-hides-too-slow.md)
- [Splitting a request for the upstream node changed its limits, and hid errors of bad input](split-request-changes-limits.md)
- [No check could show that anvil's result was its block's](anvil-names-no-block.md)
- [A pinned call with no gas depended on the node's cap](pinned-call-takes-the-nodes-cap.md)
- [A client's reset during a stall left a replica refusing](reset-stops-the-standby.md)
- [A small page of Etherscan's lists read 1,000 transactions](small-page-reads-a-thousand.md)
