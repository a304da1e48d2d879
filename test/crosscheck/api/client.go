// Package api is a client written from docs/reference/api.md and docs/openapi.yaml. It never retries.
package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// RequestTimeout is how long a request may take. It is well over the 5 s within which a node must refuse.
const RequestTimeout = 8 * time.Second

// ErrGarbled marks an answer that came whole, but is not what the docs describe.
var ErrGarbled = errors.New("garbled answer")

// A Refusal is an answer that says no.
type Refusal struct {
	Status int
	Reason string
	Final  bool
	Detail string
}

func (r *Refusal) Error() string { return r.Reason + ": " + r.Detail }

// A Client calls nodes, by their place in the credentials, with one token.
type Client struct {
	Addresses []string
	CA        string
	Token     string
	http      *http.Client
	// For is sent as Logitx-For, unless it is empty.
	For string
	// Seen is sent as Logitx-Seen, unless it is empty.
	Seen string

	adminToken string
}

// Open reads a credentials file.
func Open(path string) (*Client, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var c Client
	if err := json.Unmarshal(data, &c); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return c.As(c.Token), nil
}

// As gives a client with another token and connections of its own.
func (c *Client) As(token string) *Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.CA))
	return &Client{Addresses: c.Addresses, CA: c.CA, Token: token, http: &http.Client{Timeout: RequestTimeout, Transport: &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		MaxIdleConnsPerHost: 128, IdleConnTimeout: 10 * time.Second,
	}}}
}

// Sharing gives a client with another token and the same connections.
func (c *Client) Sharing(token string) *Client {
	return &Client{Addresses: c.Addresses, CA: c.CA, Token: token, http: c.http}
}

// Beside gives a client whose requests also carry the administrator's token, so that its lists come whole.
func (c *Client) Beside(admin *Client) *Client {
	both := c.Sharing(c.Token)
	both.adminToken = admin.Token
	return both
}

// Patient gives a client for long answers, with connections of its own.
func (c *Client) Patient() *Client {
	patient := c.As(c.Token)
	patient.http.Timeout = 2 * time.Minute
	return patient
}

// Do sends a request, with headers given as name, value. A refusal comes back as the error.
func (c *Client) Do(node int, method, path string, body io.Reader, headers ...string) (*http.Response, error) {
	request, err := http.NewRequest(method, c.Addresses[node]+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if c.adminToken != "" {
		request.Header.Set("Logitx-Admin-Token", c.adminToken)
	}
	if c.For != "" {
		request.Header.Set("Logitx-For", c.For)
	}
	if c.Seen != "" {
		request.Header.Set("Logitx-Seen", c.Seen)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.roundTrip(request)
	if err != nil || response.StatusCode < 400 {
		return response, err
	}
	data, err := readAll(response)
	if err != nil {
		return nil, fmt.Errorf("the answer broke off: %w", err)
	}
	var refusal Refusal
	if json.Unmarshal(data, &refusal) != nil || refusal.Status != response.StatusCode {
		return nil, fmt.Errorf("%w: %s: %.200s", ErrGarbled, response.Status, data)
	}
	return nil, &refusal
}

// Get gives the body of an answer.
func (c *Client) Get(node int, path string) ([]byte, error) {
	response, err := c.Do(node, "GET", path, nil)
	if err != nil {
		return nil, err
	}
	return readAll(response)
}

// JSON sends in, unless it is nil, and decodes the answer into out, unless that is.
func (c *Client) JSON(node int, method, path string, in, out any) error {
	var body []byte
	if in != nil {
		body, _ = json.Marshal(in)
	}
	response, err := c.Do(node, method, path, bytes.NewReader(body), "Content-Type", "application/json")
	if err != nil {
		return err
	}
	data, err := readAll(response)
	if err == nil && out != nil && json.Unmarshal(data, out) != nil {
		return fmt.Errorf("%w: %.200s", ErrGarbled, data)
	}
	return err
}

// Insist calls one node after another until one answers, or refuses for good.
func (c *Client) Insist(ctx context.Context, node int, call func(node int) error) error {
	for ; ; node++ {
		err := call(node % len(c.Addresses))
		if refusal, ok := errors.AsType[*Refusal](err); err == nil || ok && refusal.Final || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Enrol adds a site or a reader, as role says. The token is TokenOf its exchange and name.
func (c *Client) Enrol(node int, exchange, role string, names ...string) error {
	var all []Object
	for _, name := range names {
		all = append(all, Object{"name": name})
	}
	return c.EnrolAs(node, exchange, role, all)
}

// EnrolAs is Enrol for those who have more than a name, such as a kind or a region.
func (c *Client) EnrolAs(node int, exchange, role string, all []Object) error {
	for _, one := range all {
		one["token_hash"] = Digest([]byte(c.TokenOf(exchange, one["name"].(string))))
	}
	return c.JSON(node, "POST", Path(exchange, "/%ss", role), Object{"enrol": all}, nil)
}

// TokenOf derives a token that is as secret as the caller's own.
func (c *Client) TokenOf(exchange, name string) string {
	return Digest([]byte(c.Token + "/" + exchange + "/" + name))
}

// An Object is a JSON body.
type Object = map[string]any

// Path gives a route under an exchange.
func Path(exchange, format string, args ...any) string {
	return "/v1/exchanges/" + exchange + fmt.Sprintf(format, args...)
}

// Digest is the SHA-256 in hex.
func Digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func readAll(response *http.Response) ([]byte, error) {
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
