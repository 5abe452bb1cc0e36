# After `import` on a second machine, no source reached the inbox

Status: fixed

**Found by** the tester of backups, moves and upgrades, a model. The import ran in the folder with `own_address`.

**Cause.** A lone inbox could not have that setting, so `import` dropped it. Sources then knew only the address of the machine that was gone.

**Fix.** A lone inbox may have `own_address`, and `import` keeps it. Sources learn it from the consensus, as before.

**Test.** `TestARepeatedImportNamesTheFirstCopyAndKeepsTheMachinesAddress`.

**Cost.** None.
