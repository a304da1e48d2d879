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
		code, invitation, err := newInvitation(c, *exchange, args[0], lasts)
		if err == nil {
			err = c.AmendSite(ctx, *exchange, args[0], wire.Amendment{Invite: invitation})
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), code)
		}
		return err
	})
}

func newInvitation(c *client.Client, exchange, site string, lasts lifetime) (string, *wire.Invitation, error) {
	own := c.Credentials()
	code := wire.Code{Exchange: exchange, Name: site, Addresses: own.Addresses, CA: own.CA, Secret: wire.NewToken()}
	text, err := code.Text()
	return text, &wire.Invitation{SecretHash: wire.HashToken(code.Secret), Lifetime: wire.Duration(lasts)}, err
}

// saveInvitation never takes up a code that an earlier run left, since that may have been used before a restore.
func (s siteImport) saveInvitation(site string) (*wire.Invitation, error) {
	if old, err := os.ReadFile(s.path(site)); !errors.Is(err, fs.ErrNotExist) && !strings.HasPrefix(string(old), wire.CodePrefix) {
		return nil, fmt.Errorf("%s exists, and is not an invitation\nNext: choose another folder, or remove that file", s.path(site))
	}
	code, invitation, err := newInvitation(s.c, s.exchange, site, s.invite)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(s.path(site)), 0o700)
	}
	if err == nil {
		err = config.WriteLine(s.path(site), code)
	}
	return invitation, err
}

// inviteAll enrols the table's new sites by invitation, and invites again those whose codes ended before they had joined.
func (s siteImport) inviteAll(ctx context.Context, plan sitelist.Plan) error {
	var list []wire.Enrolment
	var written, again, kept, revoked []string
	show := console.Progress(s.progress)
	for _, site := range plan.Sites {
		switch e := site.Enrolled; {
		case e == nil:
			invitation, err := s.saveInvitation(site.Name)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			site.Invite, site.TokenHash = invitation, invitation.NoToken()
			list, written = append(list, site.Enrolment), append(written, s.path(site.Name))
			show("writing invitations: %d", len(list))
		case e.Revoked:
			revoked = append(revoked, site.Name)
		case e.NotJoined && !time.Now().Before(e.InvitedUntil):
			again = append(again, site.Name)
		default:
			kept = append(kept, site.Name)
		}
	}
	if err := s.send(ctx, list, written); err != nil {
		return err
	}
	for _, name := range again {
		invitation, err := s.saveInvitation(name)
		if err == nil {
			err = s.amend(ctx, name, wire.Amendment{Invite: invitation})
		}
		if err != nil {
			return fmt.Errorf("inviting %s again: %w", name, err)
		}
	}
	fmt.Fprintf(s.out, "%d sites are invited to %s for %s; their codes are in %s\n", len(list)+len(again), s.exchange, &s.invite, s.dir)
	if len(kept) > 0 {
		fmt.Fprintf(s.out, "%d more keep the token or code that they have; \"logitx site invite\" gives one a new code: %s\n", len(kept), someOf(kept))
	}
	return refuseRevoked(revoked)
}
