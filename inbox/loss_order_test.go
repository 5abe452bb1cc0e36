package inbox

import "testing"

// The first file's receipt is lost, so the source hears of it only from a retry after the second.
func TestALossDoesNotNameTheLastFileIfReceiptsCameInAnotherOrder(t *testing.T) {
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "hello"))
	before, first := stored(source), file("first.pdf", noise(10), "first")
	check(source.Attach(r.ctx, first))
	check(source.Close())
	betweenBoth := r.snapshot()
	source = r.resume(before)
	check(source.Attach(r.ctx, file("second.pdf", noise(10), "")))
	inOrder := stored(source)
	check(source.Attach(r.ctx, first))
	afterBoth := r.snapshot()
	check(source.Attach(r.ctx, file("third.pdf", noise(10), "")))
	check(source.Close())

	afterBoth()
	source, loss := r.comeBack(inOrder.Merge(stored(source)))
	if loss.Files != 1 || loss.EarlierFiles {
		t.Errorf("only the third is lost, and the source is told: %v", &loss)
	}
	check(source.Close())
	betweenBoth()
	if _, loss = r.comeBack(stored(source)); loss.Files != 1 || !loss.EarlierFiles {
		t.Errorf("the second is lost, though the first was confirmed later, and the source is told: %v", &loss)
	}
}
