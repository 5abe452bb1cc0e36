# A letter arrived again under its key once the reporters had changed

Status: fixed

**Found by** a model that tested the clients, and one that reviewed the code.

**How it showed.** The newsroom added a reporter, the source repeated a call, and a deleted tip was back.

**Cause.** A sealed part's name included its readers, which a masthead changes unasked.

**Fix.** [A part is named](../lasting-names.md) by its key, its content and the reporter whom it is for. No change of reporters makes it new. What the seventh release has sent or queued keeps its name.
A tester of this fix, a model, found four faults in it, which are mended: the advice for a stopped letter left its text with a revoked key, an earlier letter for one reporter passed for the one for all, a codename doubled at an older inbox, and so did a file that was on its way during the upgrade.

Our first answer to the first of those gave a letter a new name once all its readers had gone. That doubled it under one key, against the promise. Now a letter that is stopped with no reader left is told to take a new key, a command at a terminal drops the key that it has drawn, and a repeat [gets a warning](unreadable-repeat-untold.md) if its saved parts may have no reader left.

**Cost.** A repeat no longer reaches a newcomer, which takes a new key. In a sealed conversation that the seventh release has used, with a new codename's first letter, and after any return with one, the texts and the files of a letter each wait up to two more round trips.

**Test.** `TestNoChangeOfReportersMakesALetterNew`, `TestWhatWasNamedByItsReadersArrivesOnce`, `TestALetterArrivesOnceThoughAllItsReadersHaveGone`, `TestWhatWasNamedByItsReadersOutlastsThemAll`, `TestAnEarlierReleasesLetterForOneReporterIsNotTheOneForAll`, `TestEachVisitOfACodenameGivesAnOldInboxTheSameName`, `TestAFileOfAnEarlierReleaseKeepsToItsNames`, `TestEveryLetterArrivesOnceAndItsOutcomeIsTrue`
