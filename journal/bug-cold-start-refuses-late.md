# After a cold start of every node, refusals can take over 2 s

Found by a model that checked 0.5.0 against the promises, with waits of up to 3.9 s. It is still open.

**How it shows.** A model ran `tipfleet chaos` with eight replicas on four cores of a shared machine, and killed every node twice. The
slowest refusal took 3.6 s at 4,000 requests a second, and 3.5 s at 300. A third run, at 300, had a wait of 2.2 s. No answer was wrong
or old.

**Cause, as far as measured.** Each thread's running and waiting times were read from the kernel every two seconds, in the first two
runs. The cores were nearly full from each restart until about 20 s later, at either rate, and the JIT compiler took a quarter of them.
The first late refusal of each run came just as the replicas began to serve. Then the query threads of all fronts together ran for
about 2 s of each sample, and waited 12 to 17 s for a core. A front keeps its deadlines on that thread, so it cannot keep them then.
Single requests were not traced.

**Why it stays.** No fix was built. A thread that only refuses would wait for the same cores, and raising its priority needs
privileges. Nodes that each have a core, as the manual asks, were not measured here.

**Test.** `StarvedFrontIT.aFleetThatStartsColdOnFewCoresRefusesWithinTwoSeconds`, as a known issue. It runs only with `-Doverload=true`.
