# With two computers on one codename, a saved letter was called lost

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A restore took the second computer's text. The first one's next text got the same number, and the next loss marked it as lost.

**Cause.** A loss moved the next number past only the copy's own texts, and the page judged letters by numbers.

**Fix.** A loss moves it past every text in the ledger. Another computer can still use a number again, so the page judges a text by its print.

**Cost.** 16 bytes in the conversation's file for each queued text.

**Test.** `TestALetterTakesNoNumberThatALossHasNamed`, `TestALetterIsNotCalledLostForAnotherComputersOfTheSameNumber`
