# A file that no replica could read was lost untold, and its repeat was called saved

Status: fixed

**Found by** a tester of the real programs, a model.

**How it showed.** One piece of a file was damaged on all three replicas. The service deleted the file to go on, as the error advised. The source was told of no loss, and `send --file --key` said Saved while the inbox held nothing. A large text was lost in the same way.

**Cause.** A replicated store never marked a body as spoilt, since it counted on a sound replica.

**Fix.** A leader that cannot give way marks it, as a lone store does, and a repeat replaces it once all three are damaged. A later leader that reads the body whole takes the mark back.
Replicas may be damaged in different parts, and a leader does not ask its peers for a piece. So the error says to try another leader before deleting.

**Tests.** `TestAFileThatNoReplicaCouldReadIsToldAsLost`, `TestReplicasCallARepeatSavedOnlyIfOneCanReadIt` and `TestDeletingWhatWasReadAfterAllIsNoLoss`.
