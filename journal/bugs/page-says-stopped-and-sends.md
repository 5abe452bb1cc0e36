# The page said "Stopped.", and the tip was delivered

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** Stop was pressed as the bar of a 300 MB letter filled. The draft stayed, and the letter went to every reporter.

**Cause.** Stop only closed the request. Once the program had read all of it, it queued the letter whatever became of the connection.

**Fix.** The page names each attempt. After a request has broken off, for any reason, it has the program stop that attempt. The program holds all sending, waits until the attempt is over, takes its letter back, and answers with what became of it. The page shows that answer. A stop that overtakes its request refuses it.

**Not taken.** Checking the connection just before queueing only narrows the window. Stopping by the letter's key would also refuse the next press of Send, which must keep that key.

**Test.** `TestStopHoldsBackALetterThatIsAlreadyHandedOver`, `TestAStopThatComesTooLateSaysSo` and `TestAStopThatOvertakesItsLetterHoldsItBack` all failed before.

**Cost.** The API has one more call.
