package deploy_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"example.com/lodestone/internal/testenv"
)

// kubectlStandIn stores each key of a created Secret or ConfigMap as the file KIND/NAME/KEY under $objects.
const kubectlStandIn = `kubectl() {
	[ "$1" = create ] || return 0
	kind=$2; [ "$kind" != secret ] || shift
	object=$objects/$kind/$3; mkdir -p "$object"; shift 3
	for flag; do
		value=${flag#*=}
		case $flag in
		--from-file=*) cp "$value" "$object" ;;
		--from-literal=*) printf %s "${value#*=}" >"$object/${value%%=*}" ;;
		--cert=*) cp "$value" "$object/tls.crt" ;;
		--key=*) cp "$value" "$object/tls.key" ;;
		*) return 1 ;;
		esac
	done
}
`

type objectReference struct{ Name string }

type podProbe struct {
	HTTPGet struct{ Path, Port, Scheme string } `yaml:"httpGet"`
}

type podContainer struct {
	Command, Args []string
	Env           []struct{ Name string }
	EnvFrom       []struct {
		ConfigMap objectReference `yaml:"configMapRef"`
	} `yaml:"envFrom"`
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	VolumeMounts []struct {
		Name       string
		Path       string `yaml:"mountPath"`
		IsReadOnly bool   `yaml:"readOnly"`
	} `yaml:"volumeMounts"`
	LivenessProbe  podProbe `yaml:"livenessProbe"`
	ReadinessProbe podProbe `yaml:"readinessProbe"`
}

type podSpec struct {
	InitContainers []podContainer `yaml:"initContainers"`
	Containers     []podContainer
	Volumes        []struct {
		Name      string
		Projected struct {
			Sources []struct {
				Secret    objectReference
				ConfigMap objectReference `yaml:"configMap"`
			}
		}
	}
}

// pod is a started pod of one of the manifests.
type pod struct {
	// processes is parallel to the manifest's containers.
	processes                 []*containerProcess
	livenessURL, readinessURL string
}

// createKubernetesObjects runs the kubectl commands of docs/deployment.md, after setUp.
func (e *engine) createKubernetesObjects(setUp string) {
	page := readFile(e.t, "../docs/deployment.md")
	commands := regexp.MustCompile(`(?m)^kubectl (.*\\\n)*.*\n`).FindAllString(page, -1)
	testenv.RunShell(e.t, fmt.Sprintf("objects=%s; cd %s\n%s\n%s%s",
		e.getVolume("objects"), e.getVolume("workstation"), setUp, kubectlStandIn, strings.Join(commands, "")))
}

// startPod starts the pod of the manifest of role at the address of hostName, with new volumes.
func (e *engine) startPod(role, hostName string) pod {
	var workload struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	manifest := readFile(e.t, filepath.Join("kubernetes", role, role+".yaml"))
	requireNoError(e.t, yaml.NewDecoder(strings.NewReader(manifest)).Decode(&workload))
	spec, sharedMemory := workload.Spec.Template.Spec, e.createSharedMemory()
	for _, volume := range spec.Volumes {
		for _, source := range volume.Projected.Sources {
			object := "secret/" + source.Secret.Name
			if source.Secret.Name == "" {
				object = "configmap/" + source.ConfigMap.Name
			}
			testenv.RunShell(e.t, fmt.Sprintf(`cd %s; install -D -m 440 -t ..data %s/%s/*; ln -sf ..data/* .`,
				e.getVolume(hostName+"-"+volume.Name), e.getVolume("objects"), object))
		}
	}
	for _, initContainer := range spec.InitContainers {
		e.runContainer(e.convertPodContainer(initContainer, hostName, sharedMemory))
	}
	var started pod
	for _, item := range spec.Containers {
		process := e.startContainer(e.convertPodContainer(item, hostName, sharedMemory))
		started.processes = append(started.processes, process)
	}
	first := spec.Containers[0]
	started.livenessURL = first.buildProbeURL(first.LivenessProbe, e.addresses[hostName])
	started.readinessURL = first.buildProbeURL(first.ReadinessProbe, e.addresses[hostName])
	return started
}

func (c podContainer) buildProbeURL(probe podProbe, address string) string {
	for _, port := range c.Ports {
		if get := probe.HTTPGet; port.Name == get.Port {
			scheme := strings.ToLower(cmp.Or(get.Scheme, "HTTP"))
			return fmt.Sprintf("%s://%s:%d%s", scheme, address, port.Number, get.Path)
		}
	}
	return ""
}

func (e *engine) convertPodContainer(item podContainer, hostName string, sharedMemory volumeMount) container {
	c := container{hostName: hostName, mounts: []volumeMount{sharedMemory}}
	for _, mount := range item.VolumeMounts {
		c.mounts = append(c.mounts, volumeMount{e.getVolume(hostName + "-" + mount.Name), mount.Path, mount.IsReadOnly})
	}
	var replacements []string
	for _, variable := range item.Env { // The manifests set only the pod's address in this way.
		replacements = append(replacements, "$("+variable.Name+")", e.addresses[hostName])
	}
	for _, source := range item.EnvFrom {
		directory := filepath.Join(e.getVolume("objects"), "configmap", source.ConfigMap.Name)
		entries, err := os.ReadDir(directory)
		requireNoError(e.t, err)
		for _, entry := range entries {
			value := readFile(e.t, filepath.Join(directory, entry.Name()))
			replacements = append(replacements, "$("+entry.Name()+")", value)
		}
	}
	if item.Command == nil {
		item.Command = []string{"lodestone"}
	}
	for _, argument := range slices.Concat(item.Command, item.Args) {
		c.command = append(c.command, strings.NewReplacer(replacements...).Replace(argument))
	}
	return c
}
