# One lost staged block made a busy replica refuse half of its queries

Found by a model that tested [the pause for imports](surge-holds-the-tip.md), which had caused it. A feed died with the only copy of a staged rival, while the replica's core was busy.

**Cause.** The pause counted staged blocks as missing. It ends after 30 s in which nothing is stored, but each new head was stored.

**Fix.** Only the head's branch counts, and the 30 s are those of its oldest missing block. So a burst's blocks make links pause only once they lead to the head.

The same model read that `SocketBacklog` took two pauses of a quiet port for one flood. It now forgets after a second without requests.

**Tests.** `ImportProgressTest`, `ImportStateTest` and `LapsTest`.
