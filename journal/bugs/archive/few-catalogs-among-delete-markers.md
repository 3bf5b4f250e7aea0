# In a versioned bucket, sealing could stop while there were fewer than seven catalogs

Known since a model tested versioned buckets. A listing of six catalogs looks for a seventh, and so passed every delete marker behind them, and timed out. Nothing is published without a listing, so there never was a seventh.

**Fix.** After a failed listing, a replica that holds a lease lists one span of keys at a time, down from the chain's last entry, until there are seven.

Always listing by spans was rejected. It costs several requests for each look, and a reader with no chain or an old one does not know where to begin.

That left `backup`, `export` and `restore` failing, above all on a copy, which keeps only two catalogs. After a failed listing they now ask for one key, which ends at the second catalog, and go down by spans from there.
A backup's other listings may take an hour for each page.

**Test.** `DeleteMarkersTest.sealingGoesOnWhileTheCatalogsAreTooFewToEndAListing`, and `RepeatedBackupTest.aCopyAmongDeleteMarkers...`.
