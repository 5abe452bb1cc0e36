# The tab of an ended run kept the conversation after Forget

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** A source ended `open`, left its tab, and forgot the conversation from a new run. The old tab still showed the tip and the reporters, and its own Forget cleared nothing.

**Cause.** A page that had lost touch only added a notice.

**Fix.** A page that cannot hear of forgetting holds nothing of the conversation. It keeps only the draft, folded away, and its Forget clears that too. All comes back if it reconnects.

**Test.** `TestATabOfAnEndedRunKeepsNoConversation` failed before. `TestAPageThatLostTouchGetsItsConversationAndDraftBack` guards the way back.

**Cost.** Replies can no longer be read in a tab after Ctrl+C.
