# A restore brought back a deleted `api.token`

Status: fixed

**Found by** the tester of the operator's recipes, a model. It deleted the file to revoke the token, and restored before the next start. The old token still read messages.

**Cause.** A restore gave the folder every file that it lacked.

**Fix.** The token comes back only along with the settings, which shows that the folder was lost. Otherwise the command says that the inbox will make a new one.

**Test.** `TestARestoreBringsBackWhicheverFilesAreLost`.

**Cost.** A service needs a new token if that file alone was lost.
