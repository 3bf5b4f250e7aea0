# The last check of release 0.8.0

A model that wrote none of the code listed 288 promises from the documents. A record of clients showed 33 kept, and 74 kept in the part that it checked. It did not try 123, and no record can show 58.

Its recorder ran again on `eae31869`, on seven cores of one machine, for ten minutes: 201,991 answers under 73 faults, with no broken promise. P4 was timed 12 times, and took at most 2.0 s.
The checker caught 233 replies that were spoiled on purpose. That run had no balancer, follower, import, backup, upgrade or overload.

The scripts of earlier bugs ran once each, on `5ff68685` or `82b64280`. Five of them show stated limits. Two failed to set their scene on a busy machine, and passed on a quiet one.
One reported a wrong count after a restore, in some of its runs. Our first guess was a catalog that a killed backup had left. In fact the script's model left out NFT transfers, which counts now include, and it samples accounts at random.

Every batch of fixes still gave new finds to the models that tested it, mostly remainders of the same bug. Those that came too late for a safe fix are [known issues](../docs/known-issues.md).
