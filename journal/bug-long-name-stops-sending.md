# A conversation with a very long file name cannot send a sealed tip

Status: open

**Found by** the tester who read the code against its libraries, a model, with a name of 205 bytes.

**Cause.** The hidden files beside a conversation add to its name, and pass the system's limit of 255.

**Left to try.** We have made no attempt. Such a name could be refused when the conversation begins.

**Test.** `TestKnownBugLongNameStopsSending`.
