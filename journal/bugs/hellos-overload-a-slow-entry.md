# A flood of Hellos made an entry that was short of CPU refuse everyone

Status: fixed

`TestEntryProcessServesThroughAFloodOfHellos` failed twice on a very busy machine, with "a relay is overloaded". A tester, a model, traced it. With eight copies of the test on one core, all eight failed, and so did all eight of the third release. So it was not new.

**Cause.** The budget of 500 handshakes a second assumed a whole core, and every other Hello was sent a Cookie. Those two took all the time that the entry had. Its packets lay unread for over 250 ms, so it called itself overloaded and refused every new circuit for as long as the flood lasted.

**Fix.** A Hello that has lain unread for 62 ms needs a cookie. After 125 ms, each source is sent only about one Cookie a second. Eight copies on one core then all passed, and the test is unchanged.

**Test.** `TestAFloodOfHellosDoesNotOverloadASlowNode`.

**What failed.** Sparing only the handshakes was not enough, since sending 12,000 Cookies a second cost more.

**Cost.** A new link to a late relay takes one more round trip. While a relay is very late, a user who shares both of its buckets with a flood may have to ask several times, and so may everyone under a flood from many forged sources. An entry that cannot even read the flood is still overloaded.

**A bug that the fix brought out.** Replays with slow processors stopped repeating: 7 of 120 plays of seed 25 had another trace. The buckets were chosen by `maphash.Comparable` of an address, which holds a pointer,
so two sources shared one in some processes and not in others. The late cookies' small budget made that matter. They now go by the address's bytes. Interned stream states and the collector were wrong guesses: without either, as many plays differed.
