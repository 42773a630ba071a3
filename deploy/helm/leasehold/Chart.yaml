apiVersion: v2
name: leasehold
description: Store nodes, workers and gateways of a Leasehold cluster
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.30.0-0"
