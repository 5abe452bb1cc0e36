# A dial with early data fails if its exit has died or just restarted

Status: open

**Found by** the black-box check, whose rule `dropped` excuses these resets.

**How it shows.** A plain or SOCKS5 dial sends its first bytes with the build. If the exit is dead or the entry passes nothing on, it is reset after 15 s, though other exits work. If the exit has just restarted, it is reset at once. Streams are not affected, since they repeat safely.

**Cause.** The bytes may have been delivered, so the dial cannot try another exit. [The options](../early-dials.md#options) say what was tried.

**Fix left to try.** An exit that kept its filter of replays across a restart could answer. For a dead exit, the only way is to send no early data, which costs a round trip.

**Test.** `TestKnownBugEarlyDialIsReset`.
