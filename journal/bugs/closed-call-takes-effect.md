# A call took effect after its connection was closed

Status: partly fixed

**What no program can tell.** A tunnel holds a reply's request, and nothing else happens to its stream. In one history the caller still waits, and in the other it has just given up, and its close is behind the request.
The inbox has received the same bytes in both, and must save the reply in the first. So it saves it in the second too (`TestKnownBugClosedCallTakesEffect`). The caller has had no answer, and can settle the call by repeating it, or by withdrawing the reply under its key.

**Found by** three testers, all models: of the replicated inbox, of the clients' record, and of the reporters' commands.

**How it showed.** After a cut of under a second, a closed call deleted a newer saved message, doubled a reply or lifted a ban. On the reporters' port, a pause of a lone inbox was enough.

**Causes.** A machine looked at its caller's socket only before it passed a call on, and its cancellation travelled behind the call. On the reporters' port it never looked, since TLS hid the socket.
By reading, a list of replies on PostgreSQL could also pass a reply that a hung process had checked and had yet to commit.

**Fix.** A change is made only if its caller still waits once the change has its turn. So the leader holds the turn, and asks each calling machine, which looks at its sockets.
A question that has no answer after 50 ms is put again by way of a third machine. After a second the calls count as interrupted, and are repeated if they are still wanted.
On Linux the look is `POLLRDHUP`, which sees the end behind TLS's closing alert. A list of replies takes its stream's turn.

**Found by the tester of that fix,** a model. A caller's system went on repeating a closed request across a cut line, and delivered it a round trip ahead of the close. `Remote` and the commands now close with a reset, which discards it (`TestARemoteSendsNothingMoreOnceItHasClosed`).
The lookup of a reply by its key had also passed a commit that was still to come, and now takes the turn too.

**A close can always come too late,** since a tunnel may hold the request. So each call now names what it may touch. Deleting a stream, banning, skipping, dropping a consumer and revoking take an `as_of`, which `Remote` reads first.
It holds the last place and reply, the unfinished bodies, a mark against restores, and a random value that each ban or drop renews. A count in the stream's record would have changed the store's format, and a dropped consumer has no record. So 256 rows of each kind hold those values.
`suite/LateDeletion`, `suite/LateSkip` and `suite/LateRevocation` fail without it. It costs those calls one more round trip, and holds once the shard's leader has this release.

The tester of that, a model, found that a skip's `as_of` outlasted a restore, and passed the tips that had taken its places. Reading one now leaves a random value in the store, which the call must find (`TestAnAsOfFromBeforeARestoreTouchesNothing`).

**What stayed.** A request without `as_of` has the same bytes whether it is late or not. Such requests are [now refused](../required-preconditions.md).

**The argument, checked** by a model that did not write it. It holds for a request without `as_of`, and for a late call that nothing has followed. It does not hold for one that a later call has overtaken.

**Overtaken calls.** A late acknowledgement counted for a consumer that had been dropped, and a late reply followed its stream's deletion. To read an `as_of` first would double the round trips of the busiest calls, need every shard for an acknowledgement, and take one reading for each stream of a batch.
So each drop and deletion now takes a place, which its row of the 256 keeps. A request says how far its caller knew each shard to have come, and is refused if the row is further. The refusal tells more, and only a caller that still waits repeats it.
It is a header, so an earlier release ignores it. `suite/LateAcknowledgement`, `suite/LateReply` and `TestAReportersFileFollowsADeletion` test it.
It costs one more round trip after a drop or deletion in the same row, and one for each file outside TLS. The rows show between which messages the last 256 or fewer deletions fell.
Its tester, a model, found that a refused step had already deleted its messages, so such a step now looks first, at the cost of a transaction. And one damaged block of those rows stopped all replies, so a row that cannot be read now refuses nothing (`TestDamagedVerdictsStopNoReplyOrAcknowledgement`).
The tester of the clients' record, a model, saw a late ban follow a lifting that had found no stream. Such a lifting now renews the value too (`TestALateBanDoesNotFollowALiftingThatFoundNoStream`).

**A file's late end** still followed a deletion. We had argued that it cannot be told from a file whose caller waits, and the model that checked this answered that both can be refused.
A deletion now marks the files that are on their way to its stream, and a marked one is `outdated` as it commits, if its request has a horizon (`suite/LateEndOfAFile`). A caller that still waits must post it again.
To check the row of the 256 again would have let the deletions of other streams keep a long file from ever arriving. The mark is a flag that earlier releases ignore.

**Not taken.** To ask outside the turn lets a read overtake the answer. To refuse a call if anything has touched its stream since it set out would starve a busy stream.

**Tests.** `TestACallThatIsOnItsWayAsItsCallerLeavesChangesNothing`, `TestALeaderLearnsWhetherACallerStillWaits`, `TestACallerInTLSIsSeenToHangUp` and `TestAListShowsAReplyThatAProcessHangsInCommitting`.

**Cost.** A commit with a change from a service at another machine takes one more round trip, for which that shard's receipts wait too. If that machine hangs just then, they wait up to 2 s.
A machine of an earlier release is not asked. Outside Linux, the reporters' port sees a close only once the server has read the alert.

**The two histories, checked** by the tester of the operator's side, a model. It holds: the inbox could ask the caller once more, but a caller can give up just after any answer, so some last step always looks the same in both.

**A call that has a deadline.** A model that wrote none of this saw that the proof covers only a caller that may give up at any moment. So `Remote` now sends its context's deadline along, or on the reporters' port the minute for which it waits for a small call's answer.
The inbox refuses a call that arrives later, and looks at the deadline again wherever it looks at the socket, in the change's turn.
The deadline is by a clock of the called process, which every answer shows. `Remote` adds the time since that answer arrived, less a thousandth for drift, so it errs early, by the way back of its quickest answer.

| Other option | Why not |
| --- | --- |
| The caller's time of day | A caller whose clock is behind would have every call refused, and one whose clock is ahead would gain nothing. |
| The time that is left | A proxy that holds the request holds that too. |
| The latest answer's reading | One answer that took 30 s to arrive would make the next calls 30 s early. |

It costs a `Remote` one more round trip if its first call at a machine is a change with a deadline, and one after each restart of the inbox. A call that is still in the inbox in the last moment before its deadline gets `unavailable`.
`TestACallThatIsDeliveredAfterItsDeadlineChangesNothing`, `TestADeadlineCountsUntilTheCallHasItsTurn`, `TestCallsWithDeadlinesOutlastRestartsAndABalancer` and `TestADeadlineIsNeverLateAndASlowAnswerDoesNotMakeItEarly` test it.

**Read again** by a model that wrote none of this. The pair holds for a cancelled call. A deadline that passes while the inbox's machine is suspended is outside it, since Linux has a clock that counts such time, though none that counts a virtual machine's pause.

**What a user can still meet.** A call that was cancelled, and that nothing has followed, still takes effect if a tunnel delivers it late, though not after its deadline. A client in another language must [send its deadline](../../inbox/FORMAT.md#preconditions) itself, and a suspended inbox's clock stands still. Repeat the call, or withdraw a reply by its key.
