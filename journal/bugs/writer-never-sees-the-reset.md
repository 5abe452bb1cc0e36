# A SOCKS5 program that was writing never saw a reset

Status: fixed

**Found by** a tester of the clients. The tester of the core found the same bug, and [its entry](reset-never-reaches-writer.md) has the cause, the fix, the test and the cost. Both scripts pass.
