# Starting on one core

**Problem.** A killed replica should serve again within 10 s. On real one-core machines it took 17 to 42 s. A new fleet had
no tip to warm up on, so its first seconds had a p99 of 477 ms. And after the 5 s warm-up the optimising compiler (C2) still
took 2.7 s of the next 8 s of traffic, at the queries' priority.

Every figure is one run, on one core of a virtual machine that other work kept at a load of 20 to 35, with 25 MB blocks. The
same start varied by over a second, so only the larger differences mean anything.

## Where a start went

A replica listened after 3.7 to 6.1 s. `perf` on one such start:

| Share of the core | |
| --- | --- |
| The kernel clearing fresh pages, for a heap of 256 MB touched in advance | 24% |
| C2, mostly on code that runs only at the start: jar manifests, method handles, the class-file writer | 19% |
| The quick compiler, C1 | 14% |
| Interpreted and compiled Java, and loading 5,600 classes | 21% |

The first row was a surprise. On these virtual machines the host must supply a page at its first touch, which costs up to
10 ms a megabyte. The class log showed another second going to the command-line library, describing 18 commands to run one.

## Options

| | Listening | Serving | Warm-up over, from its start |
| --- | --- | --- | --- |
| Before (`72ca673`): warm up on the tip for 5 s, after catching up | 3.7 s | 9.7 s | cut short |
| Built-in ledger, C2 at nice 10, first heap of 96 MB, one command described | 3.0 to 3.9 s | 6.8 to 7.8 s | 10 to 13 s |
| The same, pausing for as long as each batch took | 3.0 s | 6.8 s | 27 s |
| With the JDK's ahead-of-time cache, classes only | 2.3 s | 6.9 s | 15 s |
| With its method profiles too (**chosen**) | 2.3 s | 6.8 s | 11 s |

"Serving" includes the wait for the warm-up, 5 s unless it ends sooner. Only the first row had blocks to catch up on. With
blocks arriving, later builds served after 6.1 to 7.7 s.

- **A built-in ledger** lets the warm-up begin with the process, so it overlaps catching up and needs no tip. It uses the real
  store, gate and server, so no call site meets a second class later. We feared that twelve tiny blocks would teach the compiler
  the wrong things. After the whole warm-up, C2 took 0.7 s of the first 10 s of real traffic, on a still ledger.
- **Two limits became one.** The replica alone decides how long to wait. The rehearsal carries on behind it until the compiler
  is quiet.
- **Pausing** was meant to leave the core to C2. It mostly left it idle.
- **The cache** saves 1.6 s of the start, and the main thread's time falls from 2.4 to 1.1 s. The profiles' gain is within the
  noise. The JVM accepts the cache after the folder has moved, and refuses it, with a warning, once a jar's time has changed. It
  fits one build of the JDK, so it is made on installing and not shipped. The launcher does not make it, since it takes 45 s.
- **C1 alone** listened 0.9 s sooner, but [halves the highest rate](one-core-serving.md). Raising C1's thresholds halved its time
  at the start, and the start was no sooner.
- **A young generation of 32 MB** made the start cheaper, and a 4 to 6 ms collection came twice a second at 16,000 requests/s:
  over 1% of the time, which is the p99. With 80 MB and early promotion it is 2 ms once a second.

C1 keeps its priority, because code that waits for it is interpreted. The JVM's own priority options treat both compilers
alike and also raise its other threads, so the replica finds C2's thread in `/proc`.

## What went wrong

- The rehearsal's server had the ordinary limits. On two cores shared with six busy loops it took its own starvation for
  overload, refused a query, and so ended the warm-up. Its limits are now minutes.
- A starved low-priority thread could hold up a collection, and with it the lease. In that same test no safepoint took over 5 ms
  to reach, no query was refused, and the slowest took 0.2 s.
- Some of the 477 ms may have been the client. Started with no warm-up of its own, it shows a p99 of 360 to 440 ms against a warm
  replica.
- Compiled code is still thrown away some 40 times in the first minute, at branches that the rehearsal never takes: a cursor on
  an abandoned block, a first read from disk. Turning speculation off gave p99s of 13 and 1,065 ms at 20,000 requests/s, against
  8 and 1,524 ms. That shows nothing, so it stays on.

## Five seconds were too few for a starved process

A soak with power losses broke P3 and `SERVICE` after two restarts of the whole fleet, on crowded cores where the warm-up took up to 38 s
([final-check.md](final-check.md)). Replicas had joined after their 5 s, cold. A replica now waits for 2,000 rounds, or 9 s. On a core of its own
it serves after 6.8, 7.1 and 10.7 s in three restarts. The failure was never reproduced, so we do not know that this was its cause.
