#!/bin/bash
# One of four entries has IPv6. Every new IPv6-only client must deliver a message.
. "$(dirname "$0")/lab.sh"

AUTH=auth.example.org ENTRIES=4; printf "$N.1 $AUTH\n2001:db8::1 $AUTH\n" >>hosts; prepare
six auth 2001:db8::1; six r1 2001:db8::11; six cl 2001:db8::60; ip -n cl addr del $N.60/32 dev eth0
sed -i 's/^# address6.*/address6 = "[2001:db8::11]:8443"/' r1/relay.toml; launch
crowd 20
