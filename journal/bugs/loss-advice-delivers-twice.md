# The advice after a loss in mid-send delivers twice

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** A restore took the text of `send --file F TEXT` during the upload. The command said to send that message again, and then to repeat the command. A source who did both left the text at the inbox under two IDs.

**Cause.** A loss had only numbers, and no record said whose they were. The same held for a letter in the outbox.

**Fix.** Each part of a record keeps the number on its receipt. A loss lists apart what an unfinished send or the outbox brings again, and the commands say not to send that separately. It still lists all that is gone, since that send may never be repeated, and that letter may be cancelled.

**Test.** `TestTheAdviceAfterALossDeliversOnce`, `TestALossSaysWhatTheOutboxSendsAgain` and `TestWhatIsGoneIsSentAgainInJustOneWay`.

**Cost.** One more field in version 6 of the conversation's file. A part whose receipt an earlier release has had is not known as its letter's.
