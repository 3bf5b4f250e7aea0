# A return to the branch that a rewind left raised no alarm

Found by a model that tested 0.7.0 on real processes. Its next block got `unknown_parent`, even with `current=true`.

**Cause.** A rewind settles abandoned blocks far above the root, and the chain forgets them.

**Fix.** The feed looks an unknown parent up in the settled log, and has the post judged as too deep.

**Test.** `RewindTest.aChildOfAForgottenAbandonedBlockIsAForkThatIsTooDeep`.
