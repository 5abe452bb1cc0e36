# Leads from reading the code against its libraries

The tester of the libraries' contracts, a model, left these.

| Lead | Outcome |
| --- | --- |
| A second `Sending.End` reuses a nonce. | It did, and is [fixed](bugs/note-reuses-a-nonce.md). |
| `Remote.PostFile` returns while its content is still read. | It did. It now waits for a read that is under way, unless its context ends, and lets no other begin (`TestPostFileReadsNothingOnceItHasReturned`). |
| The operator's commands wait without end for a hung inbox. | They did, and are [fixed](bugs/transfer-hangs-with-a-machine.md). |
| A damaged piece stops the renewal of PostgreSQL's key. | It does, and is [partly fixed](bugs/damage-keeps-the-old-key.md). |
| Every option that takes one value keeps its last. | Each did, and all are [fixed](bugs/second-option-drops-the-first.md). |
| `.pgpass` counts only for the URL's first host. | A real `inbox init` was refused for that. The first host that has a line now gives the password for all (`TestThePasswordFileMayNameAnyOfTheHosts`). |
| `standard_conforming_strings = off` stops the inbox. | Every connection now [sets it](bugs/database-defaults-stop-receipts.md). |
| A conversation whose file name has 205 bytes cannot send a sealed tip. | It was not run again, and is not fixed. The hidden files beside a conversation add to its name, and pass the system's limit. The error says "file name too long". |
| `inbox follow --as .` fails with status 307. | The server took the name for a step in the path. Dots in names are now escaped (`TestANameOfDotsReachesItsOwnRoute`). |
| A batch takes a `serial` of 64 bits, and a query only 63. | So `Remote.Post` refused what a batch took. The query now takes 64 (`TestAQueryTakesEverySerialThatAReplyMayHave`). |
