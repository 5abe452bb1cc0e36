package exact

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// suiteSeed is what -seed has set. The default lets one commit always give one answer.
var suiteSeed uint64 = 1

// Seed returns a seed for a test's own draws. It follows from the suite's seed and the test's name.
func Seed(t testing.TB) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, suiteSeed, t.Name())
	return hash.Sum64()
}

// Suite is a TestMain that runs each test in an exact build of the package, in a process of its
// own. A failure names the flags that repeat it. A build for coverage or fuzzing runs its tests itself.
func Suite(m *testing.M) {
	flag.Uint64Var(&suiteSeed, "seed", suiteSeed, "the seed of every choice in the tests")
	flag.Parse()
	switch {
	case Running():
		seedCrypto(new(testing.T))
		m.Run()
	case testing.CoverMode() != "" || testFlag("fuzz") != "" || testFlag("fuzzworker") == "true" || testFlag("list") != "":
		m.Run()
	default:
		if err := runSuite(context.Background()); err != nil {
			fmt.Printf("%v\nFAIL\n", err)
			os.Exit(1)
		}
		fmt.Println("PASS")
	}
}

func testFlag(name string) string { return flag.Lookup("test." + name).Value.String() }

// testVerb compiles the tests as this program was compiled, with or without the race detector.
func testVerb() []string {
	verb := []string{"test", "-c", "-vet=off"}
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return append(verb, "-race")
	}
	return verb
}

func runSuite(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "exact")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, err := compile(ctx, dir, ".", testVerb()...)
	if err != nil {
		return err
	}
	tests, subtests, _ := strings.Cut(testFlag("run"), "/")
	listed, err := Command(ctx, program, suiteSeed, "-test.list", cmp.Or(tests, "^(Test|Fuzz)")).Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	// The record of opened files, which go test asks for, has room for only one process.
	args := slices.DeleteFunc(os.Args[1:], func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile") })
	names := strings.Fields(string(listed))
	failures := make([]error, len(names))
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		all.Go(func() error {
			only := []string{"-test.parallel=1", fmt.Sprintf("-test.run=^%s$/%s", name, subtests)}
			output, err := Command(ctx, program, suiteSeed, slices.Concat(args, only)...).CombinedOutput()
			if err != nil {
				failures[i] = fmt.Errorf("%s: %w; repeat it with -run '^%[1]s$' -seed %[3]d", name, err, suiteSeed)
			}
			_, err = os.Stdout.Write(bytes.TrimSuffix(output, []byte("PASS\n")))
			return err
		})
	}
	return cmp.Or(all.Wait(), errors.Join(failures...))
}
