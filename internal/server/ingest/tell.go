package ingest

// Tell writes a whole frame to the client, between its answers.
func (st *Stream) Tell(frame []byte) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.conn.Write(nil, frame)
}
