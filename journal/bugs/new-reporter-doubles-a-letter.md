# A letter arrived again under its key once the reporters had changed

Status: fixed

**Found by** a model that tested the clients, and one that reviewed the code.

**How it showed.** The newsroom added a reporter, the source repeated a call, and a deleted tip was back.

**Cause.** A sealed part's name included its readers, which a masthead changes unasked.

**Fix.** [A part is named](../lasting-names.md) by its key, its content and the reporter whom it is for. What the seventh release has sent or queued keeps its name.

**Cost.** A repeat no longer reaches a newcomer, which takes a new key. In a sealed conversation that the seventh release has used, and after any return with a codename, the texts and the files of a letter each wait up to two more round trips.

**Test.** `TestNoChangeOfReportersMakesALetterNew`, `TestWhatWasNamedByItsReadersArrivesOnce`, `TestEveryLetterArrivesOnceAndItsOutcomeIsTrue`
