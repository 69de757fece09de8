package httpapi

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

func TestAFollowerIsToldWhileItsNodeIsNotReady(t *testing.T) {
	h := start(t)
	response, err := http.DefaultClient.Do(h.request(http.MethodGet, "/v1/verdicts?follow=true", nil))
	h.must(err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for _, trouble := range []string{"", "it gets no answer", ""} {
		h.change(func(s *Standing) { s.Trouble = trouble })
		h.eventually("a cursor line tells of the change", func() bool {
			return lines.Scan() && strings.Contains(lines.Text(), `"ready":false`) == (trouble != "")
		})
	}
}
