# A letter left for a key that was revoked minutes before

Status: fixed

**Found by** a model that tested the source's page, and a model that tested power cuts and full disks.

**How it showed.** A letter that was written during an outage left when the line came back, eight minutes later, and the revoked key opened it. An upload also went on if the source's disk had no room for the new masthead. Under an overdue masthead, letters left with only a warning.

**Cause.** A call asked for the reporters once, as it began, and not at all within a minute of any answer.

**Fix.** A letter [begins to leave](../lasting-names.md#readers) only within a second of an answer of the inbox, and stops after a minute without one, or if a masthead cannot be stored. Under an overdue one it waits until its sender agrees.
A tester of this fix, a model, found that the new beginning got a new timeout, and that a long reply on a slow line kept every answer away for over a minute, so that a send never ended. The timeout now counts on, and a sending call fetches no reply's body.

A line that died in mid-letter still delivered what its circuit held, for up to that minute. So each connection of a sending call now names the masthead that its letters were checked against, and an inbox with a later one reads no more of it. It sends that masthead with its refusal, and the source sends again what is still permitted.
To shorten the minute instead would have ended circuits that are only slow, and left a gap all the same. The inbox's word is no weaker than the source's check, which rests on it too. Each other process of a replicated inbox learns of a masthead within two seconds.

**Cost.** A new masthead makes each sending connection dial again. Under a masthead, a letter on a warm line waits one more round trip, and an upload asks every 10 to 20 s. A script needs `--accept-overdue` to send under an overdue masthead.

**Test.** `TestALineThatDiesInMidLetterMissesNoRevocation`, `TestAWaitThatBeginsAgainGetsNoNewTimeout`, `TestASendFetchesNoReplyThatWaits`, `TestAnUploadStopsForARevokedKeyAlthoughTheDiskIsFull`, `TestALetterThatWasWrittenOfflineDoesNotLeaveForARevokedKey`, `TestALetterStopsLeavingAfterAMinuteWithoutWordOnTheReporters`, `TestNothingLeavesUnderAnOverdueMastheadUntilItsSenderAgrees`, `TestThePageAsksBeforeALetterLeavesUnderAnOverdueMasthead`
