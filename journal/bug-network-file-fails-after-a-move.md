# After the authorities had moved, `network-file` failed for good

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/07. Sources still worked with the file, but the monthly renewal timed out on the old addresses.

**Cause.** The renewal asked only the file's authorities.

**Fix.** If none answers, it asks the file's entries, as a relay does.

**Test.** `TestANetworkFileIsRenewedAfterEveryAuthorityHasMoved`.

**A case that the fix missed.** The tester of these fixes moved seven authorities, and left their old addresses silent (the script break-operator/02). Waiting for each took longer than the command's 30 s.
The entries are now asked once 5 s have gone on authorities. `TestEntriesAreAskedBeforeEverySilentAuthorityHasBeen` shows it.

**A bug that the fix brought.** The same tester had one of three entries fall behind, and 8 of 15 renewed files named the address that was gone (the script break-operator/06). The command had stopped at the first consensus.
If that is out of date, it now hears other entries out, as a client does. `TestAnEntryThatIsBehindIsNotTheOnlyOneAsked` shows it.

**Cost.** None. A file that names no entries still needs one authority at its old address. So does a relay that is restored from its key with such a file, since it knows no other host. The manual has it use the current file.
