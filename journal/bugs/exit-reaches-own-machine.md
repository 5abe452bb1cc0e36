# An exit connected users to its own machine

Status: fixed

The tester of privacy, a model, found it (the script privacy/02). With a `*` destination, an own address with a zone, or one that is local by a route, reached the exit's services.

**Cause.** The check compared the address, zone and all, with the list of interfaces, which shows no routes.

**Fix.** The zone is removed, and Linux is asked for the address's route. Where netlink is forbidden, any address that can be bound counts as local. That misses a local route in IPv6, so the manual asks for netlink, which the packaged unit allows. Binding alone would not do, since some machines can bind any address.

**Test.** `TestExitKnowsItsMachineUnderAnyZoneOrRoute`, in a network namespace of its own.

**Cost.** One netlink request for each connection.

**A case that this fix left.** A second tester, also a model, reached the exit's service through a local route that a rule picks for TCP and a port (the script break-relay/03). The request now names both, and the same test covers it. A firewall that redirects the exit's own connections is no route, and is not seen.
