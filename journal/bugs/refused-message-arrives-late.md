# A message that a resumed stream called refused could arrive from the run before

Status: fixed

**Found by** the model that tested the core, from reading, and shown by the one that tried the fix of [saved-message-called-refused](saved-message-called-refused.md). It is older than that fix.

**How it showed.** An exit's connection to the inbox stalled with a message in it, and the app was killed. The next run sent the message again, and got `ErrRefused` for `ErrQuota`. The service then made room, the stall ended, and the first copy was saved.

**Cause.** A welcome or a refusal showed only that the store lacked the message at that moment. A stream knows of its own copies that are still on their way, and not of an earlier run's.

**Fix.** A resumed stream, and an upload under a key that may have been used, ask for a [fence](../../docs/messages.md#fences). The commit that refuses for *quota* or *full* records it, so it holds for every process and through a restart.
A connection whose hello may be older then saves nothing new, and is told to dial again, which a dead run cannot. Without a fence or a fork, a resumed stream gives `ErrUnknown`.

**Tests.** `TestWhatIsRefusedDoesNotArriveLate`, `TestAFenceOutlastsARestartAndStopsWhatFollowsARepeat`, `TestAnEarlierReleaseIsFencedOffAndCanComeBack` and `TestAResumedStreamCallsNothingRefusedThatIsNotFenced`.
The first replaces the expected-fail test, whose "crashed" run could still dial again, and so was a second live sender. `TestWhatAnEarlierRunHadSavedIsNeverCalledRefused` asserted the bug for a closed stream, and now wants `ErrUnknown` there.

**Cost.** Three bytes in each hello, at most 273 in the record of a stream that has been refused, and one more connection for the first try after a refusal.
A resumed stream now gives `ErrUnknown` where it gave `ErrRefused` if it is closed, cancelled, banned or meets a loss, if the disk is too full for any commit, and if the inbox is of an earlier release.
An app that keeps trying more than eight refused files makes its other uploads dial again too. With 12 that were each tried after a pause of a second, a tester saw a file of 3 MB take 16 s, against 4.5 s before (one run each).

**A restore** of an older backup takes the fence with it, and we had listed that as a way for the copy to arrive. It is none, since a restore needs a stopped inbox. The keys of its connections and its prekeys are only in memory, it gives no session tickets, and a dead run cannot finish a new handshake.
`TestWhatIsRefusedDoesNotArriveAfterARestore` keeps a run's early data. That is saved if nothing has happened meanwhile, and not after a refusal and a restore.

**Limits.** A run of an earlier release cannot date its hello, so it is stopped only if that hello had arrived before the refusal.

**Tried or rejected.** To give `ErrUnknown` for all but a fork is two lines, but an app would repeat a file over the quota for ever.
To end the stream's other connections mends only one process, and misses a hello that is itself late. One fence for a whole stream would let an app that keeps trying one file starve its other uploads.
A fence at each resumption would let a closed stream say "not saved", but most first messages would need a second connection.
