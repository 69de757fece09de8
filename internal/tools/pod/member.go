package pod

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// Member is a pod of a StatefulSet.
type Member struct {
	api     *API
	set     string
	ordinal int
}

// Member reads a pod's name.
func (a *API) Member(name string) (Member, error) {
	dash := strings.LastIndexByte(name, '-')
	ordinal, err := strconv.Atoi(name[dash+1:])
	if dash < 1 || err != nil {
		return Member{}, fmt.Errorf("%q is not the name of a StatefulSet's pod, such as rove-0", name)
	}
	return Member{a, name[:dash], ordinal}, nil
}

// Returns reports whether the set would make the pod again, as it does after a rollout or an eviction but not after a scale-down.
func (m Member) Returns(ctx context.Context) (bool, error) {
	var scale struct{ Spec struct{ Replicas int } }
	err := m.api.get(ctx, "/apis/apps/v1/namespaces/"+m.api.namespace+"/statefulsets/"+url.PathEscape(m.set)+"/scale", &scale)
	return err == nil && m.ordinal < scale.Spec.Replicas, err
}
