# In Java an empty reply had a null body, which nothing said

Status: fixed in the manual

**Found by** a tester of the phone bindings, a model. An app that passed the body to `new String` threw at every start, and never got its later replies.

**Cause.** gobind turns every empty slice into null, so the library cannot give an empty array.

**Fix.** The manual and the field's comment say so. There is no test, since no code changed.
