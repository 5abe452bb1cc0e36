package core

import (
	"reflect"
	"strings"
	"time"
	"unsafe"

	"go.etcd.io/raft/v3"
)

// still is how some memory was. It is put back in place, so that functions which hold parts of it stay right.
type still struct {
	seen map[any]bool
	undo []func()
}

func (s *still) keep(place reflect.Value) {
	was := reflect.New(place.Type()).Elem()
	was.Set(place)
	s.undo = append(s.undo, func() { place.Set(was) })
	s.walk(place)
}

// isOwn leaves out what a replica shares with the simulation, or with other tests.
func isOwn(t reflect.Type) bool {
	path := t.PkgPath()
	return t != reflect.TypeFor[machine]() && t != reflect.TypeFor[raft.DefaultLogger]() &&
		(path == "" || strings.HasPrefix(path, "lanternpost/") || strings.HasPrefix(path, "go.etcd.io/"))
}

func (s *still) walk(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && isOwn(v.Type().Elem()) && !s.seen[v.Interface()] {
			s.seen[v.Interface()] = true
			s.keep(v.Elem())
		}
	case reflect.Interface:
		s.walk(v.Elem())
	case reflect.Struct:
		if !v.CanAddr() {
			copied := reflect.New(v.Type()).Elem()
			copied.Set(v)
			v = copied
		}
		for i := 0; i < v.NumField() && isOwn(v.Type()); i++ {
			s.walk(reflect.NewAt(v.Field(i).Type(), unsafe.Pointer(v.Field(i).UnsafeAddr())).Elem())
		}
	case reflect.Slice:
		held, was := v.Slice(0, v.Len()), reflect.MakeSlice(v.Type(), v.Len(), v.Len())
		reflect.Copy(was, held)
		s.undo = append(s.undo, func() {
			if v.Type().Elem().Kind() != reflect.Uint8 || string(held.Bytes()) != string(was.Bytes()) { // constant bytes are shared with other tests
				reflect.Copy(held, was)
			}
		})
		fallthrough
	case reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			s.walk(v.Index(i))
		}
	case reflect.Map:
		held := reflect.ValueOf(v.Interface())
		s.undo = append(s.undo, held.Clear)
		for key, value := range held.Seq2() {
			s.undo = append(s.undo, func() { held.SetMapIndex(key, value) })
			s.walk(value)
		}
	default:
	}
}

// freeze waits until no job is under way, and returns what brings the machine back to that moment, with its process
// running on. Its uptime goes back too, or else has run on.
func (m *machine) freeze() (thaw func(uptimeToo bool)) {
	m.sim.await(time.Minute, m.canFreeze)
	return m.freezeNow()
}

func (m *machine) canFreeze() bool { return m.process != nil && len(m.jobs)+len(m.thens)+m.asides == 0 }

func (m *machine) freezeNow() (thaw func(uptimeToo bool)) {
	s, memory := m.sim, &still{seen: map[any]bool{}}
	p, d, token, passes, partner, uptime := m.process, m.disk, m.token, m.passes, m.partner, m.Uptime()
	reached, decided := m.reached, m.decided
	memory.walk(reflect.ValueOf(p))
	return func(uptimeToo bool) {
		bootedAt := s.now - uptime
		for _, undo := range memory.undo {
			undo()
		}
		m.process, m.disk, m.token, m.passes, m.partner = p, d, token, passes, partner
		if uptimeToo || m.Uptime() < uptime {
			m.bootedAt = bootedAt
		}
		m.reached, m.decided, m.idle = reached, decided, false
		m.lives++
		m.spent, m.pausedUntil, d.fuse, p.busy = m.delivered, 0, 0, p.replica.commit != nil
		s.badDisks++
		p.tick()
	}
}

// withMemories has machines go back with their memory. Such a one is bad until all three have a later commit, and count.
func (w *storm) withMemories() {
	w.spared, w.lull = w.chance(0.7), pick(w.sim, 0, 2*time.Second, 10*time.Second)
	w.goingBack()
}

func (w *storm) goingBack() {
	w.after(w.upTo(time.Second), func() {
		if w.over {
			return
		}
		w.goingBack()
		m := pick(w.sim, w.leader(), w.leader(), pick(w.sim, w.machines[:]...))
		if m == nil {
			return
		}
		w.when(m.canFreeze, func() {
			thaw, victim := m.freezeNow(), pick(w.sim, w.machines[:]...)
			switch w.dice.IntN(6) {
			case 0, 1:
				w.isolate(victim, m, w.upTo(100*time.Millisecond))
			case 2:
				w.isolate(victim, pick(w.sim, w.machines[:]...), w.while())
			case 3:
				victim.cutOff(w.while())
			}
			m.transact(w.randomWrites()...)
			w.after(w.upTo(pick(w.sim, 10*time.Millisecond, 100*time.Millisecond, time.Second, 6*time.Second)), func() { w.goBack(m, thaw) })
		})
	})
}

func (w *storm) goBack(m *machine, thaw func(bool)) {
	if w.noteRecoveries(); w.over || w.bad != [mostMachines]bool{} {
		return
	}
	thaw(w.chance(0.5))
	w.bad[m.number-1], w.wentBack, w.nextVersion = true, m, len(w.parents)
	w.counts["going back"]++
	m.transact()
	m.transact(w.randomWrites()...)
	switch other := pick(w.sim, w.machines[m.id%3], w.machines[(m.id+1)%3]); w.dice.IntN(5) {
	case 0:
		other.cutOff(pick(w.sim, time.Second, 4*time.Second))
	case 1:
		w.crash(other)
	case 2:
		w.isolate(m, other, w.while())
	}
}

// isWhole reports whether all three count, and none does without another.
func (s *sim) isWhole() bool {
	for _, m := range s.machines {
		if m.process == nil || !m.replica.counts() || m.replica.log.Roster != s.roster || m.replica.leftOut != nil {
			return false
		}
	}
	return true
}

// hasItsPasses is false while a machine has yet to find that it has gone back.
func (m *machine) hasItsPasses() bool {
	for _, other := range m.sim.machines {
		if other == m || m.sim.machines[m.id-1] != m {
			continue
		} else if held, own := other.replica.peer(m.id).passes.Held, m.replica.peer(other.id).passes; held != own.Given && held != own.Echoed {
			return false
		}
	}
	return true
}
