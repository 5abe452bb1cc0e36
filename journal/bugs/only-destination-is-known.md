# In a network with one destination, the entry knows both ends

Status: open

**Found by** the model that listed the promises, in the threat model.

**How it shows.** The consensus lists the allowed destinations, and every relay has it. If all of them are one inbox's, an entry knows where each of its clients writes to. So does a user's network.

**Why it stays.** Hiding the list would not help, since a newsroom publishes its network file with its address. Refusing such a consensus would stop every network that begins with one newsroom, and a second address that nobody uses would pass the check and hide nothing. Neither was built. Only other destinations that people really use help.

**The argument, checked** by a model that did not write it. It holds. No relay has to learn anything where there is only one answer.

**Test.** `TestKnownBugOnlyDestinationIsKnown` shows that a client connects under such a consensus.
