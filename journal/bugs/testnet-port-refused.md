# A testnet's authority could get a port that browsers refuse

Status: fixed

**Found by** a run of CI, in which `TestTheTestnetsPageSaysWhyInABrowser` waited two minutes for an authority's page.

**Wrong guess.** Chromium drops requests when the machine's addresses change, so the test was run while they did. That harmed nothing, but one of those 20 runs failed at the same line, with `ERR_UNSAFE_PORT` for port 6666. The run of CI did not log its port.

**Cause.** A testnet draws its ports from 2048 up, and browsers refuse some of those.

**Fix.** It draws again if its range holds one.

**Test.** `TestATestnetKeepsOffThePortsThatBrowsersRefuse`. **Cost.** None.
