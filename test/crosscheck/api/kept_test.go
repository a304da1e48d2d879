package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyTheSilentCloseOfAKeptConnectionIsMarked(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/answer" {
			conn, _, _ := http.NewResponseController(w).Hijack()
			if r.URL.Path == "/begin" {
				conn.Write([]byte("HTTP/1.1 5"))
			}
			conn.Close()
		}
	}))
	defer server.Close()
	c := (&Client{Addresses: []string{server.URL}}).As("")
	marked := func(c *Client, path string) bool {
		_, err := c.Do(0, "POST", path, strings.NewReader(""))
		return errors.Is(err, ErrKeptClosed)
	}
	if marked(c, "/close") {
		t.Error("a new connection was taken for a kept one")
	}
	if marked(c, "/answer") || marked(c, "/begin") {
		t.Error("an answer that had begun was taken for none")
	}
	fresh, hangUp := c.Afresh()
	defer hangUp()
	if marked(c, "/answer") || marked(fresh, "/close") {
		t.Error("a fresh client used a kept connection")
	}
	if !marked(c, "/close") {
		t.Error("the close of a kept connection was not marked")
	}
}
