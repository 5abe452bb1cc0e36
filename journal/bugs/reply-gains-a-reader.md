# A private answer reached a colleague whom the source had left out

Status: fixed

**Found by** a model that reviewed the code.

**How it showed.** Once a tip for Alice alone was deleted or hidden, her answer was sealed for Bob too, although her page had named no other reader.

**Cause.** The readers were worked out at each reply, from the tips that the inbox listed just then. A hand-over likewise opened whatever had come while its dialog was open.

**Fix.** Replies and notes carry the readers that the page has named, and go to no others. The page asks if one has been added since the draft was begun. The index remembers each tip that left a colleague out, which covers the commands too, and `reporter reply` names the readers. A hand-over carries the mark, and its dialog counts the tips that were not meant for that colleague.

**Cost.** After a private tip has gone, only a hand-over or deleting the source lets colleagues read later replies. That memory is lost with the index.

**Tests.** `TestAReplyGainsNoReaderOnceAPrivateTipIsGone`, `TestAReplyGoesToNoColleagueWhomThePageDidNotName` and `TestAHandOverAsksAboutAPrivateTipAndOpensNoLaterOne`.

**Found by the tester of that fix,** a model. Beside a tip that could not be read, a reply went to no colleague while the form still named them. The form, replies and notes now share that rule (`TestNoReaderIsNamedBesideATipThatCannotBeRead`).
