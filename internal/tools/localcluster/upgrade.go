package localcluster

import (
	"errors"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// SetBinary selects the executable for the next start of each server, and for new workers.
func (c *Cluster) SetBinary(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.options.Binary = path
	for _, server := range c.servers {
		server.startMutex.Lock()
		server.Command[0] = path
		server.startMutex.Unlock()
	}
}

// removeDefaults returns a configuration file without the keys that have their default value.
func removeDefaults(file []byte) ([]byte, error) {
	var values, defaults map[string]any
	defaultFile, err := config.NewDefault().Render()
	if err := errors.Join(err, yaml.Unmarshal(file, &values), yaml.Unmarshal(defaultFile, &defaults)); err != nil {
		return nil, err
	}
	removeEqualValues(values, defaults)
	return yaml.Marshal(values)
}

func removeEqualValues(values, defaults map[string]any) {
	for key, value := range values {
		if section, isSection := value.(map[string]any); reflect.DeepEqual(value, defaults[key]) {
			delete(values, key)
		} else if isSection {
			removeEqualValues(section, defaults[key].(map[string]any))
		}
	}
}
