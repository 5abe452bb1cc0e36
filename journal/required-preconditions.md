# Calls must say what they may touch

**Problem.** `as_of`, the horizon and a reply's key were optional, so that earlier services kept working. A request without them has the same bytes whether it is late or not.
So a late deletion [took a newer message](bugs/closed-call-takes-effect.md), and a skip to a noted place [passed one](bugs/skip-passes-a-new-message.md). Expected failures showed both.

**Decision.** The API refuses such a request with 428, and says how to comply. A request that is also malformed gets its 400 first.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who makes a reply's key | The caller. | `Remote` could draw one, but its caller could then neither repeat nor withdraw the reply. |
| Settling a reply that got no answer | A withdrawal by key. If it finds nothing, the key is refused from then on. | At first it took a place as a deletion does, to keep the key usable. But [callers repeat what is outdated](bugs/withdrawn-reply-is-sent.md). |
| A withdrawal by key that is itself late | It needs `as_of`, and spares a later reply. | The key alone would take back a reply that was posted again on purpose. |
| Skips | Only to an `as_of`. | A place with a required `as_of` still pairs a fresh one with a stale place. |
| Passing damaged messages | The error has an `as_of` that ends behind them, in one shard. It reuses the last reading that covers them. | A new reading for each error would be outdated by a service that keeps asking, after 32 calls. |
| A stream with over 255 unfinished uploads | A deletion spares those that its `as_of` does not list, and answers `outdated`, so that its caller goes on. | To take them all took later ones too. To spare them silently would call the stream deleted. |
| A service that still has a cursor | It acknowledges what lies before that, by the places in the refs. | A conversion in the inbox would have been the skip to a place again. |
| `taken` | It stays beside `fate`, and is true only if that is sure. | To remove a field from JSON gives no error, so an earlier service would have kept every reply for ever. |
| Adding a token | It needs no `as_of`. | A late one replaces nothing, and its caller has not learnt its secret. |
| An embedded `Inbox` | Its calls need no precondition and no key. | No tunnel lies between it and its caller. |

**Tried: no longer asking whether a caller still waits.** With preconditions required, `caller.go`, `route/question.go` and the look at the socket seemed redundant. They are about 230 lines, and cost a forwarded change one round trip.
With them switched off, every test of an overtaken call still passed. But all 5 calls of `TestACallWhoseCallerHasLeftChangesNothing` took effect, as did those of `TestACallThatIsOnItsWayAsItsCallerLeavesChangesNothing`.
A precondition keeps a late call from touching what came later. It does not keep an interrupted reply from leaving once a paused inbox goes on, after a list has shown no such reply. An embedded `Inbox` on replicas also has no other guard. So they stay.
The same review's other simplification, [to refuse writes beside a damaged table](damaged-tables.md), was tried and dropped too.

**Cost.** Services with their own HTTP clients must change. `GET horizon` is new, so that a script needs one more line and no loop. A withdrawal that finds nothing costs one more round trip to the next reply of each stream that shares its row of 256.
