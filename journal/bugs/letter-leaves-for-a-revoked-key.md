# A letter left for a key that was revoked minutes before

Status: fixed

**Found by** a model that tested the source's page, and a model that tested power cuts and full disks.

**How it showed.** A letter that was written during an outage left when the line came back, eight minutes later, and the revoked key opened it. An upload also went on if the source's disk had no room for the new masthead. Under an overdue masthead, letters left with only a warning.

**Cause.** A call asked for the reporters once, as it began, and not at all within a minute of any answer.

**Fix.** A letter [begins to leave](../lasting-names.md#readers) only within a second of an answer of the inbox, and stops after a minute without one, or if a masthead cannot be stored. Under an overdue one it waits until its sender agrees.
A tester of this fix, a model, found that the new beginning got a new timeout, and that a long reply on a slow line kept every answer away for over a minute, so that a send never ended. The timeout now counts on, and a sending call fetches no reply's body.

**Cost.** Under a masthead, a letter on a warm line waits one more round trip, and an upload asks every 10 to 20 s. A script needs `--accept-overdue` to send under an overdue masthead.

**Test.** `TestAWaitThatBeginsAgainGetsNoNewTimeout`, `TestASendFetchesNoReplyThatWaits`, `TestAnUploadStopsForARevokedKeyAlthoughTheDiskIsFull`, `TestALetterThatWasWrittenOfflineDoesNotLeaveForARevokedKey`, `TestALetterStopsLeavingAfterAMinuteWithoutWordOnTheReporters`, `TestNothingLeavesUnderAnOverdueMastheadUntilItsSenderAgrees`, `TestThePageAsksBeforeALetterLeavesUnderAnOverdueMasthead`
