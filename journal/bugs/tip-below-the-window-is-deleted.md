# A new tip from the open source was marked as read, and deleted unseen

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** A source sent 30 lines of junk, and then a file while the reporter had that source open. The file lay below the window, nothing announced it, and Delete took it.

**Cause.** The page reloaded the open source in silence, marked all of it as read, and gave Delete the mark of that reload.

**Fix.** An entry is read only once 40 pixels of its content have been on the screen, uncovered, at two looks 400 ms apart. News from the open source is announced, and a button leads to what is unread. The dialog counts what is unread, and carries the mark from when it opened.

**Cost.** A reporter has to scroll through a source to clear its count. A long text counts as read once its start has been seen. `TestAReporterWorksByKeyboard` now scrolls to its second tip, which begins below a phone's window.

**Test.** `TestATipBelowTheWindowIsAnnouncedAndStaysUnread`.
