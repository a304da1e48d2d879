package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// role holds what differs between the commands for sites and those for readers.
type role struct {
	name  wire.Role
	enrol func(*client.Client, context.Context, string, []wire.Enrolment) (wire.Exchange, error)
	amend func(*client.Client, context.Context, string, string, wire.Amendment) error
}

var (
	siteRole   = role{wire.RoleSite, (*client.Client).EnrolSites, (*client.Client).AmendSite}
	readerRole = role{wire.RoleReader, (*client.Client).EnrolReaders, (*client.Client).AmendReader}
)

// addCommand enrols one site or reader, described by e once the flags are parsed.
func (r role) addCommand(e *wire.Enrolment) *cobra.Command {
	cmd := &cobra.Command{
		Use: "add NAME --exchange X --out FILE", Args: console.Arguments(1),
		Short: fmt.Sprintf("Enrol a %s and write its credentials", r.name),
		Long: fmt.Sprintf(`Enrol a %s and write its credentials: addresses, certificate authority and token.
FILE has the only copy of the token. If the command is interrupted, repeat it: it carries on with that token.`, r.name),
	}
	exchange, out := exchangeFlag(cmd), requiredFlag(cmd, "out", "the credentials `FILE` to write")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		e.Name = args[0]
		if e.Region, err = spellRegion(ctx, c, *exchange, e.Region, e.Name); err != nil {
			return err
		}
		if err := r.add(ctx, c, *exchange, []wire.Enrolment{*e}, func(string) string { return *out }); err != nil {
			return err
		}
		if err := tryToken(ctx, *out, c.Revoked()); wire.AsRefusal(err) != nil {
			return fmt.Errorf("%s %s was enrolled earlier, and has been revoked\nNext: \"logitx %[1]s rotate\" gives it a new token", r.name, e.Name)
		}
		cmd.Printf("%s %s is enrolled in %s; its credentials are in %s\n", r.name, e.Name, *exchange, *out)
		return nil
	})
}

// add saves every token before the cluster hears of it, so that none can be enrolled and lost.
func (r role) add(ctx context.Context, c *client.Client, exchange string, list []wire.Enrolment, path func(name string) string) error {
	x, err := r.prepareToAdd(ctx, c, exchange, list)
	if err != nil {
		return err
	}
	written, err := r.keepAll(c, x, list, path, func(int) error { return nil })
	if err == nil {
		_, err = r.enrol(c, ctx, exchange, list)
	}
	discardIfRefused(err, written...)
	return err
}

func (r role) prepareToAdd(ctx context.Context, c *client.Client, exchange string, list []wire.Enrolment) (wire.Exchange, error) {
	for _, e := range list {
		if refusal := wire.CheckName(string(r.name), e.Name); refusal != nil {
			return wire.Exchange{}, refusal
		}
	}
	return c.Exchange(ctx, exchange)
}

// keepAll fills in the hashes of the tokens, and returns the files that are new. An error from progress ends it.
func (r role) keepAll(c *client.Client, x wire.Exchange, list []wire.Enrolment, path func(name string) string, progress func(done int) error) (written []string, _ error) {
	for i, e := range list {
		hash, isNew, err := keep(path(e.Name), c.NewCredentials(r.name, e.Name, x))
		if err = cmp.Or(err, progress(i+1)); err != nil {
			return written, err
		}
		list[i].TokenHash = hash
		if isNew {
			written = append(written, path(e.Name))
		}
	}
	return written, nil
}

// keep writes credentials, unless an earlier attempt left some for the same holder. It returns the hash of the token that is in the file.
func keep(path string, fresh wire.Credentials) (hash wire.Digest, isNew bool, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return hash, false, err
	}
	write := config.CreateJSON
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		write = config.WriteJSON // as mktemp leaves it
	}
	if err := write(path, fresh); !errors.Is(err, fs.ErrExist) {
		return wire.HashToken(fresh.Token), true, err
	}
	old, err := config.LoadCredentials(path)
	if err != nil || !sameHolder(old, fresh) || old.CA != fresh.CA {
		return hash, false, errOccupied(path, fresh)
	}
	if fresh.Exchange != nil && old.Exchange.Identity != 0 && old.Exchange.Identity != fresh.Exchange.Identity {
		return hash, false, fmt.Errorf("%s is for an earlier exchange %s, which has been deleted or was lost in a restore\n"+
			"Next: remove that file, repeat the command, and give %s the new one", path, fresh.Exchange.Name, fresh.Name)
	}
	return wire.HashToken(old.Token), false, nil
}

func sameHolder(a, b wire.Credentials) bool {
	return a.Role == b.Role && a.Name == b.Name && (b.Exchange == nil || a.Exchange != nil && a.Exchange.Name == b.Exchange.Name)
}

func errOccupied(path string, c wire.Credentials) error {
	if c.Exchange == nil {
		return fmt.Errorf("%s exists, and is not for this cluster's user %s as %s\nNext: choose another file, or remove that one", path, c.Name, c.Role)
	}
	return fmt.Errorf("%s exists, and is not for %s %s of this cluster's exchange %s\nNext: choose another file, or remove that one", path, c.Role, c.Name, c.Exchange.Name)
}

// discardIfRefused removes tokens that will never work. After any other error they might.
func discardIfRefused(err error, paths ...string) {
	if wire.IsFinal(err) {
		for _, path := range paths {
			_ = os.Remove(path) // one that stays does no harm
		}
	}
}

func (r role) rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rotate NAME --exchange X --out FILE", Args: console.Arguments(1),
		Short: fmt.Sprintf("Give a %s a new token, revoked or not; the old one ends at once", r.name),
	}
	exchange, out := exchangeFlag(cmd), requiredFlag(cmd, "out", "the credentials `FILE` to write or replace")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		x, err := c.Exchange(ctx, *exchange)
		if err != nil {
			return err
		}
		err = rotateFile(ctx, c, *out, c.NewCredentials(r.name, args[0], x), func(ctx context.Context, hash wire.Digest) error {
			return r.amend(c, ctx, *exchange, args[0], wire.Amendment{TokenHash: hash})
		})
		if err == nil {
			cmd.Printf("%s %s has a new token; its credentials are in %s\n", r.name, args[0], *out)
		}
		return err
	})
}

// rotateFile has replace give the cluster a new token, and then puts that into the file at path.
func rotateFile(ctx context.Context, c *client.Client, path string, fresh wire.Credentials, replace func(context.Context, wire.Digest) error) error {
	var old wire.Credentials
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if old, err = config.LoadCredentials(path); err != nil || !sameHolder(old, fresh) || !mayBeOneCluster(old.CA, fresh.CA) {
			return errOccupied(path, fresh)
		}
	}
	// Until the cluster has answered, either token may be the one that works.
	pending := path + ".pending"
	hash, isNew, err := keep(pending, fresh)
	if err == nil && !isNew {
		fresh, err = renewPending(pending, fresh, old.Token)
		hash = wire.HashToken(fresh.Token)
	}
	if err != nil {
		return err
	}
	// A user who replaces its own token may get bad_token from a repeat. Only the new token can tell.
	refused := replace(client.AsRequest(ctx, hash), hash)
	if refused != nil && !wire.IsRefusal(refused, wire.BadToken) {
		discardIfRefused(refused, pending)
		return refused
	}
	if err := tryToken(ctx, pending, c.Revoked()); wire.AsRefusal(err) != nil || err != nil && refused != nil {
		discardIfRefused(err, pending)
		return cmp.Or(refused, errors.New("the token of an earlier attempt has since been revoked\nNext: repeat the command"))
	}
	if sameHolder(c.Credentials(), fresh) {
		c.NoteOwnRotation(fresh.Token, refused != nil)
	}
	return os.Rename(pending, path)
}

func (r role) revokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME --exchange X", Short: fmt.Sprintf("End a %s's token, on every node at once", r.name)}
	return r.amendCommand(cmd, func() (wire.Amendment, string) {
		outcome := `is revoked; "rotate" would give it a new token`
		if r.name == wire.RoleSite {
			outcome += "\n" + uploadsStay + "\nIt can no longer send an upload again, so any whose content a restore lacks is lost."
		}
		return wire.Amendment{Revoke: true}, outcome
	})
}

// amendCommand makes cmd send an amendment, and then say what is now true of the site or reader.
func (r role) amendCommand(cmd *cobra.Command, amendment func() (a wire.Amendment, outcome string)) *cobra.Command {
	cmd.Args = console.Arguments(1)
	exchange := exchangeFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		a, outcome := amendment()
		if err := r.amend(c, ctx, *exchange, args[0], a); err != nil {
			return err
		}
		cmd.Println(r.name, args[0], outcome)
		return nil
	})
}
