# A path that dies between a receipt and its reply

**Problem.** `TestFailoverAtPeak` allows a sender 5 s, and its three cases on seed 3 took 6, 26 and 27 s. In the slowest, a message left at 5.66 s and its receipt came at 5.84 s.
The entry was cut off at 6 s, and the service replied at 6.16 s. The inbox owed nothing, so the stream was silent until its heartbeat, and had the reply at 32.4 s.
All eight waits over 5 s had their receipt before the fault and their reply after it.

`dadca897` has the same gap: `TestAPathThatDiesBetweenReceiptAndReplyCostsSeconds` takes 25 to 26 s there. But it passed five runs at the peak, since its service had nearly always replied before the receipt arrived.
We suspected the marks and the wide windows. What had widened the gap was [the inbox's beat](inbox-beat.md), which let the service fall behind.

| Option | Verdict |
| --- | --- |
| **Test the circuit once, a second after the last receipt** | Kept. It costs a small cell each way for a burst of messages, while the radio is still awake. It is left out if nobody waits in `Receive`, or if there were as many replies as messages. |
| Do so once in 28 s, as for a late receipt | Not built. A stream's second burst would have the gap again. |
| Ping the inbox | Not built. It adds work for a busy inbox, which has just answered. |
| Hold the receipt until the reply | Not built. The inbox cannot know that there will be one. |
| Have middles warn circuits that were lately in use | Not built. It does nothing for a dead entry. |

With the path's test alone, the three cases' slowest senders took 2.9, 3.5 and 3.9 s. With the beat mended too, they took 2.3, 2.9 and 3.7 s. A path that dies later than a second after the receipt is still [found by the heartbeat](bugs/slow-failover.md).

**The price** is in the packets that relays send for a message. Each figure is one run of the replay, whose sources always wait for replies. The presets ran for 10 s on 20 relays, at load 0.4.

| Load | Without | With |
| --- | --- | --- |
| Lone messages, 8 s apart, that get no reply | 13.2 | 16.5 |
| `peak` | 48.1 | 49.8 |
| `chat` | 6.5 | 6.9 |
