package connect

import (
	"context"
	"fmt"
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/connect/kafka"
	"rove.example/rove/internal/tools/connect/otlp"
	"rove.example/rove/internal/tools/connect/postgres"
)

// Source is one item of a mapping file.
type Source interface {
	delivery.Writer
	Name() string
	// Connector is what the source announces, as far as its mapping tells.
	Connector() rulebook.Connector
	// Run returns when ctx ends, when a preview is over, or at an error that needs an operator.
	Run(ctx context.Context, out *delivery.Outlet) error
}

// Parse compiles a mapping file. Its error is of type rules.Errors.
func Parse(text []byte) (sources []Source, err error) {
	const hint = `start each source with "- kafka:", "- postgres:" or "- otlp:", and give it a list of events`
	err = rules.ReadFile(text, hint, func(document rules.Field) {
		for _, item := range document.List("the source", hint) {
			f := item.Mapping(hint, []string{"events"}, "kafka", "postgres", "otlp")
			var source Source
			switch all, isMapping := item.Entries(); {
			case len(slices.DeleteFunc([]string{"kafka", "postgres", "otlp"}, func(kind string) bool { return !f[kind].Given() })) != 1:
				if isMapping && len(all) == len(f) { // otherwise that is reported already
					item.Report("a source needs exactly one of kafka, postgres and otlp", hint)
				}
				continue
			case f["kafka"].Given():
				source = kafka.Read(f["kafka"], f["events"])
			case f["postgres"].Given():
				source = postgres.Read(f["postgres"], f["events"])
			default:
				source = otlp.Read(f["otlp"], f["events"])
			}
			if slices.ContainsFunc(sources, func(earlier Source) bool { return earlier.Name() == source.Name() }) {
				item.Report(fmt.Sprintf("the source %s appears twice", source.Name()), "put all its events in one list, or give another database's slot another name")
			} else if topic, ok := source.(*kafka.Source); ok && slices.ContainsFunc(sources, func(earlier Source) bool {
				other, ok := earlier.(*kafka.Source)
				return ok && topic.SharesTopic(other)
			}) {
				item.Report("a topic has one source, and an earlier one reads this topic", "put all its events in one list")
			}
			sources = append(sources, source)
		}
	})
	return sources, err
}
