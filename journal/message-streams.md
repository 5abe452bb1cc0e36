# Message streams

These were settled by sequences of events, which the tests in `inbox` and `internal/message` replay.

**Which hashes to keep.** The design keeps only a stream's position. But an app sends messages 2 and 3,
is killed before it stores the receipts, and retries 2 alone. An inbox that knows only hash 3 cannot tell
that retry from new text under an old number. It would have to refuse a safe retry, or issue a false
receipt. So it keeps every message's hash until the stream expires, at 57 bytes each. The hashes are keyed
with the stream's secret, or they would confirm guesses at deleted text.

**When "refused" is true.** A message goes out on one circuit, which stalls. The retry on another is
refused because the disk is full. The disk is then freed, and the first copy arrives. Fencing old
connections would need a synced write at each hello. Instead the client says refused only if the refusing
connection was the only one to carry the message, and unknown otherwise.

**Replies stay after they are taken.** If the inbox dropped a reply at its acknowledgement, an app killed
before storing it would lose it. Replies are kept until they are deleted, and the source's state says
where to resume. Their positions are random tags, because the inbox makes replies without the secret.

**Moving to a fresh circuit.** Draining and then dialling adds a round trip to the message that triggers
the move: one message in ten, for someone who writes once a minute, which would set the p99. The message
goes on the old circuit instead, while the new one shakes hands. On simulated time, an hour of such chat
has no message slower than one round trip.

**No round trip for the hello.** It names the last receipt, and messages follow it at once, in the same
write as the TLS Finished. The cost is that a redial resends up to a window that the inbox may already
have. Only a resumable attachment waits to hear what the inbox holds.

**Wrong guess.** Attachments began with the stream's 4 MiB window and a new buffer for each chunk. That
took a phone-sized client from 23 MB to as much as 25.6 MB, and a circuit's own window is smaller anyway.
They now reuse 2 MiB.

**Pausing while the inbox is down.** Pauses that double made a 5 s restart cost 11.3 s (`bench/scenarios inbox-restarts`), since the pause
is as long as the outage so far. Since `7e702c3` it is a tenth of that, and the longest wait of a small message was 6.4, 6.6 and 6.7 s on three seeds.
A stream then dials about eleven times in those 5 s. So only streams in use do it, and only when an exit has answered that
the inbox is away: an inbox's idle streams outnumber the others, and a failing path may be a congested one.
