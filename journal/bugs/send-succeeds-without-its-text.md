# `Send` succeeds although a restore has taken a part of its letter

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** A restore took a letter's text and first file during the upload of its second. `Send` called `OnLoss` and returned nil. If `replies` met the loss first, the command `send` printed three receipts and exited with 0. The inbox had only the last file.

**Cause.** `Send` went on after a loss with only the parts that had had no receipt. `Flush` had a loop of its own, which started the letter again.

**Fix.** Both run one loop. A letter's receipts hold only under the count of losses at which its run began, so after any loss the whole letter is offered again, and the inbox takes what it lacks. A send also cannot end while a told loss names one of its parts.

The first form of this checked the count only in the end, and so delivered a lost text after its files.

**Test.** `TestSendSucceedsOnlyWithAllOfItsLetter` and `TestSendFailsIfItsLetterIsLostBeforeItEnds`.

**Cost.** After a loss, `Send` reads its saved files once more.
