# A lost file was never told once its stream had had 1,024 files

Status: fixed

**Found by** the tester of the core, a model, on the real programs. fde07fa shows it too.

**How it showed.** A source sent 1,030 files, and two more between two backups. The first backup was restored, it sent a file, and the second was restored. That file was gone, and every command succeeded.

**Cause.** The store took any unknown file with a place below its last for one that it had forgotten, even the place just below. Places are used again after a loss.

**Fix.** Only a place that is 1,024 behind can be forgotten. That alone would leave the case with over 1,024 files between the backups. So a hello whose last file is that far behind is asked for all that it recalls, and is told of a loss if it has saved a file after an earlier loss.

**Cost.** A copy of a state that is over 1,024 files behind dials once more. If its stream has ever lost a file, it is told once that its last file is gone, which may be false. The two histories look alike, and that answer loses nothing.

**Test.** Both cases of `TestALostFileIsToldHoweverManyTheStreamHasHad` fail without the fix.
