#!/bin/bash
# An HTTP proxy reaches only port 443, where one of five entries listens. Every new client must deliver
# a message, and no packet may go anywhere else.
. "$(dirname "$0")/lab.sh"

ENTRIES=5; prepare; sed -i 's/^listen.*/listen = ":443"/' r1/relay.toml; host gate 70; start gate gate python3 gate.py; launch
firewall "iifname gate ip daddr != $N.60 tcp dport != 443 reject with tcp reset; iifname cl ip daddr != $N.70 counter;"
export https_proxy=$N.70:3128; crowd 10 && [ $(counted) = 0 ]
