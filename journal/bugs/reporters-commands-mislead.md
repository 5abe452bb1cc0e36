# The reporters' commands hid tips and replies, and one replaced a key

Status: fixed

**Found by** the testers of the reporters' commands and of the newsroom, both models.

| How it showed | Fix |
| --- | --- |
| `inbox invite --out` replaced a reporter's key. | It replaces only an invitation. |
| `read` hid a tip's second copy. So deleting the one ref left the tip, and a file that went back to its first version looked unchanged. | It shows each copy's ref, and which tip it repeats. |
| `delete --message` stopped at a ref that had gone, so a repeat left the rest. | It goes on, and fails at the end. |
| `list` left out a cleared stream whose reply still waited. | It shows one with a text of the reporter's, or with any sealed file. |
| `inbox reply` did not say that a sealed stream's source would withhold its reply. | It warns. |
| `list` counted a stream that was being cleared as sealed for others. | It counts only those in which it has met such a message. |
| Of two `save`s at once, one called a whole file not saved. | It compares the file, as a repeat does. |

**Tests.** `TestAReportersCommandsTellTheTruthAndLoseNothing`, and for the last two `TestAColleagueWhoActsAtTheSameTimeCausesNoFalseReport`.

**Cost.** `inbox reply` reads the stream's first message.
