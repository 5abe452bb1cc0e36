# With two runs, a delivered letter stayed at "Sending"

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** One run showed the other's letter as not saved 70 s after it had arrived. Its test showed two more faults: nobody sent that letter if the other run ended first, and "Stop sending" waited until the other run had delivered it.

**Cause.** A run looked at the outbox only after its own calls.

**Fix.** Its look at the file, once a second, now covers the outbox, and it sends whatever it shows as queued. A run that takes a letter back holds a lock, for which the others interrupt their sending.

**Test.** `TestALetterOfAnotherRunDoesNotStayAtSending` and `TestOneRunStopsALetterThatAnotherIsSending` failed before.

**Cost.** One try of a lock each second while letters are queued.
