# Tests and tools

**Invariant:** A test fails if, and only if, the product is wrong.

**Usual causes:** Tests shared ports, process ids and other state of the machine.

- [A fault run sometimes failed to start, with `sem_open: File exists`](faketime-semaphore-stops-a-run.md)
- [A test's paused S3 server sometimes answered](paused-server-still-answers.md)
- [A simulated power loss could be aimed at the machine's own disk](power-loss-of-a-plain-folder.md)
- [Tests of recovery had been loosened to fit the rule of 0.5.0](recovery-tests-loosened.md)
- [The status page's test failed now and then, since the browser hung](status-page-test-hangs.md)
- [The suite failed now and then because another socket took a test server's port](tests-lose-their-port.md)
- [A test of a crashed import sometimes saw no crash](crash-point-counts-heartbeats.md)
