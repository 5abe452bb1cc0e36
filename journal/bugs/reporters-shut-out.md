# A reporter's token knew one machine and one key, and gave a file one minute

Status: fixed

**Found by** the testers of the reporters' commands and of sealed tips and tokens, both models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One dead machine of three shut every reporter out. | A token had one `HOST:PORT`. | It names every peer, and the commands try each in turn. |
| So did one that ran but was cut off from the store, as the tester of that fix found. | Only a failed dial led to the next place. | So does a machine that cannot check the token. |
| After `rotate-key`, a server with the retired key still got the token, and said "Saved". | Nothing stored the successor. | The commands write it into `inbox.token` before they send the secret. |
| Through a slow tunnel, a file of 3 MB failed at every try. | The minute for the answer ran from when the tunnel had taken the file. | The wait is a minute for each 64 KiB, as the inbox's own is. |

The tester of those fixes, a model, then found that a machine which had lost only a later PostgreSQL database still failed the commands with 503. So one rule has replaced the cases: a reporter leaves any place that fails a call.
It makes the call at the next if that had not begun, only reads, or is a text with a key. Any other call fails, and its retry goes to the next place.

**Tests.** `TestAReporterPassesAMachineThatIsCutOffFromTheStore`, `TestAReporterPassesADeadMachineAndLeavesARetiredKey`, `TestATokenNamesEveryPeerThatReportersCanReach` and `TestAFileThatATunnelPassesOnSlowlyIsNotGivenUp`. `TestAReporterPassesAMachineThatHasLostOneDatabase` is for the last.

**Cost.** An earlier release cannot read a token with several places. A silent machine costs each command 15 s. A reporter waits long for an inbox that hangs just as it has taken a large file.
