package postgres

import "slices"

// unproven returns the hosts that count only because their replay is paused or delayed. Once a run has a verdict, no other becomes one.
func unproven(others []other, judged bool, earlier verdict) (hosts []string) {
	for _, o := range others {
		restrained := o.agrees() && (!judged || slices.Contains(earlier.Gone, o.name))
		if !o.replays && !o.informed && (restrained || judged && slices.Contains(earlier.Unproven, o.name)) {
			hosts = append(hosts, o.name)
		}
	}
	return hosts
}

// inDoubt returns the hosts that may be of another history, as of the last comparison.
func (l *lineage) inDoubt() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.doubted
}
