# A reply that was never on screen counted as received

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** A source had scrolled down to write again. A reply was added above the view with no sign, and was acknowledged at once. The reporter deleted the stream, and after a restart the page said only that.

**Cause.** The page asked only whether its tab was hidden.

**Fix.** The page keeps the part of each new reply's height that has not been in the window, and acknowledges the reply when none is left. Nothing counts under a dialog or in a hidden tab. A button at the window's foot leads to the unseen part. The page also says that it keeps no reply.

**Not taken.** Scrolling to each reply by itself would move the page under someone who is typing. Watching only a reply's two ends would pass a jump over its middle.

**Test.** `TestAReplyCountsAsReceivedOnlyOnceAllOfItWasOnScreen` failed in all four cases before. The keyboard's test had relied on the bug for its second and third reply, and now follows the button.

**Cost.** Later replies wait until the earlier one has been on screen.
