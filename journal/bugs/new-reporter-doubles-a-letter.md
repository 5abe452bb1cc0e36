# A letter arrived again under its key once the reporters had changed

Status: fixed

**Found by** a model that tested the clients, and one that reviewed the code.

**How it showed.** The newsroom added a reporter, the source repeated a call, and a deleted tip was back.

**Cause.** A sealed part's name included its readers, which a masthead changes unasked.

**Fix.** [A part is named](../lasting-names.md) by its key, its content and the reporter whom it is for. It is new only once all its first readers are gone. What the seventh release has sent or queued keeps its name.
A tester of this fix, a model, found four faults in it, which are mended: a text that only a revoked key opened was not sealed again, an earlier letter for one reporter passed for the one for all, a codename doubled at an older inbox, and so did a file that was on its way during the upgrade.

**Cost.** A repeat no longer reaches a newcomer, which takes a new key. In a sealed conversation that the seventh release has used, with a new codename's first letter, and after any return with one, the texts and the files of a letter each wait up to two more round trips.

**Test.** `TestNoChangeOfReportersMakesALetterNew`, `TestWhatWasNamedByItsReadersArrivesOnce`, `TestALetterThatNoReporterCanOpenIsSealedAgainOnce`, `TestAnEarlierReleasesLetterForOneReporterIsNotTheOneForAll`, `TestEachVisitOfACodenameGivesAnOldInboxTheSameName`, `TestAFileOfAnEarlierReleaseKeepsToItsNames`, `TestEveryLetterArrivesOnceAndItsOutcomeIsTrue`
