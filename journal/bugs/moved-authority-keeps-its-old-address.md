# An authority's dead address stayed in every network file

Status: fixed

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** An authority moved before the founding, or left the charter and came back at a new address. `network-file` then wrote the dead address every time, and relays reached only 3 of 4 authorities. With one authority, none could publish.

**Cause.** A reader prefers its file's address unless the roster says that the member has moved since. A roster says so only if the one before it had an address for that member.

**Fix.** Where the two addresses differ, the reader asks the one in use for a signed time. If the authority proves its key only at the other, it takes that.
`network-file` and `relay status` do so once, and a relay whenever it publishes. No document changes, and a file that already has a dead address is mended by its next renewal.
A public address never gives way to a private one, since the command may run beside the authorities, where only the private one works.

**Rejected.** Recording a move for every new member would change what the authorities sign, so those of two releases would disagree. It would also overrule each file that knows a better way.

**Tests.** `TestAFilesAddressGivesWayOnlyToASignedOneThatWorks` and `TestARenewedFileNamesNoAddressThatWasLeftBeforeTheFounding`. The relay's part is shown only by the tester's script, which passes for both kinds of move.

**Cost.** Nothing where the addresses agree. Otherwise it is one request each time, and a wait of up to 6 s while the authority is silent.

**What a tester of the fix found.** Both showed on real processes, and each has a row in the first test that failed before its mend.

- A file that had once been renewed with the dead address was never mended. Its epoch is then past the last handover, so the reader's roster was the file's own, and nothing differed. The signed address now comes from the document.
- The fix brought a bug. An authority was signed at 100.64.0.7, and the file had its public address, which did not work from inside. A renewal there handed out the inside one, since only RFC 1918 and loopback counted as private.
  The test for a public address is now the one that exits use, and a host name is looked up for it.
- That mend brought another, which the next tester found. It looked the file's name up too, and on the authority's own machine a hosts file often gives that as 127.0.1.1. The name then counted as private, and gave way to 10.0.0.7.
  Only the signed name is now looked up. We had also changed the test's names into IP addresses, to keep it off the resolver, and so lost the row that would have shown this. The names are back, with a resolver of the test's own.

**Limits.** If the signed address is public but works only where the command runs, and the file's fails there, the renewed file has the signed one. Relays of earlier releases need the renewed file, and so do all relays if an authority has moved from a public address to a private one in these ways.
