# A stream that kept sending never left a hung inbox

Status: fixed

**Found by** the model that tested the core. With a message every second, a stream had no receipt for minutes from a stopped process, and its status said "connected".

**Cause.** The watchdog took all that the exit acknowledged for progress, and an exit goes on taking bytes however dead the inbox is. So later messages and progress frames counted for the oldest message. A hostile exit could use that too.

**Fix.** Only two things count: bytes from the inbox, and the bytes of the oldest message without a receipt, if that is longer than chat.

**Test.** `TestLaterMessagesDoNotHoldAStreamOnAHungInbox`.

**Cost.** A busy stream now races a successor when an overloaded inbox keeps it waiting for 28 s, as a quiet one always did.

**Tried or rejected.** Counting true bytes in place of whole cells would not do, since messages of 2 kB reach the same count.

**Found by the fix's tester.** A long message was allowed an eighth more than its size, and 8 kB, since cells count as full. Later chat used up that slack, at one cell for each 28 s of patience.
So 10 kB and then a message every 15 s had no receipt in two minutes, where the long message alone had one in 32 s. The allowance now ends at what the circuit holds once the message is written (`TestSlowChatDoesNotHoldALongMessageOnAHungInbox`).
