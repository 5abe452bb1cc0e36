# A client waited for minutes on an entry that trickled the consensus

Status: fixed

**Found by** a model that read the code after [a full-size outage](../return-from-an-outage.md).

**How it showed.** With an entry that sends 2 kB a second, a client whose consensus ran out drew no relay for a minute, while other entries were sound.

**Cause.** A fetch that began while the old consensus still held had no rival for two minutes.

**Fix.** Another entry is asked once an answer has taken 2 s more than it would at 16 kB a second.

**Tests.** Those in `internal/directory/trickle_test.go`.

**Cost.** A client on a slower line may fetch from two entries at once.
