#!/bin/bash
# One of two exits has three local ports, few open files, or no route to the destination. 30 SOCKS users each hold a
# connection. All must connect at their first try, and that exit's status and log must name what it lacks.
CASES='port file route'
. "$(dirname "$0")/lab.sh"

with_proxy
case $1 in
  port) on r8 sysctl -qw net.ipv4.ip_local_port_range='40000 40002' ;;
  file) pid=$(<r8.pid); soft=$(prlimit -p $pid -n -o SOFT --noheadings); prlimit -p $pid --nofile=$(($(ls /proc/$pid/fd | wc -l) + 3)): ;;
  route) ip -n r8 route add unreachable $N.50 ;;
esac || exit 2
on cl python3 -c 'from lab import *; held = [dial("203.0.113.50", user="u%d" % i) for i in range(30)]; [echo(s) for s in held]' || exit
[ $1 != file ] || prlimit -p $pid --nofile=$((soft)):
status r8 | grep -E "^problem.* no (local |open )?$1" && grep -qE "WARN.* no (local |open )?$1" r8.log
