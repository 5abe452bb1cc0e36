package lanternpost

import (
	"runtime"
	"slices"
	"strings"
)

// loggers start the names of the functions in which log packages hand a value to encoding/json.
var loggers = []string{"log/slog.", "go.uber.org/zap/zapcore.", "github.com/rs/zerolog.", "github.com/sirupsen/logrus."}

// encodedForLog reports whether a logger has asked its caller for text, itself or through encoding/json. A logger
// encodes a struct by the very call with which apps store one, so only the stack tells the two apart.
// With any of the app's own code in between, the text may be for storing, and so this is false.
func encodedForLog() bool {
	const own, deepest = 3, 256 // runtime.Callers, this function and its caller
	stack := make([]uintptr, deepest)
	frames := runtime.CallersFrames(stack[:runtime.Callers(own, stack)])
	for {
		frame, more := frames.Next()
		if !more || !strings.HasPrefix(frame.Function, "encoding/json") {
			return slices.ContainsFunc(loggers, func(logger string) bool { return strings.HasPrefix(frame.Function, logger) })
		}
	}
}
