# A second tab was refused, and a second program lost the first one's read marks

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** A new tab said to run `reporter open` again. With two programs on one folder, each showed the other's source as unread, and the last to stop won.

**Cause.** Only the first tab had the token, and each program wrote its whole index over the other's.

**Fix.** A new tab asks the open ones for the token, which only pages of the same address can hear. A program adds the marks on disk to its own before it saves, under a lock, and at each look. A mark is saved before the page is told.

**Cost.** Two programs read each other's index whenever it has changed.

**Tests.** `TestANewTabJoinsTheOpenOne` and `TestTwoProgramsKeepEachOthersReadMarks`.

**Found by the tester of that fix,** a model. By reading, a command could write back the words of a tip that a running page had deleted. The page now writes its index again when the file has something that it lacks (`TestAPageDropsTheDeletedWordsThatACommandWritesBack`).
