package client

import "net/http"

// joinedBytes is how long a run of tiny writes may be that is held as one, so that the calls take less room than their bytes.
const joinedBytes = 256

// heldCalls are a handler's calls that have yet to reach the next writer. That one gets the same calls with the same header,
// since layers differ in what they make of each: one deletes a length at WriteHeader, and another names a type at the first write.
type heldCalls struct {
	calls []heldCall
	body  []byte
}

// heldCall is a change to the header, a WriteHeader, a Write, or the flush that ends a raw copy.
type heldCall struct {
	changes *changes
	flushes *netResponse
	writes  bool
	value   int // the size or the status
}

func (h *heldCalls) change(c *changes) {
	if c != nil {
		h.calls = append(h.calls, heldCall{changes: c})
	}
}

func (h *heldCalls) writeHeader(status int) { h.calls = append(h.calls, heldCall{value: status}) }

func (h *heldCalls) endCopy(below *netResponse) { h.calls = append(h.calls, heldCall{flushes: below}) }

func (h *heldCalls) write(b []byte) {
	h.body = append(h.body, b...)
	if n := len(h.calls); n > 1 && h.calls[n-2].writes && h.calls[n-1].writes && h.calls[n-1].value+len(b) <= joinedBytes {
		h.calls[n-1].value += len(b)
		return
	}
	h.calls = append(h.calls, heldCall{writes: true, value: len(b)})
}

// replay makes the calls, up to a write that fails.
func (h *heldCalls) replay(to http.ResponseWriter) error {
	calls, body := h.calls, h.body
	*h = heldCalls{}
	for _, call := range calls {
		switch {
		case call.changes != nil:
			call.changes.apply(to.Header())
		case call.flushes != nil:
			call.flushes.endCopy()
		case call.writes:
			if _, err := to.Write(body[:call.value]); err != nil {
				return err
			}
			body = body[call.value:]
		default:
			to.WriteHeader(call.value)
		}
	}
	return nil
}
