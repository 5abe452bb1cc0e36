# A link to nothing passed for a saved file

Status: fixed

**Found by** a tester, a model, from reading.

**How it showed.** With a dangling link or a folder under a download's final name, `replies` printed "Saved as", saved nothing, and let the inbox count the file as fetched.

**Cause.** Any entry of that name was taken for an earlier run's copy.

**Fix.** Only a file, or a link to one, counts. Anything else is an error that names it. It costs nothing.

**Test.** The case of `TestSourceIsToldTheTruth` for a saved file fails without the fix.
