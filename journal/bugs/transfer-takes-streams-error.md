# A transfer reported its stream's error as its own

Status: fixed

**Found by** the model that tested sources, with the scripts sources/04, 12 and 13. A file arrived twice, or was wrongly called lost or changed.

**Cause.** Transfers ran in their stream's context, and so ended with its cause. A download's hello also asked for the stream's last upload, whose loss then passed for the download's.

**Fix.** Transfers last until `Close`. A download asks only for its own file. An upload still ends with the stream's `LossError`, which it never has of its own, and keeps its ID when it starts again.

**Test.** `TestATransferDoesNotTakeItsStreamsError`. It takes over the download case of `TestATransferThatMeetsALossFirstTellsAllOfItOnce`, which demanded this very mistake.

**Cost.** An app that only downloads hears of a loss from its next other call.

**Found in the fix.** A model that tested it saw `replies --into` advise a new conversation, when a restore had taken only the file that it was fetching. It now says that the conversation goes on (a case of `TestCommandsThatOverlap`).
