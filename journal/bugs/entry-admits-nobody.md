# An entry full of waiting users admitted nobody

Status: fixed

The tester of overload, a model, found it (the script overload/02). After a surge, an entry with no circuit refused everyone for as long as they retried.

**Cause.** Links and circuits shared a budget, and links were let in at a higher mark. The links of refused users took every place that came free. An exit's memory of its refusals did the same, and so could idle links between relays.

**Fix.** Links without a circuit, and refusals, no longer count against circuits. Each has a bound of its own. Past it the quietest idle link is closed with a goodbye, and an exit refuses without a handshake.

**Test.** `TestUsersWhoWaitForRoomDoNotHoldIt`.

**Cost.** At a full entry, waiting users open their links again more often.
