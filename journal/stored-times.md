# Stored times, and whose word the retention takes

## Rounding

**The problem.** The store dated every message to the millisecond, and its cursor did so to the microsecond. Whoever seized a store and had a log of packets could match the two, and name the source.

Times are now rounded down to `time_step`, and places count on without the clock. `TestNoRowDatesAnythingMoreFinelyThanItsStep` looks for an exact time in every key and value.

**Retention counts from the step's end, but which step's?** The first plan added the present setting to the stored time. Lowering the setting from a day to a minute would then delete up to a day early.

| Option | Why not |
| --- | --- |
| Keep the longest step ever used in the header. | Retention stays late for good after the setting is lowered. |
| Store the step's end. | The time to show is its start, which again depends on the setting. |
| Add a field to each record. | It works, and costs 8 bytes for each message. |

A time needs 44 bits, so the step's length in seconds went into the other 19. An earlier format's time has zeros there, which reads as exact and tells the background walk what is left to round. `TestNoRoundingDeletesEarly` changes the setting at random.

**A short retention.** With a step of ten minutes, a retention of 30 s would have lasted up to 21 times as long. So the default step is at most a sixth of the retention.

**The sweeps dated the messages.** Every sweep wrote its reading of the clock. The embedded store's log keeps writes in order, and its tables number them, so each message lay between two exact times 10 s apart.
There a sweep now writes only as ten minutes begin, or when the clock has jumped (`TestSweepsDoNotDateTheWritesBetweenThem`). The cost is that the last ten minutes before a boot can count as time spent off.
PostgreSQL's processes need each other's readings, and its log has exact times anyway, so they still write in every sweep.

**What stays.** An earlier release's cursors are now places, and hold exact times until their messages are deleted. They cannot be renumbered, since the oldest IDs come from them, and a service skips to one as it upgrades.

## One wrong time server

**The problem.** Time between two boots was believed if Linux called the clock synchronised before and after. So a server that was a year ahead as the machine started deleted every unread message at the first sweep.

| Second witness | Why it does not serve |
| --- | --- |
| The hardware clock | Linux sets it from the time server every 11 minutes, and an inbox often starts after that server has answered. |
| PostgreSQL's clock | It may have the same server, or [be the same clock](bugs/retention-late.md). |
| The consensus, or the sources | An inbox has no network file, and anyone can pose as a source. |

So time between boots is never believed, and the code that asked the kernel, with its fork, is gone. The retention is [later](bugs/retention-late.md) on a machine that is often off, which can be mended by hand, whereas a deletion cannot.

Reading the rest for the same fault found three more ways to delete early:

- chrony can correct a clock by running it a twelfth fast. `CLOCK_BOOTTIME` runs fast with it, and each sweep's change was too small to count as a jump. The retention now reads the raw clock, and adds small changes up (`TestAClockThatRunsFastDeletesNothingEarly`).
- Of more than 64 jumps the least was believed, though it could be days. Two are now joined (`TestManyStartsDoNotMakeAWrongClockBelieved`). The first try joined the two nearest in age, so the oldest kept moving on and never ended, and a message of two hours was over a minute late. The gap that a join leaves now decides.
- An unfinished upload's week was judged by a clock that follows a wrong one at a day an hour. It now has a watch of its own (`TestAnUnfinishedUploadLastsItsWeekUnderAClockThatIsAhead`).
