package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/sitelist"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

const dayLength = 24 * time.Hour

// lifetime is a flag's duration that may also be given in days.
type lifetime time.Duration

func (l *lifetime) Type() string { return "duration" }

func (l *lifetime) String() string {
	if d := time.Duration(*l); d > 0 && d%dayLength == 0 {
		return fmt.Sprintf("%dd", d/dayLength)
	}
	return time.Duration(*l).String()
}

func (l *lifetime) Set(text string) error {
	d, err := time.ParseDuration(text)
	if digits, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		d = time.Duration(days) * dayLength
	}
	if err != nil || d <= 0 {
		return errors.New("give a time such as 14d or 36h")
	}
	*l = lifetime(d)
	return nil
}

// optionalLifetime is a lifetime that may also be 0, which means for ever.
type optionalLifetime struct{ lifetime }

func (l *optionalLifetime) String() string {
	if l.lifetime == 0 {
		return "0" // which --help does not print as a default
	}
	return l.lifetime.String()
}

func (l *optionalLifetime) Set(text string) error {
	if d, err := time.ParseDuration(text); err == nil && d == 0 {
		l.lifetime = 0
		return nil
	}
	return l.lifetime.Set(text)
}

func siteInviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "invite NAME --exchange X", Args: console.Arguments(1),
		Short: "Print a code with which an enrolled site makes itself a new token; the old one works until then",
		Long: `Print a code with which an enrolled site makes itself a new token, by "logitx-site join CODE". The code works once,
and takes the place of any earlier one.

The site's old token works until it joins, so a site that is offline is not cut off. If that token has leaked, revoke it first.`,
	}
	exchange, lasts := exchangeFlag(cmd), lifetime(14*dayLength)
	cmd.Flags().Var(&lasts, "expires", "how long the code lasts")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		code, invitation, err := newInvitation(c, *exchange, args[0], wire.NewToken(), lasts)
		if err == nil {
			err = c.AmendSite(ctx, *exchange, args[0], wire.Amendment{Invite: invitation})
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), code)
		}
		return err
	})
}

func newInvitation(c *client.Client, exchange, site, secret string, lasts lifetime) (string, *wire.Invitation, error) {
	own := c.Credentials()
	code := wire.Code{Exchange: exchange, Name: site, Addresses: own.Addresses, CA: own.CA, Secret: secret}
	text, err := code.Text()
	return text, &wire.Invitation{SecretHash: wire.HashToken(code.Secret), Lifetime: wire.Duration(lasts)}, err
}

// seedFile is in the folder of codes until an import has succeeded. All runs until then derive the same codes from it,
// so it does not matter whose request reaches the cluster first, or whose files are written last.
const seedFile = ".unfinished-import"

// codeSeed gives what the secrets of this import follow from. It differs after a restore, since a code may have been used before that.
func (s siteImport) codeSeed(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	x, err := s.c.Exchange(ctx, s.exchange)
	if err == nil {
		err = os.MkdirAll(s.dir, 0o700)
	}
	if err != nil {
		return "", err
	}
	path := filepath.Join(s.dir, seedFile)
	if err := config.CreateJSON(path, wire.NewToken()); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	seed, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("%w\nNext: repeat the command, since another import may just have finished", err)
	}
	if len(seed) < len(wire.NewToken()) {
		return "", fmt.Errorf("%s is damaged\nNext: remove that file", path)
	}
	return fmt.Sprintln(string(seed), x.Name, x.Identity, x.Incarnation), nil
}

func (s siteImport) saveInvitation(seed, site string, lastEnded time.Time) (*wire.Invitation, error) {
	secret := wire.HashToken(fmt.Sprintln(site, lastEnded.Unix(), seed)).String()
	code, invitation, err := newInvitation(s.c, s.exchange, site, secret, s.invite)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(s.path(site)), 0o700)
	}
	if err == nil {
		err = config.CreateLine(s.path(site), code)
	}
	if !errors.Is(err, fs.ErrExist) {
		return invitation, err
	}
	if old, err := holderOf(s.path(site)); err != nil || old.name != site || !s.isOwn(old) || !old.isCode {
		return nil, fmt.Errorf("%s exists, and is not an invitation of %s to this cluster's exchange %s\nNext: choose another folder, or remove that file", s.path(site), site, s.exchange)
	}
	return invitation, config.WriteLine(s.path(site), code)
}

// inviteAll enrols the table's new sites by invitation, and invites again those that have not joined, if their codes have ended or are to be reissued.
func (s siteImport) inviteAll(ctx context.Context, plan sitelist.Plan) error {
	seed, err := s.codeSeed(ctx)
	if err != nil {
		return err
	}
	// Another run may have finished, and taken its seed away, since the plan was made.
	sites, err := s.enrolled(ctx)
	if err != nil {
		return err
	}
	enrolled := map[string]*wire.Site{}
	for i := range sites {
		enrolled[sites[i].Name] = &sites[i]
	}
	var list []wire.Enrolment
	var written, again, kept, revoked []string
	show := console.Progress(s.progress)
	for _, site := range plan.Sites {
		switch e := enrolled[site.Name]; {
		case e == nil:
			invitation, err := s.saveInvitation(seed, site.Name, time.Time{})
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			site.Invite, site.TokenHash = invitation, invitation.NoToken()
			list, written = append(list, site.Enrolment), append(written, s.path(site.Name))
			show("writing invitations: %d", len(list))
		case e.Revoked:
			revoked = append(revoked, site.Name)
		case e.NotJoined && (s.reissue || !time.Now().Before(e.InvitedUntil)):
			again = append(again, site.Name)
		default:
			kept = append(kept, site.Name)
		}
	}
	if err := s.send(ctx, list, written); err != nil {
		return err
	}
	for i, name := range again {
		show("renewing invitations: %d of %d", i+1, len(again))
		invitation, err := s.saveInvitation(seed, name, enrolled[name].InvitedUntil)
		if err == nil {
			err = s.amend(ctx, name, wire.Amendment{Invite: invitation})
		}
		if err != nil {
			return fmt.Errorf("inviting %s again: %w", name, err)
		}
	}
	if err := os.RemoveAll(filepath.Join(s.dir, seedFile)); err != nil {
		return err
	}
	invited := len(list) + len(again)
	fmt.Fprintf(s.out, "%s invited to %s for %s; %s in %s\n",
		words.CountAs(invited, "site is", "sites are"), s.exchange, &s.invite, words.Agreeing(invited, "its code is", "their codes are"), s.dir)
	if len(kept) > 0 {
		fmt.Fprintf(s.out, "%d more %s: %s\n"+
			"With --reissue all that have not joined get new codes, and \"logitx site invite\" gives one to any site.\n",
			len(kept), words.Agreeing(len(kept), "keeps the token or code that it has", "keep the token or code that they have"), someOf(kept))
	}
	return refuseRevoked(revoked)
}
