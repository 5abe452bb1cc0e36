# A stream in daily use expired a week after the clock was put right

Status: partly fixed

**Found by** the tester of the operator's tools, a model, on the real programs. fde07fa shows it too.

**How it showed.** An inbox began with its clock 1,000 days behind, and the clock was then corrected. A source that wrote every day was told on day 7 that its stream had expired.

**Cause.** Use renewed a stream from the earlier of the store's two clocks. That one lags, and after a week of disagreement it jumps to the machine's, past the expiry that it gave the day before.

**Fix.** Use renews from the later clock, as the making of a stream always did.

**Test.** `TestAStreamInUseOutlastsTheCorrectionOfASlowClock`. The tester's script passes too.

**Cost.** A stream that is used while the clock is far ahead lasts longer by that much.

**What is left.** A stream that is not used at all in the week after a correction of over a year still expires, as the tester of this fix, a model, showed (`TestKnownBugIdleStreamExpiresEarly`).
The store sees the same after a stop of that length, and a source is promised the date at which its stream ends. No code was tried for that.
