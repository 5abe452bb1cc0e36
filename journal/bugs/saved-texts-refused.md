# An invitation or a list of bridges was misread as people save it

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** An invitation that was saved as rich text, as a web page or in a mail was called damaged. A fingerprint that was typed with 0 for O, or only in part, was called forged. In a list of bridges whose lines end in a lone carriage return, a comment hid the bridges after it.

**Cause.** The letters of markup were read as part of the invitation, and only a line feed ended a line.

**Fix.** Markup is taken out, digits count as the letters that they look like, a short fingerprint is called short, and any line break counts.

**Tests.** `TestASlipInTypingAFingerprintIsNotCalledAForgery`, `TestListsAsPeopleSaveThem`, and the saved forms in `internal/invitation/invitation_test.go`.

**Cost.** None.
