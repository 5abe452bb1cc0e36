# The proxy did not reset a writing program

Status: fixed

The tester of clients, a model, found it (the script tester-clients/12). A program that was writing, with megabytes unread, hung when its circuit ended.

**Cause.** The upload met the error and returned. Nothing woke the download, which was blocked in a write to the program.

**Fix.** After that error, each write to the program gets 3 s. A program that reads still gets what came before the reset.

**Test.** `TestAProgramThatOnlyWritesIsResetWithItsCircuit`.

**Cost.** A program that writes to a broken circuit, and then pauses, loses the rest of the answer with the reset.
