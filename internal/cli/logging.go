package cli

import (
	"log/slog"
)

// Logging holds the log flags of the commands that run as services.
type Logging struct {
	LogLevel slog.Level `default:"info" env:"ROVE_LOG_LEVEL" help:"debug, info, warn or error."`
}

// Logger logs to Stderr: as text on a terminal, else as JSON lines.
func (l *Logging) Logger(out *Output) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.LogLevel}
	if isTerminal(out.Stderr) {
		return slog.New(slog.NewTextHandler(out.Stderr, options))
	}
	return slog.New(slog.NewJSONHandler(out.Stderr, options))
}
