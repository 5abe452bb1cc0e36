# `replies` did not say that the newsroom was not told

Status: fixed

**Found by** the tester of lossy lines, a model.

**How it showed.** The uplink was cut as a reply arrived. `replies --wait` printed it and succeeded, and the newsroom saw the reply as waiting until the source's next command.

**Cause.** A call waits five seconds for the inbox to confirm, and then dropped the failure.

**Fix.** It gives a notice, and the manual says so. It still succeeds, since the reply is stored. Nothing can make the confirmation arrive.

**Test.** `TestReceiveSaysIfTheInboxHasNotHeardOfAReceivedReply` failed before.

**Cost.** None.
