package ingest

// Tell writes a whole frame to the client, between its answers.
func (st *Stream) Tell(frame []byte) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.conn.Write(nil, frame)
}

// tellAside is Tell for the core, which leaves the write to the streams' own thread if they have one.
func (st *Stream) tellAside(frame []byte) {
	if poller := st.conn.Poller(); !poller.Apart() || !poller.Post(func() { st.Tell(frame) }) {
		st.Tell(frame)
	}
}
