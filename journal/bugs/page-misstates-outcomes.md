# The source's page said four things that were not so

Status: fixed

**Found by** a model that tested the source's page.

**How it showed.** Leave promised a return under words that had never had anything saved, and did not mention the dropped tip. A tip for the only reporter was labelled "to all the reporters" once another had joined. A killed visit left `page-….html` in the home folder. A reporter saw a codename's finished download as partly received.

**Cause.** The page kept nothing at Leave, and an entry did not know its readers. The launcher went only when its own link was used. A codename's download told the inbox of every megabyte but the last.

**Fix.** Leave counts the unsaved letters, and says if the words may not work. An entry has its `readers`. The use of any link removes the launcher, and Leave removes those of killed runs. A codename's download tells the inbox nothing.

**Cost.** None.

**Test.** `TestLeavingSaysThatACodenameWithNothingSavedMayNotWork`, `TestALetterKeepsItsReadersOnceAReporterIsAdded`, `TestNoLauncherOutlastsTheUseOfAnotherLink`, `TestACodenamesDownloadLeavesNoFigureAtTheInbox`
