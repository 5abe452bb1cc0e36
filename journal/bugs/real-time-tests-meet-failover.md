# Two tests in real time took a failover for a fault

Status: fixed

**Found by** a full run of the tests on a very busy machine.

**Cause.** Middles say that an exit is silent after half a second, and a busy machine can hold one up for that long.

| Test | What happened | Fix |
| --- | --- | --- |
| `TestNoRelayLearnsBothEnds` | It dials through a given path, and such a dial gives up at the middles' word. Cutting the exit off for 1.2 s gave the same failure. | It dials again after that one error, and still demands the exit's own refusal. It passes with the same cut. |
| `TestEachStreamDrawsItsOwnExitOnce` | A stream used a second exit. A failover is the likely cause, but the failure was not reproduced. | It runs in virtual time, with the public client and the same checks. It fails if a stream gets a new session for each dial. |
