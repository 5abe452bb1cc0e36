# Commands that root ran left an inbox that could not start

Status: fixed

**Found by** the tester of backups, moves and upgrades, a model. After `rotate-key`, `restore` or `grow` under `sudo`, the inbox's own user could not read the new files.

**Cause.** They belonged to whoever ran the command.

**Fix.** Those commands, `import` and `seal` go on as the owner of the inbox's key. Giving the files away afterwards would miss a command that is killed, and have root follow links in a folder that another user controls.

**Test.** `TestCommandsThatRootRunsLeaveTheFolderToItsOwner`, which needs root.

**Cost.** A command that root runs can then read only what the inbox's user can, apart from the backup.
