package api

import "fmt"

// A Model asks for a revision.
type Model struct {
	ID         int `json:"id"`
	Revision   int `json:"revision"`
	Generation int `json:"generation"`
}

// A Numbering answers it.
type Numbering struct {
	Generation int
	Addresses  []string
	Models     []struct {
		Revision int
		Known    bool
	}
}

// Number asks for the revisions of a site's models.
func (c *Client) Number(node int, exchange string, above int, models ...Model) (n Numbering, err error) {
	err = c.JSON(node, "POST", Path(exchange, "/models"), Object{"above": above, "models": models}, &n)
	if err == nil && len(n.Models) != len(models) {
		err = fmt.Errorf("%w: %d revisions for %d models", ErrGarbled, len(n.Models), len(models))
	}
	return n, err
}
