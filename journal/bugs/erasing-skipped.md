# Secrets and text were left unerased

Status: fixed

**Found by** the testers of the clients, of the sources and of public bug reports (the scripts clients/06, sources/18 and reports/11), and the manual (K40).

**Cause.** Overwriting dropped every error, and could not open a read-only file. Erasing needed a new lock file, and refused the zeros of its own interrupted run.
SIGHUP ended a command before it could tidy up. `send` removed its note without overwriting it.

**Fix.** Overwriting makes the owner's file writable, and its errors reach the command. Erasing goes on where no lock can be made, accepts zeros, and `forget` goes on to the state folders after a failure.
Commands treat SIGHUP as an interruption, unless it was ignored at their start. The next `inbox save` of a file erases at once what a killed one left. The note is overwritten.

**Tests.** `TestAReadOnlySecretIsOverwritten`, `TestErasingNeedsNoNewFileAndSaysWhatItCouldNotDo`, `TestACopyErasesWhatAKilledOneLeft` and `TestAHangUpLetsACommandTidyUp`, which all fail on fde07fa. The three scripts pass.

**What remains.** An `inbox save` that meets SIGKILL or a power cut has not reported success, and leaves its hidden start until the same file is saved again.

**Cost.** A secret that its writer can replace but not overwrite, such as another user's file, is now refused.

**On Android,** a tester of the phone bindings, a model, saw by reading that `eraseState("")` looked under a home folder that an app lacks, and reported success. It now fails, and says where the default is (`TestErasingAFolderThatCannotBeFoundFails`). It was not run on Android.
