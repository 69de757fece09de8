package replication

import "testing"

func TestSpareBuffersThatHaveGrownTakeNoMoreRoom(t *testing.T) {
	var s store
	for _, size := range []int{minBuffer, maxBuffer, minBuffer} {
		burst := make([][]byte, 8192)
		for i := range burst {
			burst[i] = append(s.buffer(), make([]byte, size)...)
		}
		for _, b := range burst {
			s.recycle(b)
		}
		kept := 0
		for _, b := range s.spare {
			kept += cap(b)
		}
		if kept > maxSpareBytes || kept < maxSpareBytes/2 {
			t.Errorf("%d bytes are kept after entries of %d", kept, size)
		}
	}
}
