# Expired items were still served

Status: partly fixed

**Found by** the tester of the service's side, with the script service/17, and by the review of what the project had admitted (K58).

**Causes.** Time spent stopped was made up at a day an hour. And a sweep looked at only 2,048 replies unless many were due, so a round of a million took over an hour.

**Fix.** Within one boot of Linux the retention [knows how long a stop was](fast-clock-deletes.md), and applies at the first sweep. A sweep goes on through the replies for half a second.

**Tests.** `TestRetentionKeepsTimeWithinOneBoot` and `TestASweepFindsAnOldReplyAmongMany`.

**Cost.** With a retention and many replies, up to a twentieth of the time goes to reading them.

**What stays.** Time between boots is not counted, and nor is any stop outside Linux: `TestKnownBugRetentionLate`. No fix is possible there, since a year off and a clock that starts a year ahead look alike, and deleting cannot be undone.
A reply can be late by about twenty times as long as it takes to read all replies.

**A synchronised clock, tried and undone.** dadca897 believed the time between boots if Linux called the clock synchronised before and after. One wrong time server then [deleted early](../stored-times.md#one-wrong-time-server).

**Found by the tester of that fix.** If the retention was taken out and later put back after a boot, all the time between counted as time spent off. A store now takes its readings without one too (`TestTimeWithoutARetentionIsNotTakenForTimeSpentOff`).
The first remedy was to drop the last reading, which [deleted messages early](fast-clock-deletes.md).

What stays is worse than in fde07fa for a machine that is often off. That release deleted an expired message within 45 s of a stop of 20 minutes, and this one still served it.
A machine that is on for a third of each day keeps messages up to three times as long. The old bug was worse, since it deleted unread messages.

**A second clock, tried and undone.** On PostgreSQL the [dates are the server's](processes-keep-own-clocks.md). If the server had run on while the inbox's machine booted, ddcae425 took them for two machines, and believed a stop that both had seen.
But the last reading may be of another machine or container, and the new process may share the server's clock. The tester of that fix so had one wrong clock delete a message of 13 s (`TestAProcessThatStartsUnderTheServersWrongClockDeletesNothingEarly`).

**Witnesses that do not serve.** An inbox has no network file, so it cannot check a consensus, and anyone can pose as an exit or a source. The hardware clock is where a boot's clock comes from.
A clock that is a year ahead runs on as steadily as a right one. So an embedded store has one witness, and is late rather than early.

**A misdated message holds later ones back,** as a tester of the last changes, a model, showed on the real programs. fde07fa does that too. A sweep stops at the first entry that is not due, so it met a misdated one a retention late, and gave it the present date then.
It now gives it the date of the next entry that is not misdated, if there is one. That was saved later, so whenever it is due, the misdated one is too.
`TestMessagesDatedInTheFutureGoWithTheNext` fails without that, and `TestNoRedatingDeletesEarly` sets the clock ahead and back at random. The cost is one more read of each run of misdated entries.

If the clock was ahead by less than the retention and an hour, a date still looked right by the time that the sweep came to it, and held later ones back by that error.
So sweeps now note how far the log has come, up to 240 times in a retention. Such a note is dated just as a message would be, so it is no sooner due than one, and a misdated message before it goes then (`TestAMisdatedMessageHoldsNoLaterOneBack`).
The first try deleted all before a due note, which `TestEachMessageGoesAtItsOwnTimeHoweverTheStepChanges` refused. The cost is a row that shows how many messages came between two notes, even deleted ones.
Two other remedies were thought through and not built. To delete whatever lies before a due entry trusts dates that an earlier release may have given under a slow clock, so it could delete early.
To redate the newest entries as soon as they lie in the future would spoil right dates whenever the clock is briefly behind.

**A stop of all replicas** [counts](replicas-stop-delays-retention.md) only if the next leader had heard of the last saved reading (`TestKnownBugRetentionLateUnderALeaderThatHadNotHeard`). Asking the last leader's machine for its clock has not been tried.

**Up to five seconds early,** as the model that listed the promises found in the manual. Changes of the clock counted as a jump only once they added up to five seconds. Their sum so far is now left out too, and a quarter of a second more. A reading is saved whenever the clock has been set by that much, so a restart forgets no more.
The first try saved one only when the sum changed. That missed a step back which was undone just before a restart.
The tests are `TestASmallStepOfTheClockDeletesNothingEarly`, `TestARestartForgetsNoSmallStepOfTheClock` and `TestNoSmallStepsOfTheClockDeleteEarly`. The cost is that a message is due between a quarter of a second and five seconds later.

**A slow disk.** Erasing takes about 50 syncs, so a slow disk keeps deleted text for longer than the promised ten seconds (`TestKnownBugASlowDiskKeepsDeletedText`). No fix has been tried.

**Machines that differ.** The largest `retention` applies to all, even while its machine is down. No expected failure shows that.

**What a user can still meet.** Messages can outstay `retention`, since time for which the machine was off does not count. Nor does a stop of all replicas count if their next leader had stopped well before the last. On a disk that syncs slowly, deleted text stays in the files for over ten seconds.
