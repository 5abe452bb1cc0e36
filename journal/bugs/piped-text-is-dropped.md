# `send --file` drops the text on its standard input

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** `printf TEXT | lanternpost send --file minutes.pdf` exited with 0, and the inbox had only the file. The manual told programs to give their text that way. `inbox reply` and `reporter reply` did the same.

**Cause.** Beside a file, standard input was read only if the text was given as `-`, which neither the manual nor the advice named.

**Fix.** Beside files and without a text, all three commands refuse any input before anything leaves, and name `-` and `</dev/null`.
Many callers leave a pipe open and silent, so the files wait only two seconds for a first byte, and say so if none comes. The command fails if one has come by its end. To wait for the pipe's end would hang under `ssh` and many process runners.

**Tried, and undone.** The first fix sent such input as the text, unless it looked like a list of paths. The tester of the fixes, a model, looped `inbox reply --file` over `inbox list`. The first source got the list of all the others, and those got nothing. No guess can tell a list from a text.

**Test.** `TestInputBesideFilesIsSentOnlyWithADash` and `TestFilesDoNotWaitForASilentPipeNorHideALateText`.

**Cost.** A shell's `while read` loop, or a script that is piped to a shell, needs `</dev/null`. A silent pipe delays the files by two seconds.
