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

**Two more, from a second tester.** Turning to the entries after 5 s could use up the 30 s when those were silent too, though one authority answered: 9 of 24 renewals failed, and none with fde07fa (the script second-operator/04).
And an authority that was cut off from its peers and the relays was believed as that entry had been, so 9 of 24 files named only addresses that were gone (the script second-operator/02).
The command now asks every authority at once after 15 s, or as soon as it holds a consensus that is out of date. If that still is, it asks the entries.
`TestSilentEntriesDoNotHideTheLastAuthority` and `TestAnAuthorityThatIsBehindIsNotTheOnlyOneAsked` show both.

**Cost.** While the network has no timely consensus, the command waits for the silent hosts, and then writes the newest that it has heard of. A file that names no entries still needs one authority at its old address. So does a relay that is restored from its key with such a file, since it knows no other host. The manual has it use the current file.
