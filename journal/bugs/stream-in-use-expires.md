# A stream in daily use expired a week after the clock was put right

Status: fixed

**Found by** the tester of the operator's tools, a model, on the real programs. fde07fa shows it too.

**How it showed.** An inbox began with its clock 1,000 days behind, and the clock was then corrected. A source that wrote every day was told on day 7 that its stream had expired.

**Cause.** Use renewed a stream from the earlier of the store's two clocks. That one lags, and after a week of disagreement it jumps to the machine's, past the expiry that it gave the day before.

**Fix.** Use renews from the later clock, as the making of a stream always did.

**Test.** `TestAStreamInUseOutlastsTheCorrectionOfASlowClock`. The tester's script passes too.

**Cost.** A stream that is used while the clock is far ahead lasts longer by that much.

**An idle stream too.** One that was not used in the week after the correction still expired, as the tester of this fix, a model, showed. A jump of 150 days likewise cut 150 days off every stream's year.
This file first said that the store sees the same after a stop of that length. That was wrong within one boot, where the retention already tells the two apart.
So a second reading of the same kind now doubts each jump for fifteen months, and a stream expires, or is forgotten, only by that reading too. A request loads it only once its stream's date has passed.
All six cases of `TestAnIdleStreamLastsItsYearHoweverTheClockIsPutForward` fail without this.

**What that costs.** Each sweep writes one more small row. Where the retention [is late](retention-late.md), so is expiry, and the store keeps an idle stream's counts and hashes that much longer.
The upgrade's test lists the keys of today's tables that look like an old release's, and has the new row's among them.
`AClockFarAheadDeletesNothing` expected the bug: that a stream has expired eight days after such a jump. It now expects its retry to be recognised then, and refused once a year has really passed.
The fix was merged with that test failing, because only some of the inbox's tests had been run.
