# A suspended run stalls another's page with no reason given

Status: fixed

**Found by** the tester of the page and the phone bindings, a model.

**How it showed.** One `open` was suspended while it waited for the inbox. In a second, every letter stayed at "Sending" with no reason, and "Stop sending" never answered. The first later delivered that letter.

**Cause.** The wait for another program's turn was told only through `OnNotice`, which neither the page nor `mobile` has.

**Fix.** It is a holdup, `AwaitsTurn`, so every kind of app hears of it. The page's Stop fails after 30 s, and says that the message is not stopped and what to do. It cannot go ahead without the turn, since the other run may have the letter open.

**Test.** `TestThePageSaysThatASuspendedRunHoldsItUp`, in Chromium.

**Cost.** None.
