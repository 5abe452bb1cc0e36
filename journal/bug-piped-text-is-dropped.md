# `send --file` drops the text on its standard input

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** `printf TEXT | lanternpost send --file minutes.pdf` exited with 0, and the inbox had only the file. The manual tells programs to give their text that way. `inbox reply` and `reporter reply` did the same.

**Cause.** Beside a file, standard input was read only if the text was given as `-`.

**Fix.** All three commands read a standard input that is no terminal, and send its text before the files.
Two kinds of caller never meant it as a text. One leaves a pipe open and silent, so the files wait only two seconds for a first byte, and say so if none comes. The command fails if one has come by its end.
The other is a shell's `while read` loop, whose list would be sent to the newsroom in place of its files. Input that starts with a line naming a file, or whose start another program has read, is therefore refused.

**Not taken.** To wait for the pipe's end would hang under `ssh` and many process runners. To refuse every piped text would break the manual's own recipe.

**Test.** `TestAPipedTextGoesWithItsFiles` and `TestFilesDoNotWaitForASilentPipeNorHideALateText`.

**Cost.** Such a loop needs `</dev/null`. One that is fed through a pipe with other things than paths cannot be told from a text. A silent pipe delays the files by two seconds.
