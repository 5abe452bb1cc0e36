# An exit connected users to its own machine

Status: fixed

The tester of privacy, a model, found it (the script privacy/02). With a `*` destination, an own address with a zone, or one that is local by a route, reached the exit's services.

**Cause.** The check compared the address, zone and all, with the list of interfaces, which shows no routes.

**Fix.** The zone is removed, and Linux is asked for the address's route. Where netlink is forbidden, any address that can be bound counts as local. That misses a local route in IPv6, so the manual asks for netlink, which the packaged unit allows. Binding alone would not do, since some machines can bind any address.

**Test.** `TestExitKnowsItsMachineUnderAnyZoneOrRoute`, in a network namespace of its own.

**Cost.** One netlink request for each connection.
