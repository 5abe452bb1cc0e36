# `inbox invite` replaces a whole page that holds an invitation

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** `inbox invite --out tips.html` left only the new invitation of a web page.

**Cause.** It took any file in which an invitation could be found for an earlier invitation.

**Fix.** The file must also begin and end with the markers.

**Test.** `TestAnInvitationDoesNotReplaceAPageThatHoldsOne`.

**Cost.** None.
