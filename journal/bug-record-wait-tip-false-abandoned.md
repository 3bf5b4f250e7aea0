# `?wait=tip` answered `abandoned` for a final block after its feed had been cut off

Found by a model that checked a record of clients' requests. It is [the bug of the paused
feed](bug-publish-wait-says-abandoned.md), reached through a partition, and has the same fix and test.
