# Checks gave up at authorities that were switched off

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** Two of a file's four authorities had been replaced, and were silent. `inbox status` often passed a disallowed inbox, and `relay check` blamed a file that worked.

**Cause.** Authorities were asked in turn, and all at once only after 15 s, but these commands wait for 5 s and 2 s. `relay check` also never asked the file's entries.

**Fix.** After a third of a caller's time, all authorities and the entries are asked at once.

**Test.** `TestSilentAuthoritiesDoNotUseUpAShortTime`.

**Cost.** On a slow line, a check may fetch the consensus several times at once.
