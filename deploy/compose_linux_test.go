package deploy_test

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"go.yaml.in/yaml/v4"

	"example.com/lodestone/internal/testenv"
)

// postgresStandIn does what the entry point of the image postgres does with the variables of compose.yaml.
const postgresStandIn = `export PGDATA=/var/lib/postgresql/data
if [ ! -e $PGDATA/PG_VERSION ]; then
	initdb --no-sync -A scram-sha-256 -U "$POSTGRES_USER" --pwfile "$POSTGRES_PASSWORD_FILE" $POSTGRES_INITDB_ARGS
	echo "CREATE DATABASE $POSTGRES_USER" | postgres --single postgres
	echo 'host all all all scram-sha-256' >>$PGDATA/pg_hba.conf
fi
exec postgres -c listen_addresses='*' -c unix_socket_directories=`

type composeService struct {
	Image                        string
	Entrypoint, Command, Volumes []string
	Environment                  map[string]string
	Healthcheck                  struct{ Test []string }
	DependsOn                    map[string]struct{ Condition string } `yaml:"depends_on"`
	Networks                     map[string]struct {
		Address string `yaml:"ipv4_address"`
	}
	Restart string
}

// composeProject runs compose/compose.yaml, apart from Grafana.
type composeProject struct {
	*engine
	services map[string]composeService
	// processes has nil for a service that has run to its end.
	processes map[string]*containerProcess
}

func createComposeProject(e *engine) *composeProject {
	var file struct{ Services map[string]composeService }
	requireNoError(e.t, yaml.Unmarshal([]byte(readFile(e.t, "compose/compose.yaml")), &file))
	delete(file.Services, "grafana")
	for name, service := range file.Services {
		e.addHost(name, service.Networks["default"].Address)
	}
	return &composeProject{e, file.Services, map[string]*containerProcess{}}
}

func (p *composeProject) buildContainer(name string) container {
	service := p.services[name]
	c := container{hostName: name, mounts: []volumeMount{p.createSharedMemory()}}
	for variable, value := range service.Environment {
		c.environment = append(c.environment, variable+"="+value)
	}
	for _, volume := range service.Volumes {
		fields := strings.Split(volume, ":")
		source, err := filepath.Abs(filepath.Join("compose", fields[0]))
		requireNoError(p.t, err)
		if !strings.HasPrefix(volume, ".") {
			source = p.getVolume(fields[0])
		}
		c.mounts = append(c.mounts, volumeMount{source, fields[1], slices.Contains(fields[2:], "ro")})
	}
	entrypoint := []string{"lodestone"}
	switch image, _, _ := strings.Cut(service.Image, ":"); {
	case service.Entrypoint != nil:
		entrypoint = service.Entrypoint
	case image == "postgres":
		entrypoint = []string{"sh", "-ec", postgresStandIn}
		c.environment = append(c.environment, "PATH=/usr/bin:/usr/sbin:"+testenv.FindPostgresPrograms(p.t))
	case image == "prom/prometheus":
		entrypoint = []string{"/opt/prometheus"}
		c.mounts = append(c.mounts, volumeMount{testenv.RequireProgram(p.t, "prometheus"), entrypoint[0], true})
	}
	c.command = slices.Concat(entrypoint, service.Command)
	return c
}

// startService starts name after its dependencies, unless it has been started.
func (p *composeProject) startService(name string) {
	if _, isStarted := p.processes[name]; isStarted {
		return
	}
	for dependency, requirement := range p.services[name].DependsOn {
		p.startService(dependency)
		if requirement.Condition == "service_healthy" {
			p.waitUntilHealthy(dependency)
		}
	}
	if p.services[name].Restart == "no" {
		p.runContainer(p.buildContainer(name))
		p.processes[name] = nil
	} else {
		p.processes[name] = p.startContainer(p.buildContainer(name))
	}
}

func (p *composeProject) waitUntilHealthy(name string) {
	check := p.processes[name].container
	check.command = p.services[name].Healthcheck.Test[1:]
	waitUntil(p.t, name+" is healthy", func() bool { return p.buildCommand(p.t.Context(), check).Run() == nil })
}

// startServices is 'docker compose up --wait'.
func (p *composeProject) startServices() {
	names := slices.Sorted(maps.Keys(p.services))
	for _, name := range names {
		p.startService(name)
	}
	for _, name := range names {
		if p.services[name].Healthcheck.Test != nil {
			p.waitUntilHealthy(name)
		}
	}
}

// stopServices is 'docker compose down'. PostgreSQL outlives the daemons that depend on it.
func (p *composeProject) stopServices() {
	postgres := p.processes["postgres"]
	maps.DeleteFunc(p.processes, func(_ string, item *containerProcess) bool {
		return item == nil || item == postgres
	})
	stopContainers(syscall.SIGTERM, slices.Collect(maps.Values(p.processes))...)
	stopContainers(syscall.SIGINT, postgres)
	clear(p.processes)
}
