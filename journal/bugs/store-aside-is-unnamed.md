# A repeated `import` left a clear copy that nothing named

Status: fixed

**Found by** the tester of backups, moves and upgrades, a model. An import was killed before it changed the settings, and run again. A text that was later deleted stayed in the first copy.

**Cause.** Only `restore` named a store that it set aside, and only that of its own run.

**Fix.** `restore`, `import`, `status` and the log at each start name all that are there. None is deleted unasked, since it may be the only copy of something.

**Test.** `TestEveryStoreThatIsSetAsideIsNamed`, `TestARepeatedImportNamesTheFirstCopyAndKeepsTheMachinesAddress`.

**Cost.** None.
