# A damaged piece keeps PostgreSQL's old key

Status: open

The tester of the libraries' contracts, a model, suspected it from the code. `TestKnownBugDamageKeepsTheOldKey` changes one piece in the database, and the daily renewal of the rows' key then fails. So whoever has the inbox's folder can read deleted rows for more than a day.

**Cause.** `reseal` stops at a row that it cannot open, and the old key goes only once every row has the new one.

**What is left to try.** No fix has been tried. To pass over the piece would erase the only key of a sound copy that a standby may hold, and so turn damage to one disk into a loss.
The renewal could read the piece from the standbys and mend it, and give it up only once every one of them has found it damaged.
