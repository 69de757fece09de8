package node

import "rove.example/rove/internal/model/request"

// SenderOpened implements ingest.Roster.
func (n *node) SenderOpened(name string, stream request.RollStream) {
	n.poller.Post(func() { n.core.Enter().Roster().Opened(name, stream) })
}

// SenderHeard implements ingest.Roster.
func (n *node) SenderHeard(stream request.RollStream, number uint64) {
	n.poller.Post(func() { n.core.Enter().Roster().Heard(stream, number) })
}

// SenderClosed implements ingest.Roster.
func (n *node) SenderClosed(stream request.RollStream, meant bool) {
	n.poller.Post(func() { n.core.Enter().Roster().Closed(stream, meant) })
}

// SenderFinished implements ingest.Roster.
func (n *node) SenderFinished(name string) {
	n.poller.Post(func() { n.core.Enter().Roster().Finished(name) })
}
