# A `send` of files that waits for the inbox doubles untold, and outlives `forget`

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** `send --file` hung while the inbox was down. Run again beside itself, it delivered twice with no warning. After `forget` it went on until its timeout, and advised a repeat.

**Cause.** Without a text, it wrote its record and began to watch the conversation's file only once it had connected.

**Fix.** It writes its record first, and every wait for the inbox's welcome watches the file. A send looks for the same command once more as it writes its record.

**Test.** `TestASendOfFilesIsToldThatTheSameIsStillWaiting` and `TestASendOfFilesThatWaitsStopsOnceItIsForgotten`.

**Cost.** A send of files that never reached the inbox counts as interrupted, as one of a text does.
