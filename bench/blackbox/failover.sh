#!/bin/bash
# failover.sh [SEED] times how soon a replicated inbox under load gives receipts again, and checks every confirmed message.
# One machine is killed, paused and given a slow line, and may cost 3 s. The inbox then grows and loses a zone, which may cost 5 s.
# It needs what replicas.sh does, and cores that nothing else uses.
exec "$(dirname "$0")/replicas.sh" "${1:-1}" --users 10 --for 20m --moves --once --only 'kill\, no reboot,pause,slow line,zone killed'
