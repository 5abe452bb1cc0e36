package cli

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// BeforeApply refuses two values for an option that takes one, of which the parser would silently keep the last.
func (*grammar) BeforeApply(line *kong.Context) error {
	latest := map[*kong.Flag]*kong.Path{}
	for _, step := range line.Path {
		if step.Flag == nil || step.Flag.IsCumulative() {
			continue
		}
		if earlier := latest[step.Flag]; earlier != nil {
			upToIt, err := kong.Trace(line.Kong, line.Args[:len(line.Args)-len(earlier.Remainder())])
			if err != nil || !reflect.DeepEqual(upToIt.FlagValue(step.Flag), line.FlagValue(step.Flag)) {
				return fmt.Errorf("--%s takes one value, and was given several: give it only once", step.Flag.Name)
			}
		}
		latest[step.Flag] = step
	}
	return nil
}
