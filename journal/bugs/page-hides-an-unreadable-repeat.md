# The page called a repeat saved for a reporter who could not open it

Status: fixed

**Found by** a model that tested the fixes for letters. No release had it.

**How it showed.** The only reporter was replaced between a letter's text and its file. A caller of the page's API stopped the letter and repeated its call. The answer was `saved`, with the newcomer as its reader, who could not open the text.

**Cause.** A repeat [adds nothing under its key](new-reporter-doubles-a-letter.md). The warning about that went only to `OnNotice`, which the page does not use, and the page's advice for the stopped letter did not mention a new key.

**Fix.** The receipt carries the warning. The API has it in that letter's `warning`. The browser shows it in place of the readers, and offers to write the letter again. The advice names the new key. [Other callers got it later](unreadable-repeat-untold.md).

**Cost.** One more field in `Saved`, and one in the page's letters. After a restart, a half-sent letter can get the warning needlessly, if all of the conversation's first reporters have gone.

**Test.** `TestThePageWarnsOfARepeatThatMayHaveNoReader`
