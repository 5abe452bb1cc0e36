# An upload was not repeated when its machine lost its peers

Status: fixed

**Found by** a model that checked a record of calls under faults, and by one that read the code.

**How it showed.** A service posted a file that could seek through `inbox.Connect`, and the shard's leader was cut off from its peers meanwhile. The post failed with 503 in 7 of 8 tries, while the other two machines served.

**Cause.** Only the caller can begin a file again, and it did so only after a broken connection. A 503 counted as the final answer.

**Fix.** A 503 for a file counts as a transfer that has broken off, unless the inbox is held. It is tried at three machines at most, as any other call is.

**Cost.** While no machine can serve a shard, such a post fails after three refusals in place of one. The wait at [a machine that hangs](upload-waits-at-a-hung-machine.md) was another bug.

**Test.** `TestAnUploadThatCanSeekOutlivesAMachineThatIsCutOff`.
