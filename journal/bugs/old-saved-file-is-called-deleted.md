# A saved file was called deleted after 1,024 later replies

Status: fixed

**Found by** a tester of the clients. It is the second cause of [whole-file-called-deleted](whole-file-called-deleted.md), which has the fix, the test and the cost. The tester's script passes.
