package kit

import (
	"os"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/localtest"
)

// language is a client, and the way to its agent. To test another, add it here.
type language struct {
	name    string
	command func(*testing.T) []string
}

var languages = chosen([]language{
	{"Go", func(*testing.T) []string { return []string{os.Args[0], "agent"} }},
	{"Node.js", func(t *testing.T) []string { return []string{"node", localtest.BuildNodeService(t, "agent")} }},
	{"Python", func(t *testing.T) []string { return localtest.PythonService(t, "agent_threads") }},
	{"asyncio", func(t *testing.T) []string { return localtest.PythonService(t, "agent_asyncio") }},
	{"Java", func(t *testing.T) []string { return localtest.BuildJavaService(t, "Agent", "JDK") }},
	{"OkHttp", func(t *testing.T) []string { return localtest.BuildJavaService(t, "Agent", "OkHttp") }},
})

// chosen keeps the languages that KIT_LANGUAGES lists, or all if it is not set.
func chosen(all []language) (some []language) {
	if os.Getenv("KIT_LANGUAGES") == "" {
		return all
	}
	for name := range strings.SplitSeq(os.Getenv("KIT_LANGUAGES"), ",") {
		i := slices.IndexFunc(all, func(l language) bool { return l.name == name })
		if i < 0 {
			panic("KIT_LANGUAGES has the unknown language " + name)
		}
		some = append(some, all[i])
	}
	return some
}

// installed leaves out the languages whose agents this machine can't run, so that the others are still tested together.
func installed(t *testing.T) (some []language) {
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			l.command(t)
			some = append(some, l)
		})
	}
	if len(some) == 0 {
		t.SkipNow()
	}
	return some
}

func inEachLanguage(t *testing.T, test func(t *testing.T, command []string)) {
	t.Parallel()
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			test(t, l.command(t))
		})
	}
}
