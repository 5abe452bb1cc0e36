# A relay ended its circuits with 1% of its quota left

Status: fixed

**Found by** the tester of the operator's tools, a model, on real processes. An exit's quota was set so that 0.95% was left, and it cut an open SOCKS5 connection. The manual says that it closes its ports once its circuits have ended.

**Cause.** The last 1% is kept for open circuits, but the relay drained as it does for a stop, for `drain` at most. That is 30 s by default.

**Fix.** A drain for the quota lasts until the circuits have ended or the allowance is spent. A stop still ends it within `drain`.
Since it can now last for days, a raised or renewed allowance ends the drain, and the relay takes circuits again without closing those that it has.

**Test.** `TestVolunteers/closing_quota`. In the tester's script the connection now lives.

**Cost.** Such a relay may use all of its allowance, where it used to leave up to 1%.
