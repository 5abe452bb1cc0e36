# A loss named a file that the inbox still had

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** A `send` was killed before its file's receipt, another command sent that file, and a restore took both copies. The source was told to send its last two files again, though one was in the backup.

**Cause.** The first copy was listed without a number. `Explain` found more lost files than lost numbers, and counted back from the last number.

**Fix.** A lost file that got no number is left out of that count, and is reported as one without a receipt.

**Test.** `TestAFileThatGotNoNumberDoesNotMakeALossNameAnother`.

**Cost.** None.
