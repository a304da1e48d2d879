package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

var (
	name             = flag.String("exchange", "big", "the exchange's name")
	items            = flag.Int("items", 1, "how many items a shard has")
	validation       = flag.Int("validation", 0, "how many items the validation set has")
	payloadRetention = flag.Duration("window", 30*time.Minute, "for fill, the exchange's window")
	rate             = flag.Int("rate", 2000, "for churn, uploads a second")
	duration         = flag.Duration("for", 20*time.Second, "how long to go on")
	workers          = flag.Int("workers", 48, "how many requests are under way at once")
	only             = flag.String("nodes", "", "the numbers of the nodes to ask, such as 12; by default all")
	nth              = flag.Int("revision", 1, "for score, the models' revision")
)

// remote is the cluster that LOGITX_CREDENTIALS names. All of its sites share a few connections.
type remote struct {
	admin     *client.Client
	http      *http.Client
	addresses []string
}

func connect() *remote {
	var credentials wire.Credentials
	check(json.Unmarshal(must(os.ReadFile(os.Getenv("LOGITX_CREDENTIALS"))), &credentials))
	r := &remote{admin: must(client.New(credentials, client.Options{HedgeAfter: time.Minute}))}
	r.http = &http.Client{Transport: &http.Transport{TLSClientConfig: must(client.TLSConfig(credentials)), MaxIdleConnsPerHost: 256}}
	for i, address := range credentials.Addresses {
		if *only == "" || strings.Contains(*only, fmt.Sprint(i+1)) {
			r.addresses = append(r.addresses, address)
		}
	}
	return r
}

// token follows from the administrator's, so that separate commands need share no file. Site -1 is the reader.
func (r *remote) token(site int) string {
	return fmt.Sprint(wire.HashToken(fmt.Sprint(r.admin.Credentials().Token, *name, site)))
}

func (r *remote) ask(site int, method, path, media string, body []byte) ([]byte, error) {
	address := r.addresses[rand.IntN(len(r.addresses))]
	request := must(http.NewRequest(method, address+client.ExchangePath(*name)+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+r.token(site))
	request.Header.Set("Content-Type", media)
	response, err := r.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.200s", response.Status, answer)
	}
	return answer, err
}

func appendFrame(body []byte, shard uint32, revision uint64, generation uint32) []byte {
	values := make([]byte, 0, classes**items+8)
	for len(values) < classes**items {
		values = binary.LittleEndian.AppendUint64(values, rand.Uint64())
	}
	content := wire.NewContent(generation, positives, values[:classes**items])
	return wire.AppendFrame(body, wire.Frame{Shard: shard, Revision: revision, Content: content}, classes, wire.Plain)
}

// send returns the number of receipts.
func (r *remote) send(site int, body []byte) int {
	answer, _ := r.ask(site, http.MethodPost, "/uploads", wire.MediaUploads, body)
	return bytes.Count(answer, []byte(`"receipt":`))
}

func (r *remote) generation() uint32 {
	return must(r.admin.Exchange(context.Background(), *name)).Generation.Generation
}

// inParallel calls do for each number below n, until that returns false.
func inParallel(n int, do func(i int) bool) {
	var next atomic.Int64
	var working sync.WaitGroup
	for range *workers {
		working.Go(func() {
			for i := int(next.Add(1)) - 1; i < n && do(i); i = int(next.Add(1)) - 1 {
			}
		})
	}
	working.Wait()
}

// fill creates an exchange and its live uploads. A generation of it ends only when tick makes its one hospital upload.
func fill() {
	r, ctx := connect(), context.Background()
	x := wire.NewExchange{Settings: wire.Settings{
		Name: *name, Classes: classNames(), Shards: uint32(*shards), ItemsPerShard: uint32(*items), SiteQuotaBytes: 1 << 50,
		GenerationPeriod: wire.Duration(time.Second), PayloadRetention: wire.Duration(*payloadRetention), StalenessBound: new(uint32(2)), ParticipationPercent: new(uint32(100)),
	}}
	for i := range classes * *validation {
		x.ValidationLabels = append(x.ValidationLabels, byte(min(i%5, 1)^1))
	}
	must(r.admin.CreateExchange(ctx, x))
	var enrol []wire.Enrolment
	for site := range *sites + 1 { // the participation is not reached without the last, which is the hospital
		enrol = append(enrol, wire.Enrolment{Name: siteName(site), TokenHash: wire.HashToken(r.token(site)), Region: fmt.Sprint("region-", site%16)})
	}
	enrol[*sites].Kind = wire.Hospital
	for batch := range slices.Chunk(enrol, 1000) {
		must(r.admin.EnrolSites(ctx, *name, batch))
	}
	must(r.admin.EnrolReaders(ctx, *name, []wire.Enrolment{{Name: "student", TokenHash: wire.HashToken(r.token(-1))}}))
	r.tick()
	r.tick()
	order := rand.Perm(*sites)
	took := timed(func() {
		inParallel(*sites, func(i int) bool {
			site, generation := order[i], uint32(3)
			switch {
			case site%100 >= 94: // the next tick ends a seventeenth of the uploads, and the one after it the expiring share
				generation = 1
			case site%100 < *expiring:
				generation = 2
			}
			var body []byte
			for k := range *each {
				body = appendFrame(body, shardOf(site, k), 1, generation)
			}
			for *each > 0 && r.send(site, body) < *each {
				time.Sleep(200 * time.Millisecond)
			}
			return true
		})
	})
	fmt.Printf("filled %d uploads in %v\n", *sites**each, took)
}

func tick() { connect().tick() }

func (r *remote) tick() {
	for generation := r.generation(); r.generation() == generation; time.Sleep(100 * time.Millisecond) {
		r.send(*sites, wire.AppendFrame(nil, wire.Frame{Revision: uint64(generation), Content: wire.NewContent(generation, positives, make([]byte, classes**items))}, classes, wire.Plain))
	}
}

// churn replaces uploads that are not about to expire, and reports the longest time in which no node gave any receipt.
func churn() {
	r := connect()
	generation, batch := r.generation(), min(max(*rate/500, 1), *each)
	began := time.Now()
	var mu sync.Mutex
	var counted int
	var gap, gapAt time.Duration
	var waits []time.Duration
	last := began
	inParallel(1<<62, func(i int) bool {
		time.Sleep(time.Until(began.Add(time.Duration(i*batch) * time.Second / time.Duration(*rate))))
		site, first := rand.IntN(*sites/100)*100+*expiring+rand.IntN(94-*expiring), rand.IntN(*each)
		var body []byte
		for k := range batch {
			body = appendFrame(body, shardOf(site, (first+k)%*each), uint64(time.Now().UnixMilli()/100%1e6), generation)
		}
		sent := time.Now()
		receipts := r.send(site, body)
		mu.Lock()
		defer mu.Unlock()
		if quiet := time.Since(last); quiet > gap {
			gap, gapAt = quiet, last.Sub(began)
		}
		if receipts > 0 {
			counted += receipts
			last = time.Now()
			waits = append(waits, time.Since(sent))
		}
		return time.Since(began) < *duration
	})
	slices.Sort(waits)
	fmt.Printf("counted %.0f a second; p50=%v p99=%v; longest gap=%v at %v\n", float64(counted)/time.Since(began).Seconds(),
		waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)*99/100].Round(time.Millisecond), gap.Round(time.Millisecond), gapAt.Round(time.Second))
}

// eachSite makes one call for each site, for as long as there is time.
func eachSite(what string, call func(site int) error) {
	var done, failed atomic.Int64
	began := time.Now()
	inParallel(*sites, func(site int) bool {
		if err := call(site); err == nil {
			done.Add(1)
		} else if failed.Add(1) == 1 {
			fmt.Println(err)
		}
		return time.Since(began) < *duration
	})
	fmt.Printf("%d %s in %v: %.0f a second; %d failed\n", done.Load(), what, time.Since(began), float64(done.Load())/time.Since(began).Seconds(), failed.Load())
}

func assign() {
	r := connect()
	body := must(json.Marshal(map[string]int{"shards": *each}))
	eachSite("assignments", func(site int) error {
		_, err := r.ask(site, http.MethodPost, "/assignments", "application/json", body)
		return err
	})
}

func score() {
	r := connect()
	generation := r.generation()
	eachSite("scores", func(site int) error {
		values := make([]byte, classes**validation)
		for i := range values {
			values[i] = byte(rand.IntN(32) - 16 - 12*min(i%5, 1))
		}
		frame := wire.Frame{Revision: uint64(*nth), Content: wire.NewContent(generation, positives, values)}
		path := fmt.Sprintf("/revisions/%d/validation?set=%s", *nth, wire.InitialValidationSet)
		_, err := r.ask(site, http.MethodPut, path, wire.MediaUploads, wire.AppendFrame(nil, frame, classes, wire.Plain))
		return err
	})
}

// student fetches the labels of every shard, 64 at a time, and asks again after a refusal.
func student() {
	r := connect()
	var done, refused atomic.Int64
	began := time.Now()
	inParallel((*shards+63)/64, func(i int) bool {
		var numbers []string
		for shard := 64 * i; shard < min(64*i+64, *shards); shard++ {
			numbers = append(numbers, fmt.Sprint(shard))
		}
		for time.Since(began) < *duration {
			_, err := r.ask(-1, http.MethodGet, "/labels?shards="+strings.Join(numbers, ","), "", nil)
			if err == nil {
				done.Add(int64(len(numbers)))
				return true
			}
			if refused.Add(1) == 1 {
				fmt.Println(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		return false
	})
	fmt.Printf("a student read %d of %d shards in %v, with %d refusals\n", done.Load(), *shards, time.Since(began), refused.Load())
}
