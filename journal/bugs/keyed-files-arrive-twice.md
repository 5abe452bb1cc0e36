# Files under one key arrive twice, or one of two equal files never does

Status: fixed

**Found by** reading, for sealed files of one name that are given once by path and once as content. A test that gives random letters under one key then found the other two.

**How it showed.** Those sealed files arrived twice. The unsealed outbox knew a twin (a second file of the same name and content) or a nameless file by its place, so another order delivered it again. An unsealed `Send` delivered only one of two twins, and called both saved.

**Cause.** `Send`, the outbox's sealed copy and its unsealed copy each had their own idea of a repeat.

**Fix.** There is one rule, in `internal/conversation/same.go`: a file is its key, name and content, and the number of twins before it in its letter. A copy that an earlier release has queued keeps its former resume keys. The difficulty is that a label is sealed before the content is read.

| Option | Against |
| --- | --- |
| Number the files of one name in order | A repeat in another order, or of only some files, doubles. |
| Take twins for one file | A letter of two files arrives as one, though both are called saved. |
| Put the number after the content | Reporters' programs would have to upgrade first. |
| **Read a file twice if an earlier one has its name** | One that is given as content waits on disk, encrypted, while it is sealed. |

**Test.** `TestAFileUnderOneKeyArrivesOnceHoweverItIsGiven`. Seven of its eight cases fail without the fix.

**Cost.** `Queue` reads a sealed, keyed letter's namesakes twice.
