# The network file that a founding writes showed sources to an authority

Status: fixed

**Found by** a reading of the project's own manual, which admitted it. A client whose file named no entries asked an authority for the consensus, with only a warning.

**Cause.** A founding writes its file before there are entries, and clients accepted that file.

**Fix.** A client refuses it, and names the command that makes a good one. Authorities on loopback or private addresses are exempt, as in a test network, and an app can set `Config.AskAuthorities`.

**Test.** `TestAFileWithoutEntriesIsRefusedUnlessItsAuthoritiesAreLocal`.

**Cost.** A program that gave only public authorities needs a file with entries, or the new field.
