# A colleague whom the source had left out could make itself a reader

Status: fixed

**Found by** a model that tested guards and bad input.

**How it showed.** Bob posted a note which claimed that Alice's private tip had been handed to him. Her next reply and note were sealed for him.

**Cause.** Any colleague's note counted, and an envelope's name needs no key.

**Fix.** A note counts only if its signer could read its subject. A tip is handed over only by one of its readers, who is on the tip's own list, was handed it earlier, or has passed on its true key. Any other note needs the stream's proof inside it, or a signer who can read one of the tips. Every note that adds a reader is shown.

**Cost.** A note grows by about 80 bytes. An earlier release's Take stops counting once its writer can read none of the tips that are left. Its texts stay, with a word of that.

**Tests.** `TestOnlyAReaderOfATipCanHandItOver` and `TestANoteOutlastsTheTipThatItsWriterShared`.
