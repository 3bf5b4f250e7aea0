# Folding two bases that overlapped could stop sealing for good

A model that tested imports saw one begin a base at a lower height while other folds were under way, and asked whether two bases of one index may overlap. A unit test made such a pair.
Every answer was right, but once the pair had been folded into one, a lone replica sealed nothing more.

**Cause.** Catalogs with the same number of entries are listed by the sum of their runs' lengths, which counted the shared heights twice. So the catalog with the merged base listed behind all that it replaced.
If there were six of those, no reader saw it. Its publisher took that for an archive that was put back, and published the same catalog again instead of sealing.

**Fix.** Shared heights count once. A catalog without overlaps has the same name as before.

**Test.** `ImportedPastTest.basesThatStraddleEachOtherGiveRightAnswersAndAreFoldedIntoOne`.
