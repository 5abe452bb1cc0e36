# A conversation with a very long file name cannot send a sealed tip

Status: fixed

**Found by** the tester who read the code against its libraries, a model, with a name of 205 bytes.

**Cause.** The hidden files beside a conversation add to its name, and pass the system's limit of 255.

**Fix.** All those names now come from `config.Hidden`. One that would pass 255 bytes has a digest in place of the conversation's name. Any that fits, or exists already, stays as it was, so an earlier release's outbox is still found.
That also mends locks, temporary files and a link's mark, beside any file.

**Cost.** Whoever renames such a conversation must first let its outbox empty. A killed copy to a name of over 242 bytes is tidied up only by the next copy to that name. A disk with a lower limit than 255 still refuses what does not fit.

**Tests.** `TestAConversationWorksUnderTheLongestNames`, which was the expected failure, and `TestLongNamesThatStartAlikeKeepTheirOwnHiddenFiles`.
`TestASendThatCannotMakeItsLockFails` used this bug as its fault. It now uses Linux's limit on a whole path, with the same check.
