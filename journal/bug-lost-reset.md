# A reset whose packet was lost reached the destination eight minutes late

Status: partly fixed

**Found by** the model that tested the last changes to circuits.

**How it showed.** At 10% loss, an app aborted an upload and closed its Client, or closed it in mid-write. 7 of 120 destinations stayed open until the exit gave the circuit up. None saw a clean end.

**Cause.** There were two. `Close` did not wait for an aborted circuit, so the link ended before it could resend the farewell.
And a link resent a lost packet's chat in reverse order. The `Destroy` then came first, and the entry dropped the farewell behind it. That needed no `Close`.

**Fix.** Closing a client or a user waits until the entry has acknowledged the `Destroy`, for up to 2 s after the abort. A link resends a packet's cells in their order.

**Test.** All three cases of `TestAResetOutlivesTheLossOfItsPacket` fail without the fix, and the third still fails with only the wait. In the tester's script on real processes, 0 of 136 destinations then stayed open.

**Cost.** A `Close` just after an abort takes a round trip to the entry and its delay in acknowledging, or 2 s if the entry is silent.

**What stays.** The exit does not acknowledge a farewell, so its lease is still the last resort. From reading, that is needed after an outage of over 2 s at `Close`, if a farewell and its `Destroy` travel in two packets and the first is lost,
if a circuit has used up its allowance of chat, and after a dial that runs out of time, which sends no farewell. `TestKnownBugLostReset` shows the first, and the others were not reproduced.

**Found by the tester of this fix,** a model, and in fde07fa too. A reset is also lost if the entry, or every middle, has crashed just before, although the client runs on: 12 of 12 destinations stayed open. One farewell goes to the present legs, and nothing sends it over new ones.
Keeping an aborted circuit until the exit has answered, as `Close` does, should mend that. It was found too late to try.
