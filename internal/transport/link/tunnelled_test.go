package link

import (
	"testing"
	"time"
)

func TestBothEndsAllowForATunnelsRepairs(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s := r.star(1, userPolicy)[0]
		for _, tunnelled := range []bool{true, false} {
			s.out.to.do(func() { s.in.SetTunnelled(tunnelled) })
			r.pass(time.Second)
			r.server.do(func() {
				if pause := s.out.repairPause(); pause > 0 != tunnelled {
					t.Errorf("tunnelled: %t, and the entry allows %v", tunnelled, pause)
				}
			})
		}
	})
}
