# Each interrupted Flush uploaded the saved texts again

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** Twelve calls of ten seconds did not deliver what needed 20 s of a slow line.

**Cause.** Only memory knew which texts of letters with files were saved, and any error cleared it.

**Fix.** A letter's record has the count of losses under which its text had its receipt. While that holds, `OnSaved` is told from the record. A letter with a saved file asks the inbox about the others, however small they are.

**Cost.** One round trip when such a letter goes on. A single text still has to cross the line within one call.

**Test.** `TestAnInterruptedFlushSendsNoSavedTextAgain`, `TestARestoreTakesATextWhoseReceiptIsStored`
