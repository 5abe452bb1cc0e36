# A repeat that no present reporter could open got no warning

Status: fixed

**Found by** the model that mended [the page's warning](page-hides-an-unreadable-repeat.md). The model that fixed it found the last two cases by reading.

**How it showed.** A letter was saved, all its readers left, and it was repeated under its key. It was called saved, which it was, but nobody could open it. Five callers got no warning.

| Who | Cause |
| --- | --- |
| A codename that returned with the later invitation | It remembers no change of reporters. |
| An app on the mobile bindings | They passed on no warning. |
| A page whose letter another program delivered, or whose text had its receipt in an earlier run | The warning was only in the receipt. |
| A conversation whose readers had gone under an earlier release | Its record of founders began at the upgrade. |
| An old copy, with a letter for one reporter who had joined and changed keys unseen | It never knew the earlier key. |

**Fix.** A warning used to need evidence that the readers had gone. A repeat now has one unless a reader is known to have been there from the start, and a codename knows that only of its present visit.
The warning is stored with the queued letter, and the file keeps the random IDs of the last 1,024 letters that left with one. The bindings have `Warning`, and `ReporterNews` ends with it, so an app that follows the earlier manual shows it too.

**Rejected.** To seal such a repeat again [doubles it under one key](new-reporter-doubles-a-letter.md). To store each part's readers at the inbox would show its operator whom a private tip is for.

**Cost.** Some warnings are needless: for a codename's repeat from an earlier visit, for a repeat to one reporter who joined later, and for any repeat in a conversation that had dropped a key before its upgrade. A first delivery has none.

**Tests.** `TestACodenameIsWarnedOfARepeatFromAnEarlierVisit`, `TestThePageWarnsOfARepeatThatACommandDelivers`, `TestAnAppIsWarnedOfARepeatThatMayHaveNoReader` and `TestARepeatIsWarnedOfUnlessAReaderIsKnownFromTheStart`.
