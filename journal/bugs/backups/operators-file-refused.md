# `backup` and `export` refused the operator's settings file

Found by a model that followed the manual, which says that every operator's command takes `operator.conf`.

**Cause.** A settings file may name only the command's own options, and these two need no coordinator.

**Fix.** They pass over the settings of the other operator's commands, as `publish` does with the follower's. A misspelt name is still refused. It costs nothing.

**Test.** `SettingsTest.backupAndExportTakeTheOperatorsFile`.
