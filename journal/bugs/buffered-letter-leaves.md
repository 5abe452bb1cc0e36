# What a device has buffered of a letter leaves for a dropped key

Status: partly fixed

**Found by** the work on [a letter that was written offline](offline-letter-leaves.md).

**How it shows.** A letter is sent over a broken line, and the source then drops a reporter's key. If the system has kept the packets, they leave when the line returns, and that key opens the letter.
By reading, there are two more ways. A program that is suspended during the drop can send what its circuit holds as it resumes, before it looks at the keys. And a link keeps the cells of an attempt that its circuit had given up before the call failed.

**Cause.** The [recall](offline-letter-leaves.md) reaches only the circuits and their present links, and only once the call has failed.

**What is mended.** A waiting call looks at the keys once a second, so a line that returned just after the drop carried what the circuit held. The call that drops a key now returns only once the sends under way have ended, or after three seconds (`TestDroppingAKeyWaitsForAFlushToRecallItsLetter`).
The tester of the page, a model, then had a letter leave over TLS after the conversation was forgotten and the program had ended. A client's TCP connections now end with a reset, even after a kill, so the system sends nothing more.
A call that recalls a letter also closes its tunnels, if the letter must not leave or the device is offline (`TestATunnelKeepsNothingOfALetterForADroppedKey`).

A key that a masthead revokes is safe from all three ways, since [the inbox saves nothing](letter-leaves-for-a-revoked-key.md) that was checked against an earlier one than its own. What stays is a key that the source drops by `--new-reporters`, of which the inbox knows nothing.

**Cost.** The client's other circuits then wait for a new tunnel. An observer sees resets where it saw clean ends, on a bridge's connection too.

**A suspended program.** A client now sends no datagram while a sealed letter is under way whose keys it has not looked at for 2.4 s, which is less than the three seconds for which a drop waits. It looks first, and if the key has gone it recalls the letter before it sends again. The first form left that to the call, and a model that read it saw that a busy call would silence the app's other conversations (`TestNothingLeavesOnAPermitThatIsOlderThanTheWaitOfADrop`).
On real programs that were stopped in mid-upload, the link sent one packet as it resumed, before the call had looked, and that packet is now dropped. In five runs of 67f89e29, nothing of it was seen to reach the inbox.
The cost is one atomic load for each batch, and a lock while a sealed letter is under way. Only after a pause does the link itself look at the file.

**A cancelled call.** One that is cancelled or times out with a part of a sealed letter in a circuit now closes its tunnels, even if the line is not yet seen to be down (`TestATunnelKeepsNothingOfASealedLetterWhoseCallIsCancelled`). Over TLS or a bridge, the next call and the client's other conversations then wait for a new connection, and lose nothing (`TestCancellingASealedLetterCostsAnotherConversationInItsTunnelNothing`).

**Why the rest stays.** A datagram that the system has taken cannot be called back, since a recall travels behind the letter. Nor can what a proxy or a transport's program has taken, or what a suspended program has written to a TCP connection.
A link also keeps the cells of an attempt that its circuit had given up before the call failed.

**Test.** `TestKnownBugBufferedLetterLeaves` shows the first way.
