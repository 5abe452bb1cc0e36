# The page said "Banned and deleted" when it had done neither

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** A source with no tip left and one waiting reply stayed listed and unbanned after Delete with Ban too.

**Cause.** A ban needs a proof from a tip, and was skipped without one. A reply that waits is kept on purpose, which nothing said.

**Fix.** A ban that cannot be made fails, and the page does not offer it. A deletion that finds only waiting replies fails too, and says what removes them. The dialog and the outcome count the replies that stay.

**Cost.** There is none.

**Tests.** `TestThePageSaysWhatADeletionLeaves` and `TestDeletingDoesNotSucceedInDoingNothing`.
