# Users who waited at a full entry took the room for heirs

Status: fixed

**Found by** a model that tested the network under overload.

**How it showed.** After ten minutes at a full entry, waiting users held all its room for heirs, and used none of it. About 20 of 900 working streams then lost their places at their term's end.

**Cause.** A refused circuit passes its term on, so a waiting stream comes to write its message on a circuit whose term is over. That started the search for an heir, although there was no place to inherit.

**Fix.** The search waits until the inbox has welcomed the connection.

**Cost.** A connection that begins after its term starts its successor one round trip later.

**Test.** `TestAStreamThatWaitsForRoomClaimsNoHeir`.
