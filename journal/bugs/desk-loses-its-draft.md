# One failed request, or a colleague's Delete, took a reporter's draft

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** A single failed request ended the page and wiped all drafts. A source that a colleague had deleted went blank, with the form hidden.

**Cause.** Any failure counted as the program's end, and the form was shown only beside a tip.

**Fix.** The page ends only after four failures in a row of the call for its state, or a refusal. A form with a draft stays, and the page says that the tips were deleted.

**Cost.** The tips stay on the screen for about a second after the program has ended.

**Test.** `TestADraftOutlastsAFailedRequestAndItsSource`.
