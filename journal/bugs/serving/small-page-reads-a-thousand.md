# A small page of Etherscan's lists read 1,000 transactions

**Symptom:** a page of two rows took 1,003 reads of the archive, and on busy cores told its client to ask for less.

**Cause:** if the list hid an item of the first step, the second step had the longest length.

**Fix:** each step is twice as long as the one before (`4cf4aec3`, `NumberedPageTest`). That page takes 7 reads. The short steps count against the limit of 200, so a page of one row now gives up after about 192,000 hidden items, where it passed 199,000.
