# A lost text that is sent again is called "not delivered again"

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** A restore took the text of a stopped `send --wait`, and the source sent it again as it was told to. `send` delivered it, said that it had not, and advised one more run, which delivered it twice. A file got the same words.

**Cause.** The words were inferred from the text's place in the stream, and a loss never reached the note into which a waiting send has moved its record.

**Fix.** A record has the count of losses at which it began. If that has changed, its repeat says only that it has delivered what the inbox lacked, and advises no further run.

**Test.** `TestTheAdviceAfterALossDeliversOnce`.

**Cost.** One more field in version 6 of the conversation's file.
