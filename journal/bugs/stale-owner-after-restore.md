# After a restore, a page kept a lost Take and missed a new one

Status: fixed

**Found by** a model that tested a newsroom's work.

**How it showed.** A Take was lost in a restore, and a colleague took another source. The first reporter's page went on showing the old owners.

**Cause.** A stream's sum covers counts and sizes, and a restore gives replies' numbers anew. The sum also missed a reply that its source had passed without taking it, as a model that checked the API's record found.

**Fix.** No named token outlasts a restore, so the index notes which token it was made with, and under another it reads every stream with replies again. The ID of the newest reply in each summary would have done too, but would have changed what an inbox's machines tell each other. The sum now covers `replies_taken` where that differs from `replies_received`.

**Cost.** The first list with a new token is slower. While the inbox and a reporter run different releases, each look lists the streams with such a reply again.

**Tests.** `TestAnIndexFollowsARestoreThatLeavesTheSumsAsTheyWere` and `suite/DigestsAndStarts`.
