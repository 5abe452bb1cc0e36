# A reporter's token knew one machine and one key, and gave a file one minute

Status: partly fixed

**Found by** the testers of the reporters' commands and of sealed tips and tokens, both models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One dead machine of three shut every reporter out. | A token had one `HOST:PORT`. | It names every peer, and the commands try each in turn. |
| So did one that ran but was cut off from the store, as the tester of that fix found. | Only a failed dial led to the next place. | So does a machine that cannot check the token. |
| After `rotate-key`, a server with the retired key still got the token, and said "Saved". | Nothing stored the successor. | The commands write it into `inbox.token` before they send the secret. |
| Through a slow tunnel, a file of 3 MB failed at every try. | The minute for the answer ran from when the tunnel had taken the file. | The wait is a minute for each 64 KiB, as the inbox's own is. |

**What is left.** The commands go on only if the token cannot be checked, and tokens are in the first shard. So a machine that has lost only a later PostgreSQL database fails `list` with 503, and `read` and `reply` for that database's streams, though the next place would serve them.
The tester of the later fixes, a model, found that. By reading, a partial cut among five replicas is alike. Nothing is lost.

**Tests.** `TestAReporterPassesAMachineThatIsCutOffFromTheStore`, `TestAReporterPassesADeadMachineAndLeavesARetiredKey`, `TestATokenNamesEveryPeerThatReportersCanReach` and `TestAFileThatATunnelPassesOnSlowlyIsNotGivenUp`. `TestKnownBugOneCutDatabaseShutsReportersOut` shows what is left.

**Cost.** An earlier release cannot read a token with several places. A silent machine costs each command 15 s. A reporter waits long for an inbox that hangs just as it has taken a large file.
