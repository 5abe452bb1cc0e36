# A refusal was lost behind a long reply

Status: fixed

**Found by** a tester of the core, with a script and in a random storm.

**How it showed.** With a reply of 3 MB waiting, a long message that met the quota or an old state got no answer. The stream dialled again for ever, and each time fetched the reply's start.

**Cause.** A refusal ended the session's context, so the reply that was in mid-frame failed, and the inbox hung up without the refusal.

**Fix.** The reply is finished first, but for *banned* and *moved*, which the next hello settles. Two like losses went with it. The hang-up waits eight minutes, and not 10 s, if replies are still ahead of the refusal.
And a refused connection is drained through TLS, since after early data the refusal may be waiting for the handshake's end.

**Tests.** Those of `inbox/refusal_order_test.go`.

**Cost.** A refusal waits for up to 4 MiB of a reply. A refused source that does not hang up can keep its connection longer, though a newcomer can take its seat.
