# A text waits while a large sealed file is opened

Status: open

**Found by** the model that made [texts pass files](../texts-beside-files.md), by reading.

**How it shows.** A reporter's text that arrives while `Receive` decrypts a downloaded file is handed over only after that file. For 48 MB it waited 170 ms on a server's core, and a phone takes longer.

**Cause.** Downloads run beside the texts, but a file is opened on the goroutine that hands replies over.

**Does it break a promise?** Yes: that no file over 64 KiB delays a text. Nothing is lost.

**Why it stays.** A file's name, and whether it is saved at all, follow from its signature and from the conversation's book, which only that goroutine may read. No fix has been tried.

**Test.** `TestKnownBugOpeningAFileDelaysAText`
