# The page called saved letters unsure after another program had been told of a loss

Status: fixed

**Found by** reading the page's code. The tester of the library, a model, added a second case.

**How it showed.** After `replies` had passed a loss, every letter on the page said that it could not be checked, though the inbox had it. By reading, a page that had failed to store a loss also missed the next one that another program passed.

**Cause.** The conversation's file only counted losses, and the page counted its own before they were stored.

**Fix.** The file describes the latest loss, and the page reads every loss from there. Letters are unsure only if two losses pass between two of its looks.

**Test.** `TestALossThatACommandWasToldEndsSaved` now demands that one letter stays saved and the other is called lost, and failed before. The second case has no test.

**Cost.** None.
