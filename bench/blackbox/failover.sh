#!/bin/bash
# failover.sh [SEED [FAULTS]] times how soon a replicated inbox under load serves again, and checks every confirmed message.
# One machine is killed and one is paused, which may cost 3 s each. The inbox then grows and loses a zone, which may cost 5 s.
# FAULTS are as for --only. With 'slow line' it fails so far: see journal/bugs/replicas-wait.md.
# It needs what replicas.sh does, and two cores that nothing else uses.
exec "$(dirname "$0")/replicas.sh" "${1:-1}" --users 4 --bulk 0 --for 20m --drain 30s --moves --once --only "${2:-kill\, no reboot,pause,zone killed}"
