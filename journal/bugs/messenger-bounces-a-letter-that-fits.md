# The messenger bounced a short letter because another's file was over the quota

Status: fixed

**Found by** the tester of the clients. One page held a file that was over its recipient's quota, and a later letter to that user. The letter was bounced although it fitted.

**Cause.** A batch's later items to a stream fail with one that got `quota`, so that they do not overtake its retry. The example took each such error as final.

**Fix.** It posts each of those later letters again by itself, in order.

**Test.** `TestALetterThatFitsFollowsAFileThatDoesNot`.

**Cost.** One call for each later letter to a user whose quota is full.
