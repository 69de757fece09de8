// Package kubetest tests the Helm chart against a real Kubernetes control plane, with stand-ins for the kubelet and the network.
//
// The tests need root, and ROVE_KUBERNETES must name a directory with etcd, helm and Kubernetes' programs. `.ci/run kubernetes` installs those.
package kubetest
