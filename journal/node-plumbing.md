# How nodes talk, tell the time and label their disks

## Messages: CBOR records, not hand-written codecs

The protocol has about thirty message and log types, and they change together with the state machines. A
hand-written codec would state every field three times. The links instead take a sealed interface of plain records,
and Jackson writes it as CBOR with the record's simple name as the tag. Only the permitted records can be read back,
and no byte reaches the decoder before the far end has proved the cluster's secret.

We did not build the hand-written form, so there is no figure for what it would save. The cost that we expected and
designed against is Jackson's first use of a type: a follower that becomes leader would meet each message type for
the first time in the middle of a failover. `Codec` therefore inspects every variant when it is made.

## Three ports a node

| Port | Carries | Protection |
| --- | --- | --- |
| P | queries; or the feed's and the coordinator's API | none for queries; bearer token, and HTTPS beyond loopback |
| P+1 | renewals and grants; or a replica's settled log | the secret, and mutual TLS beyond loopback |
| P+2 | block bytes; or Raft | the secret; blocks in the clear, verified by digest; Raft as P+1 |

We wanted one internal port for a replica. That needs the settled log to be verifiable without TLS, by a hash chain
that ends in the coordinator's state. But a replica replays the log forwards and could check the chain only at its
end, so it would need a backward pass first: 15 million entries for a year. A third port was less code.

Block bytes stay outside TLS so that a relay can send them from the page cache without copying. The handshake is a
challenge and an HMAC, so the secret never crosses that port.

## The lease clock

The first version read `CLOCK_BOOTTIME`, because `System.nanoTime` stops during a suspend. That was half right.
chrony may slew that clock by 8.3%, and the protocol allows 1% of drift. Allowing 10% instead would widen the gap at
each handover by a fifth of its lead, which is several milliseconds of waiting for every request that arrives then.

`MonotonicClock` now reads `CLOCK_MONOTONIC_RAW`, which nothing slews, and adds the time spent suspended
(`BOOTTIME` less `MONOTONIC`). It costs three vDSO calls a request. A hypervisor that freezes the guest's clocks still
defeats it; that is what `--tip-read confirm` is for. No test suspends a machine.

## The data folder's label

A folder is labelled with its format, cluster and owner, so that a node cannot be started on another's data. The
label began as a properties file. The fault runner flips bytes in any file of a node, and a damaged label would have
left the node refusing to start, with no way to tell damage from a wrong folder. The label is now the name of an
empty file, which is also the lock.

## One path for recovery

Our first design copies a RocksDB checkpoint to a replica that is empty or far behind, and fetches blocks for one
that is a little behind. That is two paths, and the first needs its own manifest, verification, resumption and
clean-up. We built only the second: a replica replays a peer's settled log, fetching each block file by digest and
merging it. The price is processor time, since the index is built again; [the figures of 0.4.0](figures-of-0.4.0.md#recovery) give the rate. For a
year of history that is too slow, and an operator should start from a copy of a stopped replica's folder, which any
replica accepts.
