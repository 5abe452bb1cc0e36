# A reset whose packet was lost reached the destination eight minutes late

Status: partly fixed

**Found by** the model that tested the last changes to circuits.

**How it showed.** At 10% loss, an app aborted an upload and closed its Client, or closed it in mid-write. 7 of 120 destinations stayed open until the exit gave the circuit up. None saw a clean end.

**Cause.** There were two. `Close` did not wait for an aborted circuit, so the link ended before it could resend the farewell.
And a link resent a lost packet's chat in reverse order. The `Destroy` then came first, and the entry dropped the farewell behind it. That needed no `Close`.

**Fix.** Closing a client or a user waits until the entry has acknowledged the `Destroy`, for up to 2 s after the abort. A link resends a packet's cells in their order.

**Test.** All three cases of `TestAResetOutlivesTheLossOfItsPacket` fail without the fix, and the third still fails with only the wait. In the tester's script on real processes, 0 of 136 destinations then stayed open.

**Cost.** A `Close` just after an abort takes a round trip to the entry and its delay in acknowledging, or 2 s if the entry is silent.

**Found by the tester of this fix,** a model, and in fde07fa too. A reset was also lost if the entry, or every middle, had crashed just before, although the client ran on: 12 of 12 destinations stayed open. One farewell went to the present legs, and nothing sent it over new ones.

**Second fix.** A plain circuit that is built outlives its `Abort`. Its user sees the same as before, but its stream repeats the farewell until a middle says Expired, or the lease runs out. That also covers a farewell that its `Destroy` overtook, or that went as bulk.
An exit now destroys the legs of a circuit that was reset at once, where it waited for its next sweep. No format changes. An earlier exit gives the same answer after 5 to 10 s, and an earlier client ignores it.
Such a circuit asks for no test leg, or every abort at an earlier exit would show the second entry and count as a stall. Nor does it spend the user's budget on other routes to a silent exit.

**A dial that runs out of time** sent no farewell. Sending one was not enough, since a client without the exit's reply has only the early key, which the exit dropped after 5 s. It now keeps that key until the client has used the other.

**Tests.** All five cases of `TestAResetOutlivesTheRelaysThatCarryIt` fail without the second fix, and so does `TestADialThatRunsOutOfTimeResetsItsDestination`. `TestAnAbortedCircuitIsGoneOnceItsExitHasAnswered` and `TestAnUnansweredResetShowsNoOtherEntryAndEndsAtTheLease` bound what is kept.

**Cost.** An aborted circuit keeps its legs for one more round trip, or for up to five minutes if nothing answers. A `Close` just after an abort takes that round trip, or 2 s with an earlier exit. A middle can tell an abort from a close.

**What stays.** The exit's lease is still the last resort in these cases.

- The client closes, and no path works within its 2 s. `TestKnownBugLostReset` shows that. Nothing of the client may run after `Close`, and to the relays it looks like a cut, which must end no circuit.
- The circuit was not yet built, and its one farewell is lost. Keeping it would have each abandoned dial go on building, which adds work under overload and could open the very connection that it is to reset.
- The circuit was a stream's, whose inbox does not depend on the reset.
- The entry answers and passes nothing on, or no middle that the circuit may use reaches the exit.

**A bug that the fix brought.** Its tester, a model, reset 200 connections a second through exits of fde07fa, which answer only after 5 to 10 s. Over a thousand kept circuits filled the entry, and the user was moved to another.
A user that opens a circuit now ends all but its last 128 aborted ones, with one more farewell (`TestUnansweredResetsDoNotPileUpAtTheEntry`). Connections that are aborted together, with no new dial, all stay.

**Third fix.** The same tester paused an exit for 53 s under 900 connections, and aborted them. Five destinations were still open two minutes later. The middles' queues had been full, so by their counters and by reading they had dropped Joins and notices of ended legs.
The client held those legs for sound, since it judges a leg only against others that work, and an aborted circuit makes no test leg. In virtual time it shows only if the relays have little memory.
An aborted circuit now builds a leg anew when that has brought no answer for 30 s, unless its entry is silent or its link crowded. It blames no relay for that, and draws none.

`TestResetsReachAnExitThatWasSilentUnderHundredsOfThem` leaves 68 to 93 of 500 destinations open without the fix. In the tester's script, 11 of 900 were open 70 s after the pause, and with the fix none after 10 s and 29 s, in two runs.
It costs a handshake for each leg every 20 to 30 s, until the reset is answered or the lease ends.

**A bug that the third fix brought.** Its tester, a model, aborted 128 connections at a dead exit. All their legs went at once after 30 s, and a circuit that then queued without one counted as owing nothing, and so as answered.
Its lease began again, and the user's next dial went back to the dead exit and failed, in 10 runs of 12. An aborted circuit now owes its reset while it queues, and each draws its patience from 20 to 30 s.
Without that, `TestHundredsOfUnansweredResetsEndAtTheirLease` left 60 to 81 of 300 circuits after the lease, on three seeds of four.

**What failed.** The tester let such a circuit make test legs, which cleared all within 60 s but shows the user to another entry, and a test through its own entry, which did not help.
The fix's first form also judged legs that were down, which put off their retry at each review, and no reset arrived at all.

**Fourth fix.** `TestAClientThatIsClosedInMidDialResetsTheDestination` failed once on an overloaded machine, where its consensus of 2 s was probably late. On a late consensus, or after a refusal for load, a dial holds its data back until the exit accepts.
It held its farewell back too, although the exit had connected. A plain circuit's farewell now leaves, and does not count as data. `TestADialThatHoldsItsDataBackStillResetsItsDestination` fails without that.

**Also left.** An aborted circuit whose exit is dead keeps a sleeping client's radio busy until its lease, as a closed one does.

**What a user can still meet.** The destination can see a reset up to eight minutes late: if no path works in the 2 s for which a closing `Client` waits, or if a dial is given up just as a relay crashes. Give destinations a timeout.
