# A reply outside a zoomed view counted as received

Status: fixed

**Found by** the tester of the fixes to replies and the page, a model.

**How it showed.** With the page magnified by pinching, a reply above the visible part was acknowledged.

**Cause.** [The first fix](page-acknowledges-unseen-reply.md) measured against the window, and not against the part of it that is shown.

**Fix.** It measures against the visual viewport, and keeps the sign inside that. A reply that is wider than the view counts only once the user has followed the sign.

**Test.** `TestAReplyOutsideAZoomedViewIsNotReceived` failed before.

**Cost.** None.
