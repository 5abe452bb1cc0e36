#!/bin/bash
# Only TCP to port 443 gets out, and one of five entries listens there. Every new client must deliver a message.
. "$(dirname "$0")/lab.sh"

ENTRIES=5; prepare; sed -i 's/^listen.*/listen = ":443"/' r1/relay.toml; launch
firewall 'iifname cl tcp dport 443 accept; iifname cl drop;'; crowd 20
