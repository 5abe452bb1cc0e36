# A reload hid, doubled or dropped a first tip while the inbox was down

Status: fixed

**Found by** a model that tested the source's page.

**How it showed.** The page showed nothing after the reload. The request went on unseen, or was dropped with its large file.

**Cause.** The request waited 15 s for the reporters before it read its files or queued anything.

**Fix.** It queues first, and takes the letter back only if its caller is still there to hear of new reporters. The browser's history holds the name of an attempt that is under way, so a reloaded page says if that was not taken.

**Cost.** A first letter that meets new reporters is copied in vain.

**Test.** `TestAFirstLetterOutlastsAReloadWhileTheInboxIsDown`, `TestAReloadSaysThatALetterWasNotTaken`
