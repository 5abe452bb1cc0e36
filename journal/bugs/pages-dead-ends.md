# The pages had dead ends, and hid small things

Status: fixed

**Found by** the two models that tested the source's page and the reporters' page in a browser.

| How it showed | Fix | Test |
| --- | --- | --- |
| A source's second tab said that the link no longer works, and advised a restart that would drop a codename's unsaved letter. | A new tab asks the open ones for their token, as the reporters' page did. Without one, it names the other tab and that loss. | `TestASecondTabJoinsTheFirst` |
| Another newsroom's invitation, given in a folder with a conversation, got advice about flags, and only a restart helped. | The page says so in its own words, and goes back for another invitation. | `TestTheWrongInvitationCanBeReplaced` |
| A banned source read twice that Lanternpost will try again, and twice that waiting will not help. | The page says once that the conversation is blocked, and so does the letter. | `TestABanIsToldOnceAndPlainly` |
| Texts were numbered 1, 6 and 9, and a codename then heard that three had been saved. | The gaps came from texts that were sent again, which [has since stopped](flush-repeats-saved-texts.md) unless a receipt is lost. A codename now sees numbers only on a letter that a loss names. | `TestAFileThatIsHeldUpMakesNoNumbersSkip`, which passed unchanged, and `TestACodenameIsShownNoNumbersThatItsCountsCouldBelie` |
| A withdrawn reply left no trace, even if the source had received it. | The page adds a note for the colleagues who could read the reply. It does not quote the reply. | `TestAWithdrawalLeavesALastingNote` |
| A tip in Latin-1 lost its accented letters. | Bytes that are not UTF-8 show like `\xfc`, as at a terminal. | `TestATextThatIsNotUTF8ShowsItsBytes` |
| The browser's Back left the reporters' page. | It leads to the list. The history's entry names no source. | `TestTheBrowsersBackLeadsToTheList` |
| Ban and Delete were 58 key presses from the last tick. | A link after each ticked box leads there. | `TestBanAndDeleteAreNearAnyTick` |
| A notice covered the field in use. | Notices move to the window's top meanwhile. | `TestANoticeDoesNotCoverTheFieldInUse` |

A tester of these fixes, a model, found that the blocked letter was first called "Not saved", although its receipt may have been on the way. It now says that it may have arrived, as do the warnings on leaving.

**Cost.** Any tab of the same browser can open the source's page while another has it open, even by a used link. A tab that finds none waits 2 s before it says so.
A withdrawal's note is news to colleagues. There is none if the source's tips are gone, or if the commands or Delete have withdrawn the reply, and the page says so if the note fails.
A text's number is its place in the stream, so one that is sent again after a lost receipt still leaves a gap.
