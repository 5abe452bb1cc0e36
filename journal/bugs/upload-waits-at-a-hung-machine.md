# An upload stood for 15 s at a machine that hung

Status: fixed

**Found by** a model that checked a record of calls under faults.

**How it showed.** The manual says that `inbox.Connect` repeats a call at another machine within about 3 s. An upload or a download stood for 15 s first.

**Cause.** A slow line can look like a hung machine for seconds, and a transfer has more to lose than other calls.

**Fix.** The first try of a transfer that can begin again leaves a silent machine as soon as any call does. That still needs a much quicker answer from another machine. Later tries keep the 15 s, and so does an upload that cannot seek.

**Cost.** A machine that stalls for over 2 s can cost a transfer one needless try.

**Test.** `TestAnUploadThatCanSeekLeavesAHungMachineAsSoonAsAnyCall`. Downloads have no test of their time.
