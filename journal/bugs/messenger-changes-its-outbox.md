# The example messenger changed bytes that are not UTF-8

Status: fixed

**Found by** a tester of the clients. An interrupted file with such a name could never be sent, and held up all later letters.

**Cause.** encoding/json replaces such bytes in a string.

**Fix.** Such a letter is also stored as bytes.

**Test.** `TestDoingALetterAgainChangesNothing` stores and loads one. Run alone on fde07fa, that part fails with the bytes replaced.

**Cost.** None.
