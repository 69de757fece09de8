apiVersion: v2
name: rove
description: Checks business rules on a live fleet with migrating monitors.
version: 0.1.0
kubeVersion: ">=1.34.0-0" # for a Service that prefers the caller's machine
