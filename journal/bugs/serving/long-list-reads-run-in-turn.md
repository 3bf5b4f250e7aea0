# A long list of old history was refused at every try, with an archive 100 ms away

A model that tested the clients saw Etherscan's default `txlist` refused three times, and suspected the machine's load. It repeated in 14 of 14 tries, each after about 1.4 s.

**Cause.** One search of an archived run read its pages in turn, up to 16 KiB at a time, and all of those reads share one deadline. Oldest first, it steps back five short pages at a time, so 1,000 entries took up to 20 reads.
Newest first, an account's whole transactions did the same. My first guess, the look-ups of the rows' headers, was wrong.

**Fix.** From its third read of a part, a search reads ahead in its direction: 64 KiB, 256 KiB, and then 1 MiB. Those lists now take at most five reads. The same `txlist` is told to ask for less after 8 s, and one of 200 rows is answered in 1.4 s.

**Cost.** Such a search may fetch about four times what it uses.

**Test.** `LongListTest`.

**A suspicion that did not hold.** Logs that were published with no `logIndex` read their blocks in turn, to be numbered. At 100 ms a read, 2 of 12 lists of 100 to 600 such logs were refused after 11 s, and 4 more within 2 s.
Each was answered at its second try, since short reads are kept for a minute. Lists of 1,000 were answered or told to ask for less.
