# A reporter was shown a sealed file with its envelope's size

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** The size that a reporter saw was larger than that of the saved file.

**Cause.** The inbox knows only the envelope.

**Fix.** The content's size is worked out from the envelope's, once its head is open.

**Tests.** `TestAnEnvelopesSizeGivesItsContents`.

**Cost.** None.
