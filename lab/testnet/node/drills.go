package node

import (
	"context"
	"log/slog"

	"lanternpost/lab/testnet/report"
)

// drillWatch passes an authority's log on, and tells the node's parent of each drill in it.
type drillWatch struct {
	slog.Handler
	node *node
}

func (w drillWatch) Handle(ctx context.Context, line slog.Record) error {
	if line.Message == "drill held" {
		values := map[string]slog.Value{}
		line.Attrs(func(a slog.Attr) bool { values[a.Key] = a.Value; return true })
		w.node.notify(Notice{Drill: &report.Drill{Ended: line.Time, Called: values["called"].Int64(), Answered: values["answered"].Int64()}})
	}
	return w.Handler.Handle(ctx, line)
}
