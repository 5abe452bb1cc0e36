# A reporter's token reached two things that are not sealed

Status: fixed

**Found by** a model that tested the guards. The token deleted the service's unsealed reply in a stream with a colleague's private tip. It also downloaded a file, with its name, that a source had encrypted with age by itself.

**Cause.** Both checks took a short cut. An unsealed reply needed only the stream's proof, against the manual. A download went by the file's first bytes, where the list goes by its name.

**Fix.** An unsealed reply needs the proof of every tip, as a colleague's does. A download needs both an envelope's name and its start.

**Cost.** A reporter who cannot open one of a stream's tips must leave the service's replies to the operator. `TestWhatCannotBeReadKeepsAReporterFromDeletingNothingElse` had expected the old answer, and now expects the refusal until the tip opens.

**Test.** `TestAReportersTokenDeletesTheServicesReplyOnlyWhereItOpensEveryTip` and `TestAReportersTokenGetsNoFileThatItsSourceHasEncryptedItself`.
