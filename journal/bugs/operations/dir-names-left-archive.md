# `--dir` named an archive that the fleet had left

Found by a model that tested the operator's tools.

**How it showed.** A local fleet was moved to another archive with `backup` and `up --archive`. `import --dir` then wrote to the old one in the fleet's folder, and `export --dir` read it.

**Cause.** A folder named `archive` won over what the nodes had been given, so that a fleet's folder could be moved.

**Fix.** The nodes' setting wins, unless it named the archive beside their own data. It costs nothing.

**Test.** `ArchiveOptionsTest`.
