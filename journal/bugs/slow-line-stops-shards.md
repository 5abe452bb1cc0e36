# One machine's slow line stopped shards whose other replicas were sound

Status: fixed

**Found by** a model that tested the replicas on real processes.

**How it showed.** One machine's outgoing line slowed to 1 Mbit/s. Some shards saved nothing for as long as that lasted, and waited for an operator once the machine died.

**Cause.** A sound follower took its leader's lateness for its own, stepped aside, and could not come in again without that leader. The slow machine also kept its lease for as long as any frame trickled in, and its stuck entry kept both shorter logs from being elected.
On a link, heartbeats got one message a turn beside 16 KB of entries, so they fell ever further behind.

**Fix.** [Only a replica that both peers find late is left out.](../slow-uplinks.md) Each channel of a link gets as many bytes a turn.

**Cost.** A broken link between a leader and a follower now moves the lead, which leaves a write in doubt until it is repeated. A replica that has been left out comes in again only once a round trip takes under 0.75 s.
Writes can pause for longer than the 3 s of a death: see the tables there.

**Tests.** `TestOneSlowUplinkStopsNothing`, `TestSimulatedStormsWithSlowUplinks` and `TestSmallMessagesGetAChunksWorthOfEachTurn`.
