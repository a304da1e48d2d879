package doctor

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// visit is the examination of one address. Each of its checks returns whether to go on.
type visit struct {
	target      *url.URL
	credentials wire.Credentials
	http        *http.Client
	proxy       *url.URL
	// tunnel is the status with which the proxy answered CONNECT, or 0.
	tunnel   atomic.Int32
	findings []Finding
}

func newVisit(target *url.URL, credentials wire.Credentials, tlsConfig *tls.Config, o Options) *visit {
	v := &visit{target: target, credentials: credentials}
	if o.Proxy != nil {
		v.proxy, _ = o.Proxy(&http.Request{URL: target}) // the first request reports the same error
	}
	v.http = &http.Client{
		Timeout:       o.Timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: o.Proxy, TLSClientConfig: tlsConfig,
			OnProxyConnectResponse: func(_ context.Context, _ *url.URL, _ *http.Request, r *http.Response) error {
				v.tunnel.Store(int32(r.StatusCode))
				return nil
			},
		},
	}
	return v
}

type answer struct {
	err     error
	status  int
	body    []byte
	refusal *wire.Refusal
	tls     *tls.ConnectionState
	took    time.Duration
}

func (v *visit) ask(ctx context.Context, method, path, body string) (a answer) {
	r, err := http.NewRequestWithContext(ctx, method, v.target.String()+path, strings.NewReader(body))
	if err != nil {
		return answer{err: err}
	}
	r.Header.Set("Content-Type", "application/json")
	if strings.HasPrefix(path, "/v1/") {
		r.Header.Set("Authorization", "Bearer "+v.credentials.Token)
	}
	start := time.Now()
	resp, err := v.http.Do(r)
	if err != nil {
		return answer{err: err.(*url.Error).Err}
	}
	defer resp.Body.Close()
	a.body, a.err = io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	a.status, a.tls, a.took = resp.StatusCode, resp.TLS, time.Since(start)
	var refusal wire.Refusal
	if json.Unmarshal(a.body, &refusal) == nil && refusal.Reason != "" {
		a.refusal = &refusal
	}
	return a
}

func (v *visit) pass(step Step, format string, args ...any) bool {
	v.findings = append(v.findings, Finding{Step: step, OK: true, Says: fmt.Sprintf(format, args...)})
	return true
}

func (v *visit) fail(step Step, next, format string, args ...any) bool {
	v.findings = append(v.findings, Finding{Step: step, Says: fmt.Sprintf(format, args...), Next: next})
	return false
}

func (v *visit) broke(err error) bool {
	return v.fail(Link, "try again; if other sites see it too, tell the operator", "the connection was made, but then failed: %v", err)
}

func (v *visit) stranger(a answer) bool {
	return v.fail(Node, "ask the operator what stands in front of the node", "something that is not a logitx node answered %d: %.80q", a.status, a.body)
}
