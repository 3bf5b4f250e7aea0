# Roles, rotation, and one HTTP stack

Outcome: the role lives in the certificate, tokens are stored as digests, everything rotates together in three steps, and the
APIs moved to Netty because the JDK's stack could do none of it.

## The problem

In 0.4.0 one secret did everything, so a replica that faces the public could publish false balances. Nothing could be rotated
or revoked. Each replica needed a certificate with its own host's name, which rules out autoscaling.

## How a node proves its role

| Option | Why not |
| --- | --- |
| A secret for each role | Whoever checks a secret can use it. A coordinator would be harmless, but a replica checks feeds and coordinators. |
| Tokens signed by the authority | New tokens would need no copying to the nodes, but it is a home-made format, with a signature to check on each request. |
| **The role in the certificate, and for other programs a list of token digests** | Chosen. Only coordinators and feeds need a new list. |

Our own client sends no token under TLS, so a server that it is tricked into calling learns nothing. All replicas share one
certificate that names no host. It is accepted only where a replica is expected, or a replica could pose as a feed to a publisher.

A new service or route is closed to all but coordinators and operators until it names its roles. So a forgotten line fails in
`DeploymentIT`, and opens nothing.

## Rotation

The authority, the secret and the tokens could rotate separately, but that makes three procedures for one purpose. They rotate
as one edition, in three steps: accept both, use the new, drop the old. Two steps are not enough, because folders reach hosts
one at a time. Tokens are derived from the authority's key, so they need no store and rotate by themselves.

Links outlive the certificates that opened them. Leaving them open would let a stolen certificate stay in after a rotation.
Closing them all at step 3 would cut every poll at the same moment. So they close at random times within 20 s, and only a
revocation closes them at once. `DeploymentIT` rotates a fleet with three coordinators under a reader, and no request fails.

A folder that is being copied may lack a file for a moment. A missing list of tokens would have turned the secret back into a
token, and a missing list of revocations would have let everyone back in. A running node refuses both changes.

## The HTTP stack

The JDK's server took its limits from JVM-wide properties, made a reverse look-up for each TLS connection (for which we had
replaced the process's resolver), and had one `SSLContext` for life. Its client refuses any host with an underscore. Jetty or
Helidon would add a framework for a dozen routes. Netty was already there. Handlers still block on a virtual thread, one for
each connection, and read the body as a stream with back-pressure.

**A wrong guess.** We thought that underscores were only a problem in `URI.getHost`. The JDK's host name check refuses them too,
so we compare the certificate's names ourselves. Then curl still failed, with "illegal parameter": the JDK's TLS server rejects a
client whose SNI has one. A process-wide property cured that, until BoringSSL made it needless.

## The cost of TLS on one core

On real machines, TLS handshakes had the most samples in a replica's profile. Searches between replicas then went over HTTP, and
every hedge that was cancelled closed its connection, so a slow moment caused handshakes, which made it slower. A small request
that is given up now keeps its connection for 2 s more. Searches have since moved to links of their own.

The JDK's handshake is also Java code that a replica runs too seldom to compile well. We moved to BoringSSL, and verify each
certificate's chain once. `TlsBenchmark` times both ends together, with the compiler, on a shared and busy machine. The two
changes were not measured apart.

| Call | JDK, one run | BoringSSL, three runs |
| --- | --- | --- |
| On a new connection, the first 100 | 36 ms | 15 to 20 ms |
| On a new connection, after 500 | 8.5 ms | 4.3 to 6.3 ms |
| On a kept connection, warm | 0.32 ms | 0.20 to 0.32 ms |
| A post of 20 MB | 114 ms | 90 to 114 ms |

We expected tenfold, and got two. What remains is spread over compiling, waking threads and setting up channels.

## Ordinary hosts

- **Logging.** Logback's asynchronous appender would do, but adds a configuration framework to each start on one core. A queue
  of 1 MiB in front of standard error is 60 lines, and also covers libraries that print.
- **Heaps.** `-Xmx` in our options beat the JVM's own variables, which come first on the command line. A percentage with
  `ErgoHeapSizeLimit` gives the same heaps on a 4 GiB machine, follows a container, and loses to any `-Xmx`.
- **Native libraries** are unpacked at build time. Looking for a usable temporary folder would have been detection with a fallback.
- **Settings files** were read by `java.util.Properties`, which keeps quotes and trailing comments, eats backslashes and lets a
  repeated name win. No option changes that, so they have a parser of their own.
