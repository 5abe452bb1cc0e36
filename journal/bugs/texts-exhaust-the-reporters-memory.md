# Long texts and junk exhausted every reporter's memory

Status: fixed

**Found by** a model that tested guards and bad input.

**How it showed.** One source's 600 MB of texts took 1,280 MB to list, at every start. And 49 MB of control characters from 150 sources made an index of 236 MB, which took 1,400 MB.

**Cause.** A history held every text whole, and nothing bounded all sources' words together.

**Fix.** A history keeps the start of each text, and the page fetches the rest of one when asked. The index keeps distinct words without control characters, and at most 32 MiB of them. The wordiest sources give way first, and are read again once there is room.

**Cost.** During such a flood, a search covers long sources only in part, and says so. Memory still grows with the number of messages and streams.

**Tests.** `TestALongTextIsHeldOnlyInPartUntilItIsAskedFor`, `TestASourcesWordsHoldOnToNoText` and `TestTheWordiestSourcesGiveWayUntilThereIsRoomAgain`.
