# A stream whose heir met an epoch's end lost its place at a full relay

Status: fixed

**Found by** the model that first played a whole hour of overload in the replay, with epochs of five minutes.

**How it showed.** Among full middles, 4 of about 100 working streams stopped at a term's end, and waited as newcomers for the rest of the hour. Each had dialled its heir a few seconds before an epoch ended.

**Cause.** An heir names itself to its middles only after a refusal, and then waits 3 s to ask again. If the epoch ends meanwhile, the build fails. The old circuit ends all the same, and the stream's next dial was a newcomer's.
I first blamed the room for heirs, but more room changed nothing in that run.

**Fix.** When a term ends with no heir, whatever the reason, the stream's dials stay heirs for a minute, or until the inbox has welcomed one. The old circuit still ends, so an entry gains nothing by failing heirs.

**Cost.** Those dials do not send their first cells on every leg, which may cost a few milliseconds. A stream that finds no place within that minute is a newcomer again.

**Test.** `TestAnHourOfOverloadStallsNoWorkingStreamAndEnds` fails for full middles without the fix. It also plays a full entry and a full exit, with 24 to 130 users and relays of 2 MiB.
On seeds 1 and 2, 6 to 31 streams waited for the whole hour, and no working one waited over 90 ms. Half of the users then vanished, and the others' backlog was gone eight minutes later, when the relays forgot them.
