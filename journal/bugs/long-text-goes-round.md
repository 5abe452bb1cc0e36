# A long text was sent from machine to machine for ever

Status: fixed

**Found by** a model that tested slow lines. A firewall kept the exits from one of three replicas. A third of the texts that took over a minute on their line were then never saved, and each source uploaded the start again and again.

**Cause.** A stream counted as idle if nothing of it was being saved at that instant, and a text cannot resume. The machine that nobody reached had no load, so the others sent it streams in every round. Those came back, began their text again, and were sent again.
On a sound inbox the same rule started a long text again once, as its stream was sent to its shard's leader.

**Fix.** No stream is moved while any part of a frame has arrived, or a long text is unsaved. Nor is one whose long reply may still be in buffers, which lasts until the source has told of it, or a line of 2 kbit/s would have carried it. Files have connections of their own, which were never moved.
A stream is sent to the same machine at most once in ten minutes. The pause for a machine at which nobody arrives grows from 1 to 4 and 16 minutes, and sources are told of that machine last.

**Cost.** A machine whose firewall has been opened can wait 16 minutes for its share, unless a source finds it first or it is restarted. A slow machine keeps the sources that send long texts, until a text ends.

**Limits.** A machine that stops hands over all its streams at once. A machine that only some exits reach is not paused, so an idle stream can dial it in vain once in ten minutes for each other machine.

**Tests.** `TestATextOnASlowLineIsNotCutByAMove`, `TestAReplyThatBuffersHoldIsNotCutByAMove`, `TestAStreamThatComesBackIsNotSentToTheSameProcessAgain` and `TestAProcessThatExitsCannotReachIsTriedEverMoreRarelyAndNamedLast`.
