# After a restore, the slower of two commands erased the record of shown replies

Status: fixed

**Found by** the model that tested the clients. A source read two replies during a long upload, and both commands then met one restore. The next reply was "Reply 1" again, and a later restore showed the first two a second time, with no warning.

**Cause.** A loss moves a state's replies from `Taken` to `Shift`. Both commands had counted one loss, so the merge compared only `Taken`, found it equal, and took the upload's older history.
The rule that drops a loss which was worked out from an old state held only until another command had stored a loss.

**Fix.** The merge compares the replies that were received. The rule now holds whenever the command has met a loss itself. That also stops a slow command that meets a second restore from passing a lost message which only the other knew of.

**Tests.** `TestOfTwoCopiesThatMetOneLossTheOneWithMoreRepliesCounts` and `TestASlowerCommandsLossPassesNoMessageThatItNeverKnew`. The tester's script passes.

**Cost.** None. The slower command still tells the loss again, as far as its own state shows it.
