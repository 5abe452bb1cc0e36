# A source that only waits for replies is slow to leave a silent machine

Status: open

**Found by** the authors of the replicated inbox, which are models.

**How it shows.** One of an inbox's machines hangs or is cut off. Its sources that send something move within seconds. An idle one gets its next reply only after its heartbeat,
and by reading, a download or a long reply that is under way waits 12 to 30 s. Nothing is lost.

**Cause.** An idle source expects nothing, so only its heartbeat can find the silence. In a download the pong would wait behind the file, so [a ping](silent-machines.md) cannot tell silent from slow.

**Not taken.** A heartbeat every 3 s would multiply the idle traffic, and keep phones' radios on.
One ping after each message that has had no reply would pass the test. But in a messenger most messages have none, so that is up to 35,000 more a second, and it helps only sources that sent in the machine's last second.

**Test.** `TestKnownBugSilentMachineHoldsReplies`.
