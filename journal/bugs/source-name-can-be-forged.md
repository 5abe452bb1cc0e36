# An operator could draw a key with a real source's name

Status: fixed

**Found by** a model that reviewed the code.

**How it showed.** By reading, a few core-hours would give a stream with the same name and folder as another, which the operator could then hide.

**Cause.** A name showed 28 bits of the stream's ID.

**Fix.** It ends with 64 bits, as `reporter list` shows them. A newsroom has no shared secret under which shorter names could be derived.

**Cost.** Names are twelve digits longer, and new files go into folders with those names. Someone who compares only the two words can still be misled.

**Test.** `TestASourcesNameHas64BitsOfItsID`.
