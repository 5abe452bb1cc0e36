# A file that could not be read was saved empty

Status: fixed

**Found by** the model that tested sources (the script sources/08) and the model that tested clients (clients/10).

**Cause.** The one read that checks a size of 0 dropped its error. So did any read that filled its buffer.

**Fix.** Every error but the end of the content refuses the upload. The check of an empty file comes when its turn does.

**Test.** `TestContentThatCannotBeReadIsNotSaved`.

**Cost.** None.
