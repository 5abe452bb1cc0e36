# The reporter's commands misread an inbox of the third release

Status: fixed

**Found by** the testers of the clients and of the operator's tools. Between installing the new program and restarting the inbox, `inbox list` said that no reply was received, and `inbox follow` showed nothing.

**Cause.** `list` prints `replies_received`, which that inbox does not send. `Remote.Follow` sent `restored`, which it refuses.

**Fix.** `Remote` takes `replies_taken` where the other is missing, as that release's `list` did. It no longer sends `restored`.

**Test.** `TestARemoteReadsAnEarlierInboxRightly`.

**Cost.** `Follow` from cursor 0 also asks for the status.
