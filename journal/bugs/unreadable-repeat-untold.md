# A repeat that no present reporter can open may get no warning

Status: open

**Found by** the model that mended [the page's warning](page-hides-an-unreadable-repeat.md).

**How it shows.** A letter is saved, all its readers leave, and it is repeated under its key. It is called saved, which it is, but nobody can open it. No warning comes to a codename that returns with the later invitation. By reading, none comes to an app on the mobile bindings either, nor to a page whose letter another program delivers.

**Cause.** The warning rests on the changes of reporters that the conversation has seen, and a codename remembers none. The bindings pass on no notices, and a page gets only its own receipts.

**What to do.** Use a new key once the reporters have changed. The page in a browser draws its own keys.

**Test.** `TestKnownBugACodenamesUnreadableRepeatIsUntold`
