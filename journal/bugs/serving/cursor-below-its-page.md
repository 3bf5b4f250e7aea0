# A short page's cursor outlasted a fork that had removed the page's items

Found by a model that checked clients' records through rewinds. A page of logs ended at block 461, and its cursor named block 355. After a rewind had removed 461, the next page gave 200, and not `cursor_abandoned`.

**Cause.** A search that finds little ends its page early, and the cursor named the place that it had reached. Going down, that is below the last item. `/v1/transactions` did the same after 1,024 empty blocks, where an ordinary fork was enough.

**Fix.** Going down, a page that has items ends at the last of them. Only an empty page's cursor names where the search stopped. That costs one repeat of the fruitless stretch.

**Tests.** Two cases in `ListsTest` check what the cursor names.
