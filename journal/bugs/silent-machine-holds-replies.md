# An idle source is slow to leave a silent machine

Status: fixed

**Found by** the authors of the replicated inbox, which are models.

**How it shows.** Sources that send, download or are in the middle of a reply [move within seconds](../silent-machines.md). An idle one got its next reply only after its heartbeat. Nothing was lost.

**Cause.** An idle source expects nothing, so only its heartbeat can find the silence.

**Not taken.**

| Option | Why not |
| --- | --- |
| A heartbeat every 3 s | It would multiply the idle traffic, and keep phones' radios on. |
| One ping after each message that has had no reply | It would pass the test. But most messages have none, so that is up to 35,000 more a second, and it helps only sources that sent in the machine's last second. |
| The surviving machines tell the sources | They have no way to them. A source's only connection ends at the silent machine, and exits take no connections from inboxes. |
| Exits send TCP keep-alives every 3 s | No phone would wake, but 400,000 streams would cost the inbox 130,000 probes a second. A hung process's kernel answers them, so only cuts would be found. |
| An exit ends all its connections to a place once one of them is silent | An exit cannot see that an answer is owed. If it took a source's word, any source could end all the others' connections. |
| Each exit probes each process that it is connected to, and ends those connections if that fails | This would work without waking phones. But exits would have to speak the inbox's protocol, and an overload that delays a probe would move all of a process's sources at once. |

**Fix.** The last option, but the exit only [warns the streams](../watching.md), and each then pings for itself. So an overload that delays a probe moves nobody.

**Test.** `TestAnIdleSourceHasItsReplyPastASilentMachineInTenSeconds`. It replaces a test without relays, which no fix at the exit could pass.
