package inbox

import (
	"fmt"
	"testing"

	"lanternpost/internal/message"
)

// sendAll sends texts, and files whose keys begin with f, from a state that has no ledger.
func (r *rig) sendAll(state message.State, keys ...string) message.State {
	k := r.convert(state)
	for _, key := range keys {
		source, _ := k.connect()
		k.save(source, key)
	}
	return k.state
}

func keysUpTo(prefix string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint(prefix, i+1))
	}
	return keys
}

func (k *keeper) expectLoss(want string) {
	k.t.Helper()
	source, loss := k.connect()
	check(source.Close())
	if got := fmt.Sprint(loss.Messages, loss.Files, " unchecked ", loss.UncheckedMessages, loss.UncheckedFiles); got != want {
		k.t.Errorf("the source was told %s, not %s", got, want)
	}
}

const nothingLost = "[] [] unchecked [] []"

// Each source has more than its recent list holds, and meets its first loss before its first list.
func TestAConvertedStateMissesNoLossBeyondItsRecentList(t *testing.T) {
	t.Parallel()
	texts := keysUpTo("t", 140)
	for name, c := range map[string]struct {
		backup, own []string
		isRival     bool
		want        string
	}{
		"a rival's texts":             {keysUpTo("x", 3), texts, true, "[] [] unchecked [[1 140]] []"},
		"a rival with as many":        {keysUpTo("x", 140), texts, true, "[] [] unchecked [[1 140]] []"},
		"a rival's file":              {[]string{"fx"}, append([]string{"f"}, texts...), true, "[[1 140]] [] unchecked [] [[1 1]]"},
		"a recent text proves others": {texts[:100], texts[100:], false, "[[101 140]] [] unchecked [] []"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			empty, begun := r.snapshot(), r.newState()
			state := r.sendAll(begun, c.backup...)
			if r.backUp(); c.isRival {
				empty()
				state = begun
			}
			k := r.convert(r.sendAll(state, c.own...))
			r.restore()
			k.expectLoss(c.want)
			k.expectLoss(nothingLost)
		})
	}
}

func TestAConvertedStateDoesNotCallLostATextUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	empty, state := r.snapshot(), r.sendAll(r.newState(), "tip")
	r.backUp()
	empty()
	k := r.convert(r.sendAll(state, "tip"))
	r.restore()
	k.expectLoss("[] [] unchecked [[2 2]] []")
	r.wantTexts("tip")
}

// The state has passed a loss, and its marks have since come to cover another copy's text and file.
func TestAConvertedStateIsToldOfWhatOnlyItsMarksCover(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	r.backUp()
	state := r.sendAll(r.newState(), "lost")
	r.restore()
	state = r.sendAll(state, "kept")
	r.backUp()
	r.sendAll(state, "another copy's", "file")
	k := r.convert(state)
	k.expectLoss(nothingLost)
	r.restore()
	r.convert(k.state).expectLoss("[] [] unchecked [[3 3]] [[1 1]]")
}

// The state has no print of its first texts, so a rival store's look just like them.
func TestATextThatARivalStoreHasInAnEarlyPlaceIsNotCalledLost(t *testing.T) {
	r := newRestorable(t)
	empty, begun := r.snapshot(), r.newState()
	r.sendAll(begun, "t140")
	r.backUp()
	empty()
	k := r.convert(r.sendAll(begun, keysUpTo("t", 140)...))
	r.restore()
	if _, loss := k.connect(); loss.Messages.Has(140) {
		t.Errorf("the inbox has message 140 as its first, and the source was told: %v", &loss)
	}
}
