# The proxy resets a dial that an entry or the middles refuse

Status: open

**Found by** the black-box check's overload run, on eight cores (seed 63006). For about 50 s no dial got through. The proxy refused 888 with a reply, and reset 642 after 15 to 18 s.
None of those reached its destination, and no open connection broke. Before [the mends to early dials](early-dials.md), a like run reset 1,584.

We did not find why almost no dial got through meanwhile.

**Cause of the reset.** A dial's first bytes ride with its build. Only the exit's sealed refusal shows that they went nowhere, since an entry or a middle could refuse a build and pass it on as well.
SOCKS5 has no reply that means "perhaps delivered", so the proxy resets, and the program learns no reason. `TestKnownBugRefusedDialIsReset` shows it with an entry that drains.

**Not tried.** A client that has lately been refused could keep its data back until the exit has answered. That would cost a round trip under overload, and leave only its first dials in doubt.
