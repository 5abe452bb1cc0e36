# Two tests of the store failed by chance

Status: fixed

**Found by** a developer, a model, in ordinary runs of the tests.

`TestAReaderSkipsNothingThatASlowLaneCommits` hung, also on fde07fa. It holds one lane's commit, and expects another lane's to pass. Each draws one of twelve seats, and with the same seat the second
waits, as it should. The test now draws again when that happens, and checks what it did before.

`TestAServerWithoutAStandbyIsRefused` timed out in its first commit in about one run of 60, on a very busy machine. The likely cause, which was not observed, is that PostgreSQL ignores
what a standby confirms while it catches up, and asks again only after 10 s. A test's standby is now handed over once it is streaming. A real inbox tries such a commit again.

**Cost.** None.
