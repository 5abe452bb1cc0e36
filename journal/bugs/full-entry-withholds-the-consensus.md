# A full entry refused its own clients the consensus

Status: fixed

**Found by** a model that tested the network under overload.

**How it showed.** With all entries full by their `memory`, each client's consensus ran out at the epoch's end. An open connection then got no new middles, and was reset after 300 s. Ten of twelve working streams stopped at their term's end.

**Cause.** Repairs and heirs have room beyond a full relay's limit, but the fetch on which both depend had none.

**Fix.** Fetches have a reserve of their own, which takes nothing from repairs. Half of it is kept for links that carry a circuit, so a crowd of newcomers cannot use it up.

We did not let a stream keep its circuit while it lacks a consensus. An entry that a user's network helps could then keep the stream on an exit of its choice.

**Cost.** A full entry's circuits and fetches together can take a sixteenth more memory than before.

**Test.** `TestAFullEntryStillHandsOnTheConsensus`.
