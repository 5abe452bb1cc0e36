package scenario

import (
	"net/netip"
	"path/filepath"

	"lanternpost/lab/table"
)

// Member is a host with its address: one row of the hosts.csv that adapters get.
type Member struct {
	Host
	Address netip.Addr
}

// WriteRoster writes hosts.csv, with an added address column, into workDir.
func WriteRoster(workDir string, members []Member) error {
	return writeTable(filepath.Join(workDir, "hosts.csv"), hostColumns+",address", members, func(m Member) []string {
		return append(formatHost(m.Host), m.Address.String())
	})
}

// ReadRoster reads what WriteRoster wrote.
func ReadRoster(workDir string) ([]Member, error) {
	var members []Member
	err := table.Read(filepath.Join(workDir, "hosts.csv"), func(r *table.Row) {
		address, err := netip.ParseAddr(r.Text("address"))
		if err != nil {
			r.Failf("address: %v", err)
		}
		members = append(members, Member{parseHost(r), address})
	})
	return members, err
}
