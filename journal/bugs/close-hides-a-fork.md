# A Close that met a fork made an app drop its outbox as saved

Status: fixed

**Found by** the model that tested the clients, about once in a thousand tries. An app resumed an old state, and closed the stream just as `ErrForked` arrived.
`Saved` leapt to the inbox's last message, but the status said only "closed". By the manual's steps the app then dropped a message that the inbox never had.

**Cause.** `Close` ended the stream without its lock. A refusal that was already being handled moved the state, and then found another cause of the end in place. `ErrForgotten` and a loss could be hidden alike.

**Fix.** `Close` takes the lock. So a refusal either moves the state and is the cause, or does neither. `GiveWay`, the only other caller, held the lock already.

**Test.** `TestACloseDoesNotHideTheRefusalThatMovedTheState`. The tester's app then dropped nothing in 15,244 tries.

**Cost.** None.
