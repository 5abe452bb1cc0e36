# A command said "Nothing that you sent is gone" when a saved message was gone

Status: fixed

**Found by** the model that tested the clients. A text was saved beside a long upload, and a restore took it. The upload warned of that message, and then ended with the advice that nothing was gone.

**Cause.** The upload's state was older than the text, so its own loss was only of replies. The advice went by that loss, and not by the whole one that the command learned next. If another command had settled the loss first, there was no second warning either.

**Fix.** A command gives that assurance only if its loss was worked out from all that the conversation's file holds. Otherwise it advises sending again what is gone.

**Test.** `TestACommandSaysThatNothingIsGoneOnlyIfItKnowsAllThatWasSent`. The tester's script passes.

**Cost.** A command that ran beside another can withhold the assurance when nothing was lost.

**Found in the fix** by its tester, a model. `replies --all` met a restore on its second stream, whose loss nobody had checked, and still gave the assurance. The assurance now needs a loss that was checked against the conversation, and that command asks again with the conversation's own state.
`TestALossThatWasNotCheckedAgainstTheConversationBringsNoAssurance` holds the rule.
