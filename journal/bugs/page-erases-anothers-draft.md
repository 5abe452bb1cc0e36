# Ending one `open` wiped the draft in another

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** Two runs had one new conversation open, and a tip was being typed in the second. The first erased the conversation as unused when it ended, and the second page dropped its draft.

**Cause.** The run that had created the file took itself for its only user.

**Fix.** Each run holds a share of one lock, and only the last to leave erases an unused conversation.

**Test.** `TestEndingOneRunSparesTheDraftInAnother` and `TestTheLastOfTwoRunsErasesAnUnusedConversation` failed before.

**Cost.** One more hidden, empty file while the page runs.
